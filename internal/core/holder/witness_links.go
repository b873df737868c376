package holder

import (
	"slices"
	"time"
)

const (
	// linkSweepInterval is well below the idle timeout of a connection.
	linkSweepInterval = 20 * time.Second
	// maxLinkedGroupCount keeps the retained connections well below the limit of a peer without a replica.
	maxLinkedGroupCount = 32
	// minReadPeriod is the time in which a holder serves two reads at the design load. A group that gets
	// a smaller share of its remaining hold duration is not worth a handshake in advance.
	minReadPeriod = 8 * time.Second
)

// keepWitnessesConnected saves the next handoff its handshake with the leader, and a read the leader's round trip.
func (s *ReadServer) keepWitnessesConnected() {
	s.reactor.RunAfter(s.reactor.AddJitter(linkSweepInterval), func() {
		s.sweepWitnessLinks()
		s.keepWitnessesConnected()
	})
}

// sweepWitnessLinks connects to at most one group. That is twice the rate of rotation, and spreads the handshakes after a storm or a heal.
func (s *ReadServer) sweepWitnessLinks() {
	var linked []*group
	hasDialled, isPaused := false, s.isRotationPaused()
	minDeadline := s.reactor.GetNow() + minReadPeriod*time.Duration(len(s.inventory.groups))
	for _, b := range slices.Backward(s.inventory.batches) {
		if len(linked) == maxLinkedGroupCount || s.isEvacuating() {
			return
		}
		if slices.Contains(linked, b.group) {
			continue
		}
		linked = append(linked, b.group)
		s.router.RetainConnections(b.group.id)
		if !hasDialled && (isPaused || b.hold.deadline >= minDeadline) {
			hasDialled = s.router.ConnectMajority(b.group.id)
		}
	}
}
