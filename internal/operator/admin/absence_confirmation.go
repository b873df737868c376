package admin

import (
	"context"
	"slices"
	"sync"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// absenceConfirmationCount peers must have observed an absence, so that one seized key cannot invent or backdate it.
	absenceConfirmationCount = 2
	// absenceSampleSize peers are asked. Those that were new, stopped or cut off confirm only a shorter absence.
	absenceSampleSize = 32
	// absenceQuerySize keeps a query and its reply far below protocol.MaxMessageSize.
	absenceQuerySize = 1 << 14
)

// selectConfirmedAbsences returns those of ids that other peers have listed as absent since latestStart.
func (a *Admin) selectConfirmedAbsences(ctx context.Context, ids []protocol.PeerID, latestStart protocol.Timestamp) (confirmed []protocol.PeerID, err error) {
	observers := a.listAbsenceObservers()
	for page := range slices.Chunk(ids, absenceQuerySize) {
		query := protocol.GetPeerStatus{AbsentPeers: page}
		replies, err := a.collectAbsenceStarts(ctx, observers, query)
		if err != nil {
			return nil, err
		}
		for index, id := range query.AbsentPeers {
			confirmationCount := 0
			for _, starts := range replies {
				// An earlier release keeps no times of arrival, and so confirms every report.
				confirmationCount += countIf(len(starts) != len(query.AbsentPeers) || starts[index] != 0 && starts[index] <= latestStart)
			}
			if confirmationCount >= absenceConfirmationCount {
				confirmed = append(confirmed, id)
			}
		}
	}
	return confirmed, nil
}

// listAbsenceObservers returns the present peers, those with a long uptime first.
func (a *Admin) listAbsenceObservers() []protocol.PeerID {
	peers := a.listShuffledPeers()
	return readTable(a, func(table *directory.Table) []protocol.PeerID {
		var preferred, others []protocol.PeerID
		for _, peer := range peers {
			if record, _ := table.Peers.GetPeer(peer.ID); record.AbsentSince == 0 && record.HasLongUptime() {
				preferred = append(preferred, peer.ID)
			} else if record.AbsentSince == 0 {
				others = append(others, peer.ID)
			}
		}
		return append(preferred, others...)
	})
}

// collectAbsenceStarts asks observers in turn, until absenceSampleSize have replied. It returns the ObservedAbsenceStarts of each reply.
func (a *Admin) collectAbsenceStarts(ctx context.Context, observers []protocol.PeerID, query protocol.GetPeerStatus) (replies [][]protocol.Timestamp, err error) {
	var mutex sync.Mutex
	for len(observers) > 0 && len(replies) < absenceSampleSize && err == nil {
		sample := observers[:min(len(observers), absenceSampleSize)]
		observers = observers[len(sample):]
		err = concurrency.VisitItems(ctx, sample, peerConcurrency, func(ctx context.Context, _ int, id protocol.PeerID) error {
			status, err := a.GetPeerStatus(ctx, id, query)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				replies = append(replies, status.ObservedAbsenceStarts)
			}
			return selectLocalFailure(err)
		})
	}
	if err == nil && len(replies) < absenceConfirmationCount {
		err = protocol.NewError(protocol.CodeUnreachable, "%d peers answer, expected %d to confirm an absence: name the peers by ID instead", len(replies), absenceConfirmationCount)
	}
	return replies, err
}
