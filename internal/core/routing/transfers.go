package routing

import "custody/internal/protocol"

// AcceptTransfer returns an error if a generation after that of transfer is known. A receiver's outcome of it then counts for nothing.
func (r *Router) AcceptTransfer(group protocol.GroupID, transfer protocol.TransferID) error {
	return r.checkGeneration(group, protocol.Position(transfer).GetGeneration())
}
