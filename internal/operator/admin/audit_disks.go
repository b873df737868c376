package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// auditedDiskConcurrency times protocol.MaxCopyRefCount bounds the labels in memory.
	auditedDiskConcurrency = 256
	// copyCheckConcurrency bounds the groups that are asked at once about one page of one disk.
	copyCheckConcurrency = 16
)

// checkDisks asks the witnesses about every copy on the peers' disks.
func (r *audit) checkDisks(ctx context.Context, peers []protocol.PeerID) error {
	return concurrency.VisitItems(ctx, peers, auditedDiskConcurrency, func(ctx context.Context, _ int, peer protocol.PeerID) error {
		return r.checkDisk(ctx, peer)
	})
}

func (r *audit) checkDisk(ctx context.Context, peer protocol.PeerID) error {
	for copies, err := range r.admin.listCopies(ctx, peer, protocol.ListCopies{}) {
		if err != nil {
			r.unlistedPeers.addElement(peer)
			return nil
		}
		r.addToCount(&r.report.CheckedCopyCount, countMatches(copies, func(listed *protocol.ListedCopy) bool { return !listed.Label.Object.IsParity() }))
		if err := r.checkDiskPage(ctx, peer, copies); err != nil {
			return err
		}
	}
	return nil
}

// checkDiskPage reports the copies that stay on the disk for the recheck period without being current or pending.
func (r *audit) checkDiskPage(ctx context.Context, peer protocol.PeerID, copies []protocol.ListedCopy) error {
	groupCount := r.admin.GetArchive().GroupCount
	remaining, digests := make([]protocol.CopyRef, len(copies)), map[protocol.CopyRef]protocol.Digest{}
	for index, listed := range copies {
		remaining[index] = listed.Label.GetRef()
		digests[remaining[index]] = listed.Label.Digest
	}
	// Only the pauses count towards the period: a call may wait out an outage, during which the peer cannot wipe.
	remainingPeriod, pausedAt := r.options.RecheckPeriod, time.Now()
	return pollUntil(ctx, func() (bool, error) {
		remainingPeriod -= time.Since(pausedAt)
		isFinal := remainingPeriod < 0
		suspects, err := r.findSuspects(ctx, peer, remaining, digests)
		if err != nil {
			return false, err
		}
		probe := r.probeCopies(ctx, peer, slices.Collect(maps.Keys(suspects)))
		if len(probe.unanswered) > 0 {
			r.unlistedPeers.addElement(peer)
			return true, nil
		}
		for _, ref := range probe.absent {
			delete(suspects, ref)
		}
		remaining = slices.Collect(maps.Keys(suspects))
		if isFinal {
			for ref, kind := range suspects {
				r.addFindings(kind, ref.Object.GetGroup(groupCount), peer, ref)
			}
		}
		pausedAt = time.Now()
		return isFinal || len(remaining) == 0, nil
	})
}

// findSuspects returns the copies on a peer that are not known to be current or pending, with the finding that each would be.
// It omits the copies of groups without a majority, which the audit of their records reports as a whole.
func (r *audit) findSuspects(
	ctx context.Context, peer protocol.PeerID, copies []protocol.CopyRef, digests map[protocol.CopyRef]protocol.Digest,
) (map[protocol.CopyRef]FindingKind, error) {
	groupCount := r.admin.GetArchive().GroupCount
	copiesByGroup := map[protocol.GroupID][]protocol.CopyRef{}
	for _, ref := range copies {
		group := ref.Object.GetGroup(groupCount)
		copiesByGroup[group] = append(copiesByGroup[group], ref)
	}
	groups := slices.Collect(maps.Keys(copiesByGroup))
	statuses := make([][]protocol.CopyStatus, len(groups))
	err := concurrency.VisitItems(ctx, groups, copyCheckConcurrency, func(ctx context.Context, index int, group protocol.GroupID) (err error) {
		query := &protocol.CheckCopies{Copies: copiesByGroup[group]}
		if readTable(r.admin, func(table *directory.Table) bool {
			return table.Routes.GetGroupConfig(group).Position.GetGeneration() > 0
		}) {
			for _, ref := range query.Copies {
				query.Digests = append(query.Digests, digests[ref])
			}
		}
		statuses[index], err = r.getCopyStatuses(ctx, group, peer, query)
		return r.recordMajorityLoss(group, err)
	})
	suspects := map[protocol.CopyRef]FindingKind{}
	for groupIndex, group := range groups {
		for index, copyStatus := range statuses[groupIndex] {
			switch ref := copiesByGroup[group][index]; copyStatus {
			case protocol.CopyStatusObsolete:
				// Obsolete parity is a copy of no document, and its holder may learn of it only at its next heartbeat.
				if !ref.Object.IsParity() {
					suspects[ref] = FindingDuplicate
				}
			case protocol.CopyStatusUnknown, protocol.CopyStatusSpare, protocol.CopyStatusUnadopted, protocol.CopyStatusOrphaned:
				suspects[ref] = FindingUndecided
			}
		}
	}
	return suspects, err
}

// getCopyStatuses returns the group's statuses of copies that a peer has. A copy status ignores where a copy is, so a clone of
// another peer's current copy would pass. A transfer has one receiver, so one record per transfer exposes such clones.
func (r *audit) getCopyStatuses(ctx context.Context, group protocol.GroupID, peer protocol.PeerID, query *protocol.CheckCopies) ([]protocol.CopyStatus, error) {
	copies := query.Copies
	reply, err := callGroup[*protocol.CopyStatuses](ctx, r.admin, group, query)
	if err != nil {
		return nil, err
	}
	if len(reply.CopyStatuses) != len(copies) {
		return nil, protocol.NewError(protocol.CodeInternal, "group %d gave %d statuses for %d copies", group, len(reply.CopyStatuses), len(copies))
	}
	isClone := map[protocol.TransferID]bool{}
	for index, ref := range copies {
		if copyStatus := reply.CopyStatuses[index]; copyStatus != protocol.CopyStatusCurrent && copyStatus != protocol.CopyStatusLeaving {
			continue
		}
		if _, isKnown := isClone[ref.Transfer]; !isKnown {
			record, err := r.findRecord(ctx, group, ref.Object)
			if err != nil {
				return nil, err
			}
			isClone[ref.Transfer] = record != nil && record.Label.Transfer == ref.Transfer && record.GetHolder() != peer
		}
		if isClone[ref.Transfer] {
			reply.CopyStatuses[index] = protocol.CopyStatusObsolete
		}
	}
	return reply.CopyStatuses, nil
}
