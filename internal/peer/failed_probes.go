package peer

import (
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
)

const (
	probeRetryInterval = 5 * time.Second
	// maxProbeRetryCount bounds the failed reads of one retry, because each can take seconds on a failing disk.
	maxProbeRetryCount = 64
)

// failedProbes has the copies whose last probe failed with an I/O error. That shows no damage, so no
// record is marked, but the copies count as stranded until a probe succeeds. It may be accessed only inside an event.
type failedProbes struct {
	copies     map[protocol.CopyRef]bool
	isRetrying bool
}

// probeCopy reads the start of a copy. It must be called outside an event.
func (p *Peer) probeCopy(ref protocol.CopyRef) (protocol.Code, error) {
	switch err := p.disk.store.CopyRange(io.Discard, p.getGroup(ref.Object), ref, 0, 1); {
	case errors.Is(err, blobstore.ErrWiped) || errors.Is(err, blobstore.ErrMissing):
		return protocol.CodeMissing, nil
	case errors.Is(err, blobstore.ErrCorrupt) && !errors.Is(err, blobstore.ErrReadFailed):
		return protocol.CodeCorrupt, nil
	default:
		return protocol.CodeOK, err
	}
}

// recordProbes updates p.failedProbes, and repeats the probes of its copies until it is empty.
func (p *Peer) recordProbes(succeeded, failed []protocol.CopyRef) {
	state := &p.failedProbes
	for _, ref := range succeeded {
		delete(state.copies, ref)
	}
	for _, ref := range failed {
		if state.copies == nil {
			state.copies = map[protocol.CopyRef]bool{}
		}
		if !sealing.IsBucketMarker(ref.Object) {
			state.copies[ref] = true
		}
	}
	if len(state.copies) > 0 && !state.isRetrying {
		state.isRetrying = true
		p.host.Reactor.RunAfter(probeRetryInterval, p.retryProbes)
	}
}

// retryProbes takes the copies in the random order of the map, and ends after maxProbeRetryCount failures.
func (p *Peer) retryProbes() {
	refs := slices.Collect(maps.Keys(p.failedProbes.copies))
	var succeeded []protocol.CopyRef
	p.runInBackground(func() error {
		for index := 0; index < len(refs) && index-len(succeeded) < maxProbeRetryCount && p.lifetime.Err() == nil; index++ {
			if _, err := p.probeCopy(refs[index]); err == nil {
				succeeded = append(succeeded, refs[index])
			}
		}
		return nil
	}, func(error) {
		p.failedProbes.isRetrying = false
		p.recordProbes(succeeded, nil)
	})
}

// countUnreadableCopies omits the copies that are no longer current, or that a failed read has marked as damaged.
func (p *Peer) countUnreadableCopies() (count int) {
	for ref := range p.failedProbes.copies {
		if p.node.Holder.Inventory.HasUndamagedCopy(ref) {
			count++
		}
	}
	return count
}
