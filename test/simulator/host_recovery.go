package simulator

import "custody/internal/protocol"

// SaveGenerations implements recovery.Disk.
func (h *host) SaveGenerations(saved *protocol.SavedGenerations, done func(error)) {
	h.disk.startWrite([]func(){func() { h.generations = *saved }}, done)
}

// ListCopies implements recovery.Disk.
func (h *host) ListCopies(after protocol.CopyRef, limit int, done func([]protocol.ListedCopy, error)) {
	h.process.Post(0, func() {
		var listed []protocol.ListedCopy
		for _, key := range h.disk.listCopyKeys() {
			if compareCopyKeys(key, getCopyKey(after)) > 0 && len(listed) < limit {
				listed = append(listed, protocol.ListedCopy{Label: h.disk.copies[key].label, HasBytes: true})
			}
		}
		done(listed, nil)
	})
}
