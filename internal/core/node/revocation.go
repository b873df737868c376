package node

import "custody/internal/core/directory"

// IsRevoked reports whether the peer has learned that it is revoked.
func (n *Node) IsRevoked() bool { return n.table.Orders.IsRevoked(n.reactor.Self) }

// watchRevocation withdraws the peer while its table has an order that revokes it. The revocation of that order's
// signer can make the order void, so a withdrawal destroys nothing that the peer would need to return to service.
// Each change waits for the end of the event, so that a withdrawal also replaces the handlers of the node's owner.
func (n *Node) watchRevocation() {
	isWithdrawn := false
	applyStanding := func() {
		if n.IsRevoked() == isWithdrawn {
			return
		}
		isWithdrawn = n.IsRevoked()
		if isWithdrawn {
			n.beginRevocation()
		} else {
			n.reactor.Logger.Warn("the order that revoked this peer is void, because its signer was revoked: the peer returns to service")
			n.standing.EndRevocation()
		}
	}
	n.table.Observe(func(change directory.Change) {
		if change.Kind == directory.ChangeOrder {
			n.reactor.Defer(applyStanding)
		}
	})
	n.reactor.Defer(applyStanding)
}

func (n *Node) beginRevocation() {
	n.reactor.Logger.Error("this peer is revoked, and no longer serves, votes or receives: it wipes obsolete copies and keeps current ones, "+
		"which may be the only ones, so keep it running and ask the administrator to run 'custody salvage "+n.reactor.Self.String()+"'",
		"copy_count", n.Holder.GetStatus().CopyCount)
	n.standing.BeginRevocation(n.Witness.SuspendReplicas())
	n.Holder.BeginRevocation()
}
