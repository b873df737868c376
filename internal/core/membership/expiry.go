package membership

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// expiryInterval is a small part of minAddressLifetime. Each pass visits every record.
	expiryInterval = 10 * time.Minute
	// An absent peer's address expires after maxAddressLifetime, or after
	// minAddressLifetime if recentAddressCount other peers have been absent for less time.
	minAddressLifetime = time.Hour
	maxAddressLifetime = 7 * 24 * time.Hour
	recentAddressCount = 2048
	// Each peer keeps the addresses of the next retainedAddressCount absent peers on the ring, and gossip sometimes
	// dials one. Otherwise the two sides of a split that outlasts the lifetime would never find each other.
	retainedAddressCount = 8
	// holderPageSize is the number of records in one message of retainRecordedHolders, which the largest records keep below protocol.MaxMessageSize.
	holderPageSize = 512
)

// HolderLister returns the holders in this peer's replica of a group, or nil if it has no replica.
type HolderLister func(protocol.GroupID) []protocol.HolderLoad

// groupMembers has the members that have been sent the records of each group's absent holders.
type groupMembers map[protocol.GroupID][]protocol.Member

func scheduleExpiry(c peerContext, listHolders HolderLister, previous groupMembers) {
	c.reactor.RunAfter(c.reactor.AddJitter(expiryInterval), func() {
		notified := retainRecordedHolders(c, listHolders, previous)
		ExpireAddresses(c.table, c.reactor.Self, c.reactor.Clock.GetWallTime())
		// Repair must still know that the failure of a lost group's witness is old.
		c.reactor.ForgetSuspects(func(peer protocol.PeerID) bool { return c.table.Routes.GetReplicaCount(peer) > 0 })
		scheduleExpiry(c, listHolders, notified)
	})
}

// retainRecordedHolders exempts the absent holders of this peer's groups from expiry.
// It also sends their records to the members that are not in previous, because a new witness may have expired them.
func retainRecordedHolders(c peerContext, listHolders HolderLister, previous groupMembers) groupMembers {
	holders, notified := map[protocol.PeerID]bool{}, groupMembers{}
	for _, group := range c.table.GetArchive().ListGroupIDs() {
		var records []protocol.PeerRecord
		for _, load := range listHolders(group) {
			if record, _ := c.table.Peers.GetPeer(load.Holder); c.table.Peers.IsAbsent(load.Holder) && !c.table.Peers.IsRetired(load.Holder) {
				holders[load.Holder] = true
				if !record.IsExpired() {
					records = append(records, record)
				}
			}
		}
		for page := range slices.Chunk(records, holderPageSize) {
			notified[group] = c.table.Routes.GetGroupConfig(group).Members
			for _, member := range notified[group] {
				if member.Peer != c.reactor.Self && !slices.Contains(previous[group], member) {
					c.reactor.Notify(member.Peer, &protocol.DirectoryEntries{Peers: page})
				}
			}
		}
	}
	c.table.Peers.SetRecordedHolders(holders)
	return notified
}

// ExpireAddresses drops the addresses of the peers that have been absent for long. It keeps those of witnesses, whose groups may be waiting for them.
func ExpireAddresses(table *directory.Table, self protocol.PeerID, now protocol.Timestamp) {
	type absence struct {
		peer     protocol.PeerID
		duration time.Duration
	}
	var absences []absence
	retainedCount := 0
	for id := range table.Peers.IterateRing(self) {
		switch {
		case !table.Peers.IsAbsent(id) || table.Routes.GetReplicaCount(id) > 0:
		case retainedCount < retainedAddressCount && !table.Peers.IsRetired(id) && !table.Peers.IsOutboundOnly(id):
			retainedCount++
		default:
			record, _ := table.Peers.GetPeer(id)
			absences = append(absences, absence{id, now.Sub(record.AbsentSince)})
		}
	}
	slices.SortStableFunc(absences, func(left, right absence) int { return cmp.Compare(left.duration, right.duration) })
	for index, absent := range absences {
		if absent.duration > maxAddressLifetime || absent.duration > minAddressLifetime && index >= recentAddressCount {
			table.Peers.ExpirePeer(absent.peer)
		}
	}
}
