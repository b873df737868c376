package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// ErrPeerInUse is matched by the error of RevokeIDs if the revocation could lose objects or a group's majority, or leave data on a disk.
var ErrPeerInUse = errors.New("nothing is revoked")

// emptyPeers refuses an unknown ID, and returns once the peers among revocations report an empty disk. It also
// drains a peer that holds nothing, so that no transfer reaches it between the check and the revocation.
func (a *Admin) emptyPeers(ctx context.Context, revocations []Revocation, mode RevokeMode) error {
	ids, err := a.selectUnretiredPeers(ctx, revocations)
	if err == nil {
		err = a.refuseAmbiguousInvitations(revocations)
	}
	if err != nil || len(ids) == 0 {
		return err
	}
	if mode == RevokeIfUnused {
		if use, err := a.describePeerUse(ctx, ids, false); err != nil {
			return err
		} else if use != "" {
			return fmt.Errorf("%w, because %s: pass --drain to empty it first, or --force if it was seized or lost", ErrPeerInUse, use)
		}
	}
	if err := a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderDrain, Peers: ids}); err != nil {
		return err
	}
	lastUse := "the state of the peers is unknown"
	err = pollUntil(ctx, func() (bool, error) {
		use, err := a.describePeerUse(ctx, ids, true)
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

// selectUnretiredPeers also sets IsPeer for a holder that joined too recently to be in the local directory.
func (a *Admin) selectUnretiredPeers(ctx context.Context, revocations []Revocation) (ids []protocol.PeerID, err error) {
	var sweep *groupSweep
	for index := range revocations {
		revocation := &revocations[index]
		if readTable(a, func(table *directory.Table) bool { return table.IsRetired(revocation.ID) }) {
			continue
		}
		if revocation.mayBeUnlistedPeer() {
			if sweep == nil {
				if sweep, err = a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true}); err != nil {
					return nil, err
				}
			}
			revocation.IsPeer = sweep.loads[revocation.ID].objectCount > 0
		}
		if revocation.IsPeer {
			ids = append(ids, revocation.ID)
		} else if revocation.Role == "" {
			return nil, protocol.NewError(protocol.CodeInvalid,
				"%s is neither in 'custody credentials' nor in 'custody peers', so nothing is revoked: correct the ID, or pass --force", revocation.ID)
		}
	}
	return ids, nil
}

// describePeerUse returns one reason why the peers with the sorted ids cannot be revoked without harm, or the empty string.
func (a *Admin) describePeerUse(ctx context.Context, ids []protocol.PeerID, requiresEmptyDisk bool) (string, error) {
	sweep, err := a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true, IncludeTransfers: true})
	if err != nil {
		return "", err
	}
	if use := sweep.describePeerUse(ids); use != "" {
		return use, nil
	}
	uses := make([]string, len(ids))
	err = concurrency.VisitItems(ctx, ids, peerConcurrency, func(ctx context.Context, index int, id protocol.PeerID) error {
		if status, err := a.GetPeerStatus(ctx, id, protocol.GetPeerStatus{}); err != nil {
			uses[index] = fmt.Sprintf("peer %s is unreachable, and its disk may have copies or a custody log", id)
		} else if requiresEmptyDisk && !status.IsEvacuated() {
			uses[index] = fmt.Sprintf("peer %s has %d copies and %d witness replicas", id, status.Holder.CopyCount, status.Witness.ReplicaCount)
		}
		return ctx.Err()
	})
	return cmp.Or(uses...), err
}

func (s *groupSweep) describePeerUse(ids []protocol.PeerID) string {
	isNamed := func(id protocol.PeerID) bool {
		_, found := slices.BinarySearch(ids, id)
		return found
	}
	for _, id := range ids {
		if count := s.loads[id].getCopyCount(); count > 0 {
			return fmt.Sprintf("peer %s holds %d objects", id, count)
		}
	}
	if count := s.totals.GroupsWithoutMajority; count > 0 {
		return fmt.Sprintf("%d groups have no majority and may record objects on peer %s", count, ids[0])
	}
	for _, pending := range s.transfers {
		if isNamed(pending.Receiver) {
			return fmt.Sprintf("peer %s is the receiver of a pending transfer", pending.Receiver)
		}
	}
	for _, group := range s.groups {
		if index := slices.IndexFunc(group.Witnesses, isNamed); index >= 0 && group.ReachableVoterCount-1 <= len(group.Witnesses)/2 {
			return fmt.Sprintf("group %d has no majority without peer %s", group.ID, group.Witnesses[index])
		}
	}
	return ""
}
