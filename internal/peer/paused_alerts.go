package peer

import (
	"context"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/membership"
	"custody/internal/network/eventloop"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/internal/storage/datadir"
)

// A paused peer does not listen. While it has documents that it could not hand off, it asks other peers for new orders, so that an alert evacuates them.

const (
	// One poll tries up to alertContactCount peers in turn, each for alertContactTimeout. After a long pause most addresses may be outdated.
	alertContactCount   = 4
	alertContactTimeout = 5 * time.Second
)

// awaitAlert reports whether an alert on this paused peer has arrived before ctx ends. It returns at once if none could evacuate a document.
func awaitAlert(ctx context.Context, config Config, locked *datadir.Locked) (isAlerted bool) {
	scan, _ := locked.ScanCopies(false)
	if !slices.ContainsFunc(scan.Copies, func(found blobstore.ScannedCopy) bool { return !found.Label.Object.IsParity() }) {
		return false
	}
	table, _ := locked.ReadTable()
	if table.Peers.IsAlerted(locked.Identity.ID) { // Its last run has done what that alert demands.
		return false
	}
	limits, usage := config.Settings.GetLimits(), readUsage(config, locked)
	for ctx.Err() == nil {
		delay, isAllowed := limits.GetAlertPollDelay(time.Now(), usage)
		if isAllowed {
			orderCount := table.Orders.GetOrderCount()
			usage.AddBytes(time.Now(), pollOrders(ctx, locked, table))
			// Without a saved order the started peer learns it by gossip. A count that is not saved still bounds this pause.
			if table.Orders.GetOrderCount() != orderCount {
				_ = locked.SaveOrders(table.EncodeOrders(0))
			}
			_ = locked.WriteTraffic(usage)
		}
		if table.Peers.IsAlerted(locked.Identity.ID) {
			return true
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return false
}

// pollOrders merges the orders of one other peer into table, and returns the traffic that it has caused.
func pollOrders(ctx context.Context, locked *datadir.Locked, table *directory.Table) (byteCount int64) {
	host := eventloop.NewHost(eventloop.HostConfig{Identity: locked.Identity, Table: table})
	var contacts []protocol.PeerID
	host.Run(func() {
		for id := range membership.DrawPeers(host.Reactor.Random, table) {
			if id != locked.Identity.ID && table.Peers.IsEligible(id) && !table.Peers.IsOutboundOnly(id) && len(contacts) < alertContactCount {
				contacts = append(contacts, id)
			}
		}
	})
	for isAnswered := false; !isAnswered && len(contacts) > 0 && ctx.Err() == nil; contacts = contacts[1:] {
		results, contact := make(chan error, 1), contacts[0]
		host.Run(func() { directory.SynchronizeOrders(host.Reactor, table, contact, func(err error) { results <- err }) })
		select {
		case err := <-results:
			isAnswered = err == nil
		case <-time.After(alertContactTimeout):
		case <-ctx.Done():
		}
	}
	host.Close()
	statistics := host.Endpoint.GetStatistics()
	return int64(statistics.WireSentByteCount + statistics.WireReceivedByteCount)
}
