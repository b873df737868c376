package simulator

import (
	"time"

	"custody/internal/protocol"
)

const requestDiskDelay = 5 * time.Millisecond

// SaveOrders implements node.RequestDisk.
func (h *host) SaveOrders(done func(isSaved bool)) {
	h.process.Post(requestDiskDelay, func() {
		h.tableFile = h.table.Encode()
		done(true)
	})
}

// ProbeCopies implements node.RequestDisk.
func (h *host) ProbeCopies(refs []protocol.CopyRef, done func([]protocol.Code, error)) {
	h.process.Post(requestDiskDelay, func() {
		codes := make([]protocol.Code, len(refs))
		for index, ref := range refs {
			codes[index] = h.disk.checkCopy(ref)
		}
		done(codes, nil)
	})
}
