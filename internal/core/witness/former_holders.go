package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// formerHolderInterval separates the rounds of checks, and is their timeout. Most former holders never answer, and each attempt costs a dial.
	formerHolderInterval = 10 * time.Second
	// maxFormerHolderCheckCount bounds a round, because each check reads all records.
	maxFormerHolderCheckCount = 2
)

// checkFormerHolders ends the ledger's count of the rebuilt documents on a peer, once that peer has confirmed their wipe.
func (s *supervisor) checkFormerHolders() {
	if s.reactor.GetNow() < s.nextFormerHolderTime {
		return
	}
	s.nextFormerHolderTime = s.reactor.GetNow() + formerHolderInterval
	var reachable []protocol.FormerHolder
	for _, former := range s.leader.GetLedger().GetStripes().ListFormerHolders() {
		record, isKnown := s.table.Peers.GetPeer(former.Holder)
		switch isRevoked := s.table.Orders.IsRevoked(former.Holder); {
		case record.State == protocol.PeerLeft || isRevoked && !isKnown: // Its disk was empty, or the archive has forgotten the peer.
			s.clearFormerHolder(former)
		case !isRevoked && !s.table.Peers.IsAbsent(former.Holder):
			reachable = append(reachable, former)
		}
	}
	for range min(len(reachable), maxFormerHolderCheckCount) {
		s.checkFormerHolder(reachable[s.formerHolderCheckCount%len(reachable)])
		s.formerHolderCheckCount++
	}
}

// checkFormerHolder names the copies that the holder may keep, because the ledger does not list those that it must wipe.
// If they exceed a message, the holder confirms once the others have moved on.
func (s *supervisor) checkFormerHolder(former protocol.FormerHolder) {
	query, table := &protocol.CheckFormerCopies{Group: s.group, Before: former.LastRebuild}, s.leader.GetLedger().GetRecords()
	for held := range table.IterateObjectsOf(func(holder protocol.PeerID) bool { return holder == former.Holder }) {
		if !held.Label.Object.IsParity() && len(query.Recorded) < protocol.MaxCopyRefCount {
			query.Recorded = append(query.Recorded, held.Label.GetRef())
		}
	}
	reactor.Call(s.reactor, former.Holder, query, formerHolderInterval, func(_ *protocol.Done, err error) {
		if err == nil {
			s.clearFormerHolder(former)
		}
	})
}

func (s *supervisor) clearFormerHolder(former protocol.FormerHolder) {
	s.proposeOwnCommand(&protocol.ClearFormerHolder{Holder: former.Holder, LastRebuild: former.LastRebuild})
}
