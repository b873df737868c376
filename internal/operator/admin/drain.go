package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// ErrPeerInUse is matched by the error of RevokeIDs if the revocation could lose objects or a group's majority, or leave data on a disk.
var ErrPeerInUse = errors.New("nothing is revoked")

// revokedPeers has the sorted IDs of an unforced revocation that are, or may become, those of peers.
type revokedPeers struct {
	ids []protocol.PeerID
	// mustAnswer are those that must report an empty disk. The others are absent or have not joined, so only the records are checked.
	mustAnswer []protocol.PeerID
}

// emptyPeers refuses an unknown ID, and returns once no peer among revocations holds anything.
// It returns the IDs that did not have to report an empty disk.
func (a *Admin) emptyPeers(ctx context.Context, revocations []Revocation, mode RevokeMode) ([]protocol.PeerID, error) {
	peers, err := a.selectUnretiredPeers(ctx, revocations)
	if err == nil {
		err = a.refuseAmbiguousInvitations(revocations)
	}
	if err != nil || len(peers.ids) == 0 {
		return nil, err
	}
	if mode == RevokeIfUnused {
		if use, err := a.describePeerUse(ctx, peers, false); err != nil {
			return nil, err
		} else if use != "" {
			return nil, fmt.Errorf("%w, because %s: pass --drain to empty it first, or --force if it was seized or lost", ErrPeerInUse, use)
		}
	}
	return subtractIDs(peers.ids, peers.mustAnswer), a.drainPeers(ctx, peers)
}

// drainPeers returns once the peers hold nothing. The order also names those that are empty, absent
// or have not joined, so that no transfer reaches them between the check and the revocation.
func (a *Admin) drainPeers(ctx context.Context, peers revokedPeers) error {
	if err := a.publishInBatches(ctx, protocol.Order{Kind: protocol.OrderDrain, Peers: peers.ids}); err != nil {
		return err
	}
	lastUse := "the state of the peers is unknown"
	err := pollUntil(ctx, func() (bool, error) {
		use, err := a.describePeerUse(ctx, peers, true)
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

// checkRevokedLoads fails if a peer that had not received the drain order has passed objects to one of the revoked ids.
func (a *Admin) checkRevokedLoads(ctx context.Context, ids []protocol.PeerID) error {
	if len(ids) == 0 {
		return nil
	}
	sweep, err := a.sweepPeerUse(ctx)
	if err != nil {
		return fmt.Errorf("the revocation is in force, but its final check failed, so run 'custody status': %s", err.Error())
	}
	for _, id := range ids {
		if count := sweep.loads[id].getCopyCount(); count > 0 {
			return fmt.Errorf("peer %s received %d objects while it was being revoked: run 'custody salvage %[1]s'", id, count)
		}
	}
	return nil
}

// selectUnretiredPeers also sets IsPeer for a holder that joined too recently to be in the local directory.
func (a *Admin) selectUnretiredPeers(ctx context.Context, revocations []Revocation) (peers revokedPeers, err error) {
	var sweep *groupSweep
	for index := range revocations {
		revocation := &revocations[index]
		if readTable(a, func(table *directory.Table) bool {
			// An ID without a known role may be that of an administrator.
			return table.Peers.IsRetired(revocation.ID) && (revocation.Role != "" || table.Orders.IsRevokedInEveryRole(revocation.ID))
		}) {
			continue
		}
		if revocation.mayBeUnlistedPeer() {
			if sweep == nil {
				if sweep, err = a.sweepPeerUse(ctx); err != nil {
					return peers, err
				}
			}
			revocation.IsPeer = sweep.loads[revocation.ID].getCopyCount() > 0
		}
		switch {
		case revocation.IsPeer:
			peers.ids, peers.mustAnswer = append(peers.ids, revocation.ID), append(peers.mustAnswer, revocation.ID)
		case revocation.IsUnusedInvitation():
			peers.ids = append(peers.ids, revocation.ID)
		case revocation.Role == "":
			return peers, protocol.NewError(protocol.CodeInvalid,
				"%s is neither in 'custody credentials' nor in 'custody peers', so nothing is revoked: correct the ID, or pass --force", revocation.ID)
		}
	}
	return peers, nil
}

func (a *Admin) sweepPeerUse(ctx context.Context) (*groupSweep, error) {
	return a.sweepGroups(ctx, protocol.GetGroupStatus{IncludeHolders: true, IncludeTransfers: true})
}

// describePeerUse returns one reason why the peers cannot be revoked without harm, or the empty string.
// It asks the groups last, because a peer that does not answer may have received objects until then.
func (a *Admin) describePeerUse(ctx context.Context, peers revokedPeers, requiresEmptyDisk bool) (string, error) {
	statuses, err := a.collectEvacuationStatuses(ctx, peers.ids)
	if err != nil {
		return "", err
	}
	sweep, err := a.sweepPeerUse(ctx)
	if err != nil {
		return "", err
	}
	for _, id := range peers.ids {
		// No wait ends this, and the copy may be on a disk that is not mounted.
		if status, count := statuses[id], sweep.loads[id].keptCount; status != nil && status.IsEvacuated() && count > 0 && sweep.totals.RecoveringGroupCount == 0 {
			return "", fmt.Errorf("%w, because %d kept versions name peer %s, whose disk is empty: 'custody status' names the 'custody recover-group' "+
				"that lists and discards them", ErrPeerInUse, count, id)
		}
	}
	if use := sweep.describePeerUse(peers); use != "" {
		return use, nil
	}
	for _, id := range peers.ids {
		if status := statuses[id]; status == nil && containsID(peers.mustAnswer, id) && !a.isRetiredPeer(id) {
			return fmt.Sprintf("peer %s is unreachable, and its disk may have copies or a custody log", id), nil
		} else if status != nil && requiresEmptyDisk && !status.IsEvacuated() {
			return fmt.Sprintf("peer %s has %d copies and %d witness replicas", id, status.Holder.CopyCount, status.Witness.ReplicaCount), nil
		}
	}
	return "", nil
}

func (s *groupSweep) describePeerUse(peers revokedPeers) string {
	isNamed := func(id protocol.PeerID) bool { return containsID(peers.ids, id) }
	for _, id := range peers.ids {
		if count := s.loads[id].getCopyCount(); count > 0 {
			return fmt.Sprintf("peer %s holds %d objects", id, count)
		}
	}
	if count := s.totals.GroupsWithoutMajority; count > 0 {
		return fmt.Sprintf("%d groups have no majority and may record objects on peer %s", count, peers.ids[0])
	}
	if unverified := subtractIDs(peers.ids, peers.mustAnswer); len(unverified) > 0 && s.totals.RecoveringGroupCount > 0 {
		return fmt.Sprintf("%d groups are recovering and may lack the records of copies on peer %s", s.totals.RecoveringGroupCount, unverified[0])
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
