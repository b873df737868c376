package simulator

import (
	"slices"

	"custody/internal/protocol"
)

// SaveGenerations implements recovery.Disk.
func (h *host) SaveGenerations(saved *protocol.SavedGenerations, done func(error)) {
	h.disk.startWrite([]func(){func() { h.generations = *saved }}, done)
}

// ListCopies implements recovery.Disk.
func (h *host) ListCopies(after protocol.CopyRef, limit int, done func([]protocol.ListedCopy, error)) {
	h.process.Post(0, func() {
		var listed []protocol.ListedCopy
		for _, key := range h.disk.listCopyKeys() {
			if h.disk.isLabelHidden(key) {
				// A recovery waits neither for a label that reads as a free slot of an earlier release, nor for one that the volunteer has given up.
				if !h.disk.HasZeroedLabels() && (slices.Contains(h.disk.readAsFree, key) || len(h.disk.setAside) <= h.disk.damageRecord.ClearedLabelCount) {
					h.cluster.oracle.lostCopies[key], h.cluster.oracle.unlistedCopies[key] = true, true
				}
			} else if compareCopyKeys(key, getCopyKey(after)) > 0 && len(listed) < limit {
				listed = append(listed, protocol.ListedCopy{Label: h.disk.copies[key].label, HasBytes: !h.disk.copies[key].isTruncated})
			}
		}
		done(listed, nil)
	})
}
