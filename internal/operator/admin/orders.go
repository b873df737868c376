package admin

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// orderFanout is the number of peers to which an order is pushed at once. Gossip reaches the others.
	orderFanout = 32
	// orderConfirmationCount is the number of peers that must have an order on disk before it counts as published.
	orderConfirmationCount = 3
	// orderTimeoutFactor extends the reply timeout of those pushes, because a confirmation waits for the peer's disk.
	orderTimeoutFactor = 5
	// orderRetryDelay outlasts the transport's backoff after a failed dial, during which a call fails at once.
	orderRetryDelay = time.Second
)

// publishOrder signs an order and returns once several peers have made it durable.
func (a *Admin) publishOrder(ctx context.Context, order protocol.Order) error {
	signed, err := a.signOrder(order)
	if err != nil {
		return err
	}
	return a.spreadOrder(ctx, order, signed)
}

func (a *Admin) signOrder(order protocol.Order) (protocol.SignedOrder, error) {
	certificate, key, err := a.profile.Credentials.ParseKeyPair()
	if err := cmp.Or(err, a.checkAdministrator()); err != nil {
		return protocol.SignedOrder{}, err
	}
	signer := directory.Signer{Kind: protocol.SignerAdministrator, Key: key, Administrator: a.session.GetSelf().ID, Certificate: certificate}
	if order.Serial == 0 && order.Kind != protocol.OrderClearAlert && order.Kind != protocol.OrderSettings { // CreateClearOrders and publishSettingsOrder choose their serials.
		order.Serial = a.getNextOrderSerial()
	}
	return signer.SignOrder(order), nil
}

func (a *Admin) getNextOrderSerial() uint64 {
	return readTable(a, func(table *directory.Table) uint64 {
		return table.Orders.GetNextOrderSerial(protocol.NewTimestamp(time.Now()))
	})
}

// spreadOrder pushes an order to random peers until enough have confirmed it. The order enters the local directory
// only after a confirmation, because the next exchange would otherwise publish an order that was reported as failed.
func (a *Admin) spreadOrder(ctx context.Context, order protocol.Order, signed protocol.SignedOrder) error {
	candidates := slices.DeleteFunc(a.listShuffledPeers(), func(peer Peer) bool {
		return order.Kind == protocol.OrderRevoke && slices.Contains(order.Peers, peer.ID)
	})
	confirmedCount := a.collectConfirmations(ctx, candidates, signed)
	if confirmedCount == orderConfirmationCount {
		return readTable(a, func(table *directory.Table) error {
			_, err := table.MergeOrder(signed)
			return err
		})
	}
	return protocol.NewError(protocol.CodeOutcomeUnknown,
		"%d peers confirmed the %s order, expected %d: it may still spread, and repeating the command is safe",
		confirmedCount, order.Kind, orderConfirmationCount)
}

// collectConfirmations pushes an order to one wave of candidates after another, until orderConfirmationCount have
// confirmed it or all have failed. The next wave starts after one reply timeout, but later confirmations still count.
func (a *Admin) collectConfirmations(ctx context.Context, candidates []Peer, signed protocol.SignedOrder) (confirmedCount int) {
	results := make(chan error, len(candidates))
	var waveTimeout <-chan time.Time
	for pendingCount, isWaveDue := 0, true; confirmedCount < orderConfirmationCount && pendingCount+len(candidates) > 0; {
		if isWaveDue || pendingCount == 0 {
			wave := candidates[:min(len(candidates), orderFanout)]
			for _, peer := range wave {
				go func() { results <- a.awaitConfirmation(ctx, peer.ID, signed) }()
			}
			candidates, pendingCount = candidates[len(wave):], pendingCount+len(wave)
			isWaveDue, waveTimeout = false, time.After(a.replyTimeout)
		}
		select {
		case err := <-results:
			pendingCount, confirmedCount = pendingCount-1, confirmedCount+countIf(err == nil)
		case <-waveTimeout:
			isWaveDue = true
		}
	}
	return confirmedCount
}

// awaitConfirmation pushes an order with the extended timeout. It does not wait for the pacer, because a wave is small and urgent. It repeats a push that failed
// after more than a reply timeout, because the handshake with a stalled peer expires before the extended one.
func (a *Admin) awaitConfirmation(ctx context.Context, peer protocol.PeerID, signed protocol.SignedOrder) error {
	ctx, cancel := context.WithTimeout(ctx, orderTimeoutFactor*a.replyTimeout)
	defer cancel()
	for {
		startedAt := time.Now()
		_, err := attemptPeerCall[*protocol.Done](ctx, a, peer, newOrderPush(signed))
		if err == nil || time.Since(startedAt) < a.replyTimeout || concurrency.SleepFor(ctx, orderRetryDelay) != nil {
			return err
		}
	}
}

func newOrderPush(signed protocol.SignedOrder) protocol.Message {
	return &protocol.DirectoryEntries{Orders: []protocol.SignedOrder{signed}}
}

// listShuffledPeers returns the peers that are not retired in random order, with the evacuating and then the absent ones last.
// It omits those whose address has expired.
func (a *Admin) listShuffledPeers() []Peer {
	peers := slices.DeleteFunc(a.ListKnownPeers(), func(peer Peer) bool { return peer.State.IsRetired() || peer.Address == "" })
	rand.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	slices.SortStableFunc(peers, func(left, right Peer) int {
		return cmp.Or(countIf(right.AbsentSince.IsZero())-countIf(left.AbsentSince.IsZero()), countIf(left.State.IsEvacuating())-countIf(right.State.IsEvacuating()))
	})
	return peers
}
