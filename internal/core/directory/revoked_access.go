package directory

import "custody/internal/protocol"

// Salvage is the newest OrderSalvage about one revoked peer.
type Salvage struct {
	Receiver protocol.PeerID // Zero if there is no order, or if it ends the salvage.
	Serial   uint64
	Order    protocol.SignedOrder
	rank     orderRank
}

// GetSalvage returns the order about a revoked peer, or zero.
func (o *Orders) GetSalvage(source protocol.PeerID) Salvage { return o.effects.salvages[source] }

func (e *orderEffects) applySalvage(order *protocol.Order, signed protocol.SignedOrder, rank orderRank) {
	if len(order.Peers) == 2 && e.salvages[order.Peers[0]].rank.isLess(rank) {
		e.salvages[order.Peers[0]] = Salvage{Receiver: order.Peers[1], Serial: order.Serial, Order: signed, rank: rank}
	}
}

// AuthorizeGroupRequest returns a CodeDenied error unless caller may send body to a group. A revoked
// peer may only ask about copies, and hand them to the receiver of a running salvage.
func (o *Orders) AuthorizeGroupRequest(caller protocol.Caller, body protocol.Message) *protocol.Error {
	if o.IsCallerRevoked(caller) {
		caller.Standing = protocol.CredentialRevoked
	}
	if denial := protocol.Authorize(caller, body); denial != nil {
		return denial
	}
	if namesKeptVersions(body) && caller.Role&(protocol.RolePeer|protocol.RoleAdministrator) == 0 {
		return protocol.NewError(protocol.CodeDenied, "role %s of %s does not permit a query of kept versions", caller.Role, caller.ID)
	}
	switch body := body.(type) {
	case *protocol.CheckCopies, *protocol.CheckUnlabelledBytes:
		return nil
	case *protocol.PrepareHandoff:
		return o.AuthorizeTransfer(caller, body.Receiver)
	default:
		return o.AuthorizeTransfer(caller, o.GetSalvage(caller.ID).Receiver)
	}
}

// namesKeptVersions reports whether body asks for versions that a recovery has kept, which may be deleted or refused ones.
func namesKeptVersions(body protocol.Message) bool {
	switch body := body.(type) {
	case *protocol.ListRecords:
		return body.ListsKept
	case *protocol.ConfirmRead:
		return body.KeptVersion != 0
	}
	return false
}

// MayProxyRevoked reports whether proxy may pass body on in the name of a revoked peer. A witness cannot
// authenticate that origin, so only the receiver that the administrator has named for a salvage may pass on a command.
func (o *Orders) MayProxyRevoked(proxy protocol.PeerID, origin protocol.Caller, body protocol.Message) bool {
	_, isCommand := body.(protocol.Command)
	return origin.Standing == protocol.CredentialRevoked && o.IsRevoked(origin.ID) && (!isCommand || proxy == o.GetSalvage(origin.ID).Receiver)
}

// AuthorizeTransfer returns a CodeDenied error if sender is restricted, and no running salvage names receiver.
func (o *Orders) AuthorizeTransfer(sender protocol.Caller, receiver protocol.PeerID) *protocol.Error {
	if sender.IsRestricted() && (receiver == 0 || receiver != o.GetSalvage(sender.ID).Receiver) {
		return protocol.NewCredentialDenial(sender)
	}
	return nil
}
