package operation

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// maxAvoidCount bounds the list of receivers that a store asks the leader to avoid.
	maxAvoidCount = 32
	// suspicionPeriod is how long a peer whose data connection failed stays suspect.
	suspicionPeriod = 30 * time.Second
)

// suspectList records unreachable peers, so that a paused peer delays one operation and not each of them.
// Stores avoid a suspect receiver, and reads ask the witnesses before they ask a suspect cached holder.
type suspectList struct {
	reactor  *reactor.Reactor
	suspects []suspect // Oldest first.
}

type suspect struct {
	peer     protocol.PeerID
	failedAt reactor.Instant
}

// recordError makes peer suspect if err has CodeUnreachable.
func (l *suspectList) recordError(peer protocol.PeerID, err error) {
	if protocol.GetCode(err) == protocol.CodeUnreachable {
		l.suspects = slices.DeleteFunc(l.suspects, func(s suspect) bool { return s.peer == peer })
		l.suspects = appendBounded(l.suspects, suspect{peer, l.reactor.GetNow()})
	}
}

// listPeers returns the peers that failed within suspicionPeriod.
func (l *suspectList) listPeers() (peers []protocol.PeerID) {
	for _, s := range l.suspects {
		if l.reactor.GetNow()-s.failedAt < suspicionPeriod {
			peers = append(peers, s.peer)
		}
	}
	return peers
}

func (l *suspectList) hasPeer(peer protocol.PeerID) bool { return slices.Contains(l.listPeers(), peer) }

// appendBounded returns a new slice with the last maxAvoidCount elements.
func appendBounded[Element any](elements []Element, added Element) []Element {
	return append(slices.Clone(elements[max(0, len(elements)+1-maxAvoidCount):]), added)
}
