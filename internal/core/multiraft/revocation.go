package multiraft

// DeleteReplicas stops every replica, removes it from the disk, and refuses new ones.
func (h *Host) DeleteReplicas() {
	h.BeginStop()
	for _, replica := range h.ordered {
		h.deleteReplica(replica)
	}
}
