package witness

import (
	"slices"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

const (
	// verificationLifetime is how long the result of a request is remembered. The holder of a spare asks several times meanwhile.
	verificationLifetime = 15 * time.Second
	// verificationTimeout is how long a copy stays unverified before the copy of its aborted handoff, or an evacuating former holder, is rescued.
	// It covers the restart of a holder and the read of a batch, and is short beside an evacuation.
	verificationTimeout = 10 * time.Second
)

// verification is the state of the requests for one listed copy.
type verification struct {
	startedAt  reactor.Instant // Of the first request.
	endedAt    reactor.Instant // Of the last request.
	isRunning  bool
	isVerified bool
}

// copyVerifier has holders read their listed copies, which is the proof that permits the wipe of a spare.
type copyVerifier struct {
	leaderContext
	verifications map[protocol.CopyRef]*verification
}

func (v *copyVerifier) isVerified(listed protocol.CopyRef) bool {
	known := v.verifications[listed]
	return known != nil && known.isVerified
}

// isOverdue is false in a group whose ledger would refuse the rescue.
func (v *copyVerifier) isOverdue(listed protocol.CopyRef) bool {
	known := v.verifications[listed]
	return known != nil && !known.isVerified && v.reactor.GetNow()-known.startedAt >= v.reactor.ScaleTimeout(verificationTimeout) &&
		v.leader.GetLedger().GetFormat() >= protocol.FormatVersioned
}

// requestVerifications skips the copies whose request is running. A holder refuses until its read has ended, so each check repeats the request.
func (v *copyVerifier) requestVerifications(unverified copiesByHolder) {
	unverified.forEachChunk(func(holder protocol.PeerID, copies []protocol.CopyRef) {
		copies = slices.DeleteFunc(copies, func(ref protocol.CopyRef) bool { return !v.startRequest(ref, v.reactor.GetNow()) })
		if len(copies) == 0 {
			return
		}
		request := &protocol.CopyNotification{Group: v.group, Copies: copies, RequestsVerification: true}
		reactor.Call(v.reactor, holder, request, v.reactor.ScalePeerTimeout(holder, notificationRetryDelay), func(_ *protocol.Done, err error) {
			endedAt := v.reactor.GetNow()
			for _, ref := range copies {
				known := v.verifications[ref]
				known.endedAt, known.isRunning, known.isVerified = endedAt, false, err == nil
			}
			v.reactor.RunAfter(verificationLifetime, func() { v.expireResults(copies, endedAt) })
		})
	})
}

// startRequest reports false if a request for listed is running already.
func (v *copyVerifier) startRequest(listed protocol.CopyRef, now reactor.Instant) bool {
	known := v.verifications[listed]
	if known == nil {
		known = &verification{startedAt: now}
		v.verifications[listed] = known
	}
	wasRunning := known.isRunning
	known.isRunning = true
	return !wasRunning
}

// expireResults forgets those copies that have had no request since endedAt.
func (v *copyVerifier) expireResults(copies []protocol.CopyRef, endedAt reactor.Instant) {
	for _, ref := range copies {
		if known := v.verifications[ref]; known != nil && !known.isRunning && known.endedAt == endedAt {
			delete(v.verifications, ref)
		}
	}
}

// admitAbortedCopies returns the command that the leader proposes for a handoff whose aliases are resolved.
// It lets a rescue include each copy whose listed one is overdue for verification.
func (v *copyVerifier) admitAbortedCopies(request protocol.PrepareHandoff) *protocol.PrepareHandoff {
	request.AbortedIndexes = nil
	if request.IsRescue {
		for index, ref := range request.Copies {
			if listed, _ := v.leader.GetLedger().FindListedCopy(ref.Object, ref.Version); v.isOverdue(listed) {
				request.AbortedIndexes = append(request.AbortedIndexes, index)
			}
		}
	}
	return &request
}
