package membership

import (
	"cmp"
	"slices"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	expiryInterval = 10 * time.Minute
	// An absent peer's address expires after maxAddressLifetime, or after
	// minAddressLifetime if recentAddressCount other peers have been absent for less time.
	minAddressLifetime = time.Hour
	maxAddressLifetime = 7 * 24 * time.Hour
	recentAddressCount = 2048
	// Each peer keeps the addresses of the next retainedAddressCount absent peers on the ring, and gossip sometimes
	// dials one. Otherwise the two sides of a split that outlasts the lifetime would never find each other.
	retainedAddressCount = 8
)

func scheduleExpiry(c peerContext) {
	c.reactor.RunAfter(c.reactor.AddJitter(expiryInterval), func() {
		expireAddresses(c.table, c.reactor.Self, c.reactor.Clock.GetWallTime())
		c.reactor.ForgetSuspects()
		scheduleExpiry(c)
	})
}

// expireAddresses also keeps the addresses of witnesses, whose groups may be waiting for them.
func expireAddresses(table *directory.Table, self protocol.PeerID, now protocol.Timestamp) {
	type absence struct {
		peer     protocol.PeerID
		duration time.Duration
	}
	var absences []absence
	retainedCount := 0
	for id := range table.IterateRing(self) {
		switch {
		case !table.IsAbsent(id) || table.GetReplicaCount(id) > 0:
		case retainedCount < retainedAddressCount && !table.IsRetired(id) && !table.IsOutboundOnly(id):
			retainedCount++
		default:
			record, _ := table.GetPeer(id)
			absences = append(absences, absence{id, now.Sub(record.AbsentSince)})
		}
	}
	slices.SortStableFunc(absences, func(left, right absence) int { return cmp.Compare(left.duration, right.duration) })
	for index, absent := range absences {
		if absent.duration > maxAddressLifetime || absent.duration > minAddressLifetime && index >= recentAddressCount {
			table.ExpirePeer(absent.peer)
		}
	}
}
