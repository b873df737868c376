package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// RevokeMode selects what RevokeID does about a peer's objects.
type RevokeMode uint8

// The modes of RevokeID.
const (
	RevokeIfUnused RevokeMode = iota // Refuse a peer that holds objects.
	RevokeDrained                    // First wait until the peer has handed off its objects and replicas.
	RevokeForced                     // Revoke at once. The peer's objects stay stranded until they are stored again.
)

// ErrPeerInUse is matched by the error of RevokeID if the revocation could lose objects or a group's majority.
var ErrPeerInUse = errors.New("the peer is not revoked")

// Revocation reports a completed RevokeID.
type Revocation struct {
	ID     protocol.PeerID `json:"id"`
	IsPeer bool            `json:"is_peer"` // False for a client, and for an invitation that was never used.
}

// RevokeID permanently revokes the certificate of a peer or client, which closes its connections.
func (a *Admin) RevokeID(ctx context.Context, id protocol.PeerID, mode RevokeMode) (Revocation, error) {
	result := Revocation{ID: id}
	if err := a.checkAdministrator(); err != nil {
		return result, err
	}
	if id == a.session.GetSelf().ID {
		return result, protocol.NewError(protocol.CodeInvalid, "%s is the ID of this profile, which cannot revoke itself", id)
	}
	isRevoked := readTable(a, func(table *directory.Table) bool {
		_, result.IsPeer = table.GetPeer(id)
		return table.IsRevoked(id)
	})
	needsDrain := !isRevoked && mode != RevokeForced
	if needsDrain && !result.IsPeer {
		// The directory comes from one peer, which may not have heard of a recent joiner.
		sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true})
		if err != nil {
			return result, err
		}
		result.IsPeer = sweep.loads[id].ObjectCount > 0
	}
	if needsDrain && result.IsPeer {
		if err := a.drainPeer(ctx, id, mode); err != nil {
			return result, err
		}
	}
	return result, a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderRevoke, Peers: []protocol.PeerID{id}})
}

// drainPeer also drains a peer that holds nothing, so that no transfer reaches it between the check and the revocation.
func (a *Admin) drainPeer(ctx context.Context, id protocol.PeerID, mode RevokeMode) error {
	if mode == RevokeIfUnused {
		if use, err := a.describePeerUse(ctx, id, false); err != nil {
			return err
		} else if use != "" {
			return fmt.Errorf("%w, because %s: pass --drain to empty it first, or --force if it was seized or lost", ErrPeerInUse, use)
		}
	}
	if err := a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderDrain, Peers: []protocol.PeerID{id}}); err != nil {
		return err
	}
	lastUse := "its state is unknown"
	err := pollUntil(ctx, func() (bool, error) {
		use, err := a.describePeerUse(ctx, id, mode == RevokeDrained)
		if err == nil {
			lastUse = use
		}
		return use == "", err
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w, because %s: it keeps draining, so repeat the command later, or pass --force", ErrPeerInUse, lastUse)
	}
	return err
}

// describePeerUse returns what the archive still needs a peer for, or the empty string.
func (a *Admin) describePeerUse(ctx context.Context, id protocol.PeerID, requiresEmptyDisk bool) (string, error) {
	status, _ := a.GetPeerStatus(ctx, id, protocol.GetPeerStatus{}) // Nil if the peer is unreachable.
	if status != nil && requiresEmptyDisk && !status.IsEvacuated() {
		return fmt.Sprintf("it has %d copies and %d witness replicas", status.Holder.CopyCount, status.Witness.ReplicaCount), nil
	}
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true, IncludeTransfers: true})
	switch {
	case err != nil:
		return "", err
	case sweep.loads[id].ObjectCount > 0:
		return fmt.Sprintf("it holds %d objects", sweep.loads[id].ObjectCount), nil
	case sweep.totals.GroupsWithoutMajority > 0:
		return fmt.Sprintf("%d groups have no majority and may record objects on it", sweep.totals.GroupsWithoutMajority), nil
	case slices.ContainsFunc(sweep.transfers, func(pending Transfer) bool { return pending.Receiver == id }):
		return "it is the receiver of a pending transfer", nil
	}
	for _, group := range sweep.groups {
		if status != nil && slices.Contains(group.Witnesses, id) && group.ReachableVoterCount-1 <= len(group.Witnesses)/2 {
			return fmt.Sprintf("group %d has no majority without it", group.ID), nil
		}
	}
	return "", nil
}
