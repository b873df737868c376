package holder

import (
	"custody/internal/core/placement"
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Parity can be computed again and a document cannot, so parity yields its space. No admission of a document counts parity,
// except for the bytes that are really free. Parity leaves some of those alone, and a peer that runs short of them hands parity off.
// If no other peer has space either, the peer has its group release that parity. journal/placement-classes.md explains the shares.
const (
	// A derivation counts as at most maxCountedDerivationShare of that capacity, so that a lightly loaded peer accepts one of any size.
	maxCountedDerivationShare = 0.25
	// Above maxKeptShare of its storage a peer displaces parity. The gap to placement.MaxParityShare keeps that parity from returning.
	maxKeptShare = 0.9
	// A search that finds no space may have missed a peer, so only a batch that has already failed minReleaseFailureCount times is released.
	minReleaseFailureCount = 2
)

// spaceClaim is the largest transfer of documents that the peer has recently refused only because parity had its space.
type spaceClaim struct {
	size      int64
	expiresAt reactor.Instant
}

// getSpaceForParity returns the further bytes that leave documents their share, if the peer may fill share of its storage. It can be negative.
func (r *Receiver) getSpaceForParity(share float64) int64 {
	documentSpace := int64((1 - share) * float64(r.getStorage()))
	if r.reactor.GetNow() < r.claim.expiresAt {
		documentSpace = max(documentSpace, r.claim.size)
	}
	return r.getUnreservedBytes() - documentSpace
}

func (r *Receiver) needsSpace() bool { return r.getSpaceForParity(maxKeptShare) < 0 }

// claimSpace frees space for the next offer of refused documents, if parity is what keeps them out.
func (r *Receiver) claimSpace(refused *protocol.Offer) {
	now, missingBytes := r.reactor.GetNow(), refused.ByteCount-r.getUnreservedBytes()
	isLargest := now >= r.claim.expiresAt || refused.ByteCount >= r.claim.size
	if refused.Kind == protocol.KindDocument && isLargest && missingBytes > 0 && missingBytes <= r.inventory.parityByteCount {
		r.claim = spaceClaim{refused.ByteCount, now + protocol.GracePeriod}
		r.scheduler.requestScheduling()
	}
}

// displaceParity makes as much parity due as documents need space, the earliest deadlines first.
func (r *Receiver) displaceParity() {
	if r.inventory.parityCount == 0 || !r.needsSpace() {
		return
	}
	missingBytes := -r.getSpaceForParity(maxKeptShare)
	_, batches := splitByKind(r.inventory.batches)
	for _, b := range batches {
		if missingBytes <= 0 {
			return
		}
		if b.group.contact.isBlocked {
			continue
		}
		if !b.hold.isDisplaced {
			r.policy.displaceBatch(b)
		}
		for _, held := range filterCopies(b.copies, func(held *heldCopy) bool { return !held.isDamaged() && !held.isRetained }) {
			missingBytes -= held.label.Size
		}
	}
}

// isTooLoadedForDerivation reports whether a derivation that can wait would leave the uplink too little capacity for rotation.
func (r *Receiver) isTooLoadedForDerivation(offer *protocol.Offer) bool {
	uploadBudget := placement.Scale{Epoch: r.policy.getEpoch()}.GetUploadBudget()
	capacity := float64(r.link.GetUplink()) * uploadBudget.Seconds()
	// Every output leaves at once, so it counts with its size. But a stripe cannot be divided, and a large one might fit no peer's epoch.
	load := r.getExpectedLoad().ByteCount + min(offer.ByteCount, protocol.MaxBatchSize, int64(maxCountedDerivationShare*capacity))
	return offer.Purpose == protocol.PurposeDerivation && !offer.IsUrgent && capacity > 0 && float64(load) > placement.MaxParityShare*capacity
}

// mustLeave reports whether a batch of parity may not stay even if no peer has space for it. After a plain stop the peer returns with it.
func (s *Sender) mustLeave(b *batch) bool {
	return s.isEvacuationAnnounced() || s.isWitness(b.group.id) || b.hold.isDisplaced && s.needsSpace()
}

// finishUnplacedParity ends a handoff of parity that has found no receiver.
func (s *Sender) finishUnplacedParity(outgoing *handoff) {
	head := outgoing.copies[0].batch
	if s.mustLeave(head) && outgoing.lacksSpace && !outgoing.isRescue && head.retry.failureCount >= minReleaseFailureCount {
		s.releaseParity(outgoing)
		return
	}
	s.finishHandoff(outgoing, phaseCurrent)
	if outgoing.lacksSpace {
		// A full archive may stay so for months, and each search costs many handshakes.
		backoff := reactor.Backoff{Min: handoffBackoff.Min, Max: s.getSettings().GetHeartbeatInterval()}
		head.retry.idleUntil = s.reactor.GetNow() + s.reactor.AddJitter(backoff.GetDelay(head.retry.failureCount))
	}
}

// releaseParity asks the group to drop the records of a handoff's copies. Only the next copy status lets the peer wipe them.
func (s *Sender) releaseParity(outgoing *handoff) {
	callGroup(s.localPeer, outgoing.group.id, &protocol.ReleaseParity{Copies: getRefs(outgoing.copies)}, commandTimeout, func(_ *protocol.Done, err error) {
		if err == nil {
			// The other copies of these batches follow at once, in handoffs of the usual size. A repeated release keeps its backoff.
			outgoing.skipsBackoff = !outgoing.copies[0].isRetained
			for _, held := range outgoing.copies {
				held.isRetained = true
			}
			outgoing.copies[0].batch.retry.sizeLimit = 0
		}
		s.finishHandoff(outgoing, phaseUnconfirmed)
	})
}

// releaseDamagedParity lets an evacuation end. Such parity cannot be sent, and its leader may leave one missing slot unfilled for a day.
func (s *Scrubber) releaseDamagedParity() {
	if !s.isEvacuationAnnounced() {
		return
	}
	for _, b := range s.inventory.batches {
		if damaged := filterCopies(b.copies, func(held *heldCopy) bool { return held.isParity() && held.isDamaged() && !held.isSuspected() }); len(damaged) > 0 {
			callGroup(s.localPeer, b.group.id, &protocol.ReleaseParity{Copies: getRefs(damaged)}, commandTimeout, func(*protocol.Done, error) { s.requestCheck(b) })
		}
	}
}
