package client

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxAvoidCount bounds the list of receivers that a store asks the leader to avoid.
	maxAvoidCount = 32
	// receiverAvoidPeriod is how long new stores avoid a receiver that was unreachable.
	receiverAvoidPeriod = 30 * time.Second
)

// failedReceivers remembers unreachable receivers, so that a paused peer delays one store and not each of them.
type failedReceivers struct {
	mutex    sync.Mutex
	failures []receiverFailure // Oldest first.
}

type receiverFailure struct {
	peer     PeerID
	failedAt time.Time
}

func (f *failedReceivers) recordFailure(peer PeerID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failures = slices.DeleteFunc(f.failures, func(failure receiverFailure) bool { return failure.peer == peer })
	f.failures = appendBounded(f.failures, receiverFailure{peer, time.Now()})
}

// getPeers returns the receivers that failed within receiverAvoidPeriod.
func (f *failedReceivers) getPeers() (peers []PeerID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, failure := range f.failures {
		if time.Since(failure.failedAt) < receiverAvoidPeriod {
			peers = append(peers, failure.peer)
		}
	}
	return peers
}

// appendBounded returns a new slice with the last maxAvoidCount elements.
func appendBounded[Element any](elements []Element, added Element) []Element {
	return append(slices.Clone(elements[max(0, len(elements)+1-maxAvoidCount):]), added)
}
