package node

import "custody/internal/core/directory"

// IsRevoked reports whether the peer has learned that it is revoked.
func (n *Node) IsRevoked() bool { return n.table.IsRevoked(n.reactor.Self) }

// watchRevocation withdraws the peer once its table has the order. It waits for
// the end of the event, so that it also replaces the handlers of the node's owner.
func (n *Node) watchRevocation() {
	hasBegun := false
	check := func(directory.Change) {
		if !hasBegun && n.IsRevoked() {
			hasBegun = true
			n.reactor.Defer(n.beginRevocation)
		}
	}
	n.table.Observe(check)
	check(directory.Change{})
}

func (n *Node) beginRevocation() {
	n.reactor.Logger.Error("this peer is revoked, and no longer serves, votes or receives: it wipes obsolete copies and keeps current ones, "+
		"which may be the only ones, so keep it running and ask the administrator to run 'custody salvage "+n.reactor.Self.String()+"'",
		"copy_count", n.Holder.GetStatus().CopyCount)
	n.standing.BeginRevocation()
	n.Witness.BeginRevocation()
	n.Holder.BeginRevocation()
}
