package holder

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// scrubDelay is how long no copy must have left before the scrub reads. A handoff verifies its copies too.
const scrubDelay = 5 * time.Second

// minScrubRetryDelay is the first wait for a verification, which follows each damaged copy that the scrub finds.
const minScrubRetryDelay = 10 * time.Millisecond

// scrubState follows one pass over the copies of a damaging disk. A group keeps a spare only of a copy whose damage it has recorded.
type scrubState struct {
	timer         *reactor.Timer // Runs scrubNextCopy.
	hasStarted    bool
	pending       []*heldCopy
	lastCopyCount int
	retryCount    int
	// verifyDamagedCopies does not run during a read of the scrub, but after it.
	isReading, defersVerification bool
}

// updateScrub starts one pass each time that the disk becomes damaging, and after each restart with such a disk.
func (h *Holder) updateScrub() {
	if s := &h.damage.scrub; !h.isDiskDamaging() {
		s.hasStarted, s.pending = false, nil
	} else if !s.hasStarted {
		for _, b := range h.inventory.batches {
			if !b.isWritingKeys {
				s.pending = append(s.pending, b.copies...)
			}
		}
		s.hasStarted, s.lastCopyCount = true, h.inventory.copyCount
		s.timer.Reset(scrubDelay)
	}
}

// scrubNextCopy yields to handoffs and to the verification of known damage, and shares the pause after slow reads with the latter.
func (h *Holder) scrubNextCopy() {
	d, s, startedAt := &h.damage, &h.damage.scrub, h.reactor.GetNow()
	for len(s.pending) > 0 && (s.pending[0].isObsolete() || s.pending[0].state == stateDamaged) {
		s.pending = s.pending[1:]
	}
	if len(s.pending) == 0 {
		s.pending = nil
		return
	}
	if h.inventory.copyCount < s.lastCopyCount {
		s.lastCopyCount = h.inventory.copyCount
		s.timer.Reset(scrubDelay)
		return
	}
	if d.isVerifying || startedAt < d.rereadAt {
		s.timer.Reset(reactor.Backoff{Min: minScrubRetryDelay, Max: scrubDelay}.GetDelay(s.retryCount))
		s.retryCount++
		return
	}
	id, refs := s.pending[0].batch.group.id, getRefs(s.pending[:1])
	s.pending, s.isReading, s.retryCount = s.pending[1:], true, 0
	h.store.ReadCopy(refs[0], func(damage protocol.Code) {
		if s.isReading = false; h.reactor.GetNow()-startedAt >= scrubDelay {
			h.postponeRereads(startedAt)
		}
		if damage != protocol.CodeOK {
			h.ReportDamage(id, damage, refs)
		}
		if s.defersVerification {
			s.defersVerification = false
			h.verifyDamagedCopies()
		}
		s.timer.RunWithin(0)
	})
}
