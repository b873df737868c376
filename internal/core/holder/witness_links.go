package holder

import (
	"slices"
	"time"
)

const (
	// linkSweepInterval is well below the idle timeout of a connection.
	linkSweepInterval = 20 * time.Second
	// maxLinkCount keeps the retained connections below the limit of a peer without a replica. The design load has documents of about 80 groups.
	maxLinkCount = 120
	// Up to maxMajorityGroupCount groups, maxLinkCount also covers a majority of each.
	maxMajorityGroupCount = maxLinkCount / 4
	// minReadPeriod is the time in which a holder serves three reads at the design load. A group that gets
	// a smaller share of its remaining hold duration is not worth three handshakes in advance.
	minReadPeriod = 12 * time.Second
)

// keepWitnessesConnected saves the next handoff its handshake with the leader, and a read the leader's round trip.
// Parity is read only in a repair and moves rarely, so it gets no connection.
func (s *ReadServer) keepWitnessesConnected() {
	s.reactor.RunAfter(s.reactor.AddJitter(linkSweepInterval), func() {
		if documents, _ := splitByKind(s.inventory.batches); !s.isEvacuating() {
			groups := listGroups(documents)
			s.retainLinks(groups)
			s.connectNextMajority(documents, len(groups))
		}
		s.keepWitnessesConnected()
	})
}

// listGroups returns the distinct groups of batches, in their order.
func listGroups(batches []*batch) (groups []*group) {
	isListed := map[*group]bool{}
	for _, b := range batches {
		if !isListed[b.group] {
			isListed[b.group], groups = true, append(groups, b.group)
		}
	}
	return groups
}

// retainLinks takes groups in deadline order. If they are too many, a connection that is retained once thus lasts until its handoff.
func (s *ReadServer) retainLinks(groups []*group) {
	linkCount := 0
	for _, g := range groups {
		if len(groups) <= maxMajorityGroupCount {
			s.router.RetainMajority(g.id)
		}
		if leader := s.router.GetLeader(g.id); linkCount < maxLinkCount && s.reactor.IsConnected(leader) {
			s.reactor.Network.RetainConnection(leader)
			linkCount++
		}
	}
}

// connectNextMajority connects to at most one group. That exceeds the rate of rotation, and spreads the handshakes after a storm or a heal.
func (s *ReadServer) connectNextMajority(batches []*batch, groupCount int) {
	if groupCount > maxMajorityGroupCount {
		return
	}
	minDeadline := s.reactor.GetNow() + minReadPeriod*time.Duration(groupCount)
	for _, b := range slices.Backward(batches) {
		if b.hold.deadline < minDeadline && !s.isRotationPaused() || s.router.ConnectMajority(b.group.id) {
			return
		}
	}
}
