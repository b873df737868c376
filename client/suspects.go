package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxAvoidCount bounds the list of receivers that a store asks the leader to avoid.
	maxAvoidCount = 32
	// suspicionPeriod is how long a peer whose data connection failed stays suspect.
	suspicionPeriod = 30 * time.Second
)

// suspectList remembers unreachable peers, so that a paused peer delays one operation and not each of them.
// Stores avoid a suspect receiver, and reads ask the witnesses before they ask a suspect cached holder.
type suspectList struct {
	mutex    sync.Mutex
	suspects []suspect // Oldest first.
}

type suspect struct {
	peer     PeerID
	failedAt time.Time
}

// recordError makes peer suspect if err has CodeUnreachable.
func (l *suspectList) recordError(peer PeerID, err error) {
	if GetCode(err) != CodeUnreachable {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.suspects = slices.DeleteFunc(l.suspects, func(s suspect) bool { return s.peer == peer })
	l.suspects = appendBounded(l.suspects, suspect{peer, time.Now()})
}

// getPeers returns the peers that failed within suspicionPeriod.
func (l *suspectList) getPeers() (peers []PeerID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.suspects {
		if time.Since(s.failedAt) < suspicionPeriod {
			peers = append(peers, s.peer)
		}
	}
	return peers
}

// appendBounded returns a new slice with the last maxAvoidCount elements.
func appendBounded[Element any](elements []Element, added Element) []Element {
	return append(slices.Clone(elements[max(0, len(elements)+1-maxAvoidCount):]), added)
}
