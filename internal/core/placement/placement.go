// Package placement chooses peers at random from the directory, as receivers or as witnesses.
//
//	pool.go         draws the candidates for a transfer
//	classes.go      gives each placement class its part of the ring of peers
//	candidates.go   ranks them; a new preference is one line of its table
//	progress.go     decides when a search has asked enough, and the limit of each offer
//	search.go       sends the offers
//	history.go      holds what the searches of one peer share: dial slots, and a sweep over all peers
//	capacity.go     compares the loads of peers with different uplinks
//	load_sample.go  estimates the archive's load from recent answers
package placement

import (
	"cmp"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/membership"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// sampleSize is the number of peers that preferences choose among. Even if half of all peers are
// suspect or in the sender's failure domain, a sample lacks a better one only once in 65,536 draws.
const sampleSize = 16

// ChoosePeers returns up to count eligible peers that are not witnesses of route and that
// isAllowed accepts. It draws a uniform sample, and orders it with suspect peers last and
// otherwise by ascending getPenalty. A count below sampleSize omits the end of that order.
func ChoosePeers(
	r *reactor.Reactor, table *directory.Table, route protocol.GroupConfig, count int,
	isAllowed func(protocol.PeerID) bool, getPenalty func(protocol.PeerRecord) int,
) []protocol.PeerID {
	const suspectPenalty = 1 << 24
	type candidate struct {
		id      protocol.PeerID
		penalty int
	}
	sample := drawSample(r, table, func(id protocol.PeerID) bool { return !route.HasPeer(id) && isAllowed(id) })
	candidates := make([]candidate, len(sample))
	for index, id := range sample {
		record, _ := table.Peers.GetPeer(id)
		candidates[index] = candidate{id, getPenalty(record)}
		if r.IsSuspect(id) || table.Peers.IsReportedAbsent(id) {
			candidates[index].penalty += suspectPenalty
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.penalty, right.penalty) })
	chosen := sample[:min(count, len(sample))]
	for index := range chosen {
		chosen[index] = candidates[index].id
	}
	return chosen
}

// drawSample returns absent peers only if no other qualifies, because a report of absence may be out of date.
func drawSample(r *reactor.Reactor, table *directory.Table, isAllowed func(protocol.PeerID) bool) []protocol.PeerID {
	isEligibleIfPresent := func(id protocol.PeerID) bool {
		record, _ := table.Peers.GetPeer(id)
		return table.Peers.IsEligibleIfPresent(&record)
	}
	sample := make([]protocol.PeerID, 0, sampleSize)
	for _, isEligible := range []func(protocol.PeerID) bool{table.Peers.IsEligible, isEligibleIfPresent} {
		for id := range membership.DrawPeers(r.Random, table) {
			if isEligible(id) && isAllowed(id) {
				sample = append(sample, id)
			}
			if len(sample) == sampleSize {
				break
			}
		}
		if len(sample) > 0 {
			break
		}
	}
	return sample
}
