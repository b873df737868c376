package admin

import (
	"context"
	"maps"
	"slices"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// auditedGroupConcurrency times recordWindowCount bounds the records in memory, at 40 bytes each.
	auditedGroupConcurrency = 96
	// recordWindowCount is the number of records that are gathered before their holders are asked.
	// A group's objects travel in batches, so a larger window needs fewer calls per object.
	recordWindowCount = 1 << 16
	// holderConcurrency bounds the calls in progress for one window.
	holderConcurrency = 32
	// maxFollowCount is the number of times that the audit follows an object that moved before its holder was asked.
	// An object that moves more often needs no further check: each receiver verified its digest.
	maxFollowCount = 4
)

// recordWindow holds the current copies of some records, by holder.
type recordWindow map[protocol.PeerID]*expectedCopies

type expectedCopies struct {
	all             []protocol.CopyRef
	overdue         []protocol.CopyRef
	isOverwritten   map[protocol.CopyRef]bool // Has only elements of overdue.
	isMarkedMissing map[protocol.CopyRef]bool
	isUndecodable   map[protocol.CopyRef]bool // Filled only for a holder that isInitiallyUnreachable.
}

// checkGroups compares the records of the groups with their holders' disks.
func (r *audit) checkGroups(ctx context.Context, groups []protocol.GroupID) error {
	return concurrency.VisitItems(ctx, groups, auditedGroupConcurrency, func(ctx context.Context, _ int, group protocol.GroupID) error {
		return r.recordMajorityLoss(group, r.checkGroup(ctx, group))
	})
}

// recordMajorityLoss turns an error with CodeNoMajority into an entry of the report, and returns any other error.
func (r *audit) recordMajorityLoss(group protocol.GroupID, err error) error {
	if protocol.GetCode(err) == protocol.CodeNoMajority {
		r.incompleteGroups.addElement(group)
		return nil
	}
	return err
}

// checkGroup checks every record of a group. It measures hold duration on the leader's clock, as read before the listing.
func (r *audit) checkGroup(ctx context.Context, group protocol.GroupID) error {
	status, err := callGroup[*protocol.GroupStatus](ctx, r.admin, group, &protocol.GetGroupStatus{IncludeHolders: true, ExcludedHolders: r.silentPeers})
	if err != nil {
		return err
	}
	for _, load := range status.Holders {
		if load.AwaitingShardsCount > 0 {
			r.awaitingGroups.Store(group, nil)
		}
		// The disk of a holder that answers is checked itself.
		if load.RebuiltCount > 0 && (r.isInitiallyUnreachable(load.Holder) || r.admin.isRetiredPeer(load.Holder)) {
			r.unsafePeers.addElement(load.Holder)
			r.addToCount(&r.report.RebuiltCopyCount, int(load.RebuiltCount))
		}
	}
	r.mutex.Lock()
	for _, upload := range status.Chunks.OpenUploads {
		r.openUploads[upload] = true
	}
	r.mutex.Unlock()
	r.addFindings(FindingMissing, group, 0, status.Chunks.Incomplete...) // No peer has the chunk.
	settings := r.admin.GetSettings()
	maxHoldDuration := settings.GetEpoch() + protocol.GracePeriod
	epochs := readTable(r.admin, func(table *directory.Table) directory.Settings { return table.Orders.GetSettings() })
	window, windowCount := recordWindow{}, 0
	query := protocol.ListRecords{OmitDetails: true, MaxHoldDuration: maxHoldDuration, IncludesParity: true, ExcludedHolders: r.silentPeers}
	for page, err := range r.admin.listRecords(ctx, group, query) {
		if err != nil {
			return err
		}
		if page.IsRecovering() {
			r.incompleteGroups.addElement(group)
		}
		var documentCount, parityCount int
		for index := range page.Records {
			record := &page.Records[index]
			documentCount += countIf(!sealing.IsBucketMarker(record.Label.Object) && record.Label.Object.GetKind() == protocol.KindDocument)
			parityCount += countIf(record.Label.Object.IsParity())
			r.sampleRecord(record)
			r.addRecord(window, group, record, page.IsRecovering(),
				settings.Rotation == RotationOn && isRecordOverdue(page, index, status.Time, epochs.GetEpochOf(epochs.GetBatchClass(record.Label.Object))+protocol.GracePeriod))
		}
		r.addToCount(&r.report.CheckedCount, documentCount)
		r.addToCount(&r.report.CheckedParityCount, parityCount)
		if windowCount += len(page.Records); windowCount >= recordWindowCount || !page.HasMore {
			if err := r.checkWindow(ctx, group, window); err != nil {
				return err
			}
			window, windowCount = recordWindow{}, 0
		}
	}
	if status.KeepsVersions {
		r.rebuiltGroups.addElement(group)
	}
	return nil
}

// listKeptCopies must follow the check of the disks. That check misses a copy that moves meanwhile,
// and only the handoff makes the group list a copy that its recovery had not found.
func (r *audit) listKeptCopies(ctx context.Context) error {
	return concurrency.VisitItems(ctx, r.rebuiltGroups.listSorted(), auditedGroupConcurrency, func(ctx context.Context, _ int, group protocol.GroupID) error {
		kept, err := r.admin.listRecordedCopies(ctx, group, protocol.ListRecords{ListsKept: true}, func(protocol.PeerID) bool { return true })
		r.mutex.Lock()
		r.keptCopies = append(r.keptCopies, kept...)
		r.mutex.Unlock()
		return r.recordMajorityLoss(group, err)
	})
}

// addKeptFindings reports the kept copies that the check of the disks has missed: they moved, are damaged or have a retired holder.
// It must follow all other checks.
func (r *audit) addKeptFindings() {
	reportedCounts := map[protocol.ObjectID]int{}
	for _, ref := range r.undecidedCopies {
		reportedCounts[ref.Object]++
	}
	for _, kept := range r.keptCopies {
		if kept.Damage == protocol.CodeUnrecovered.String() && !r.admin.isRetiredPeer(kept.Holder) {
			continue // The recovery found no such copy, and the check of the disks covers its holder.
		}
		id := kept.ref.Object
		if reportedCounts[id]--; reportedCounts[id] < 0 {
			r.addFindings(FindingUndecided, id.GetGroup(r.admin.GetArchive().GroupCount), kept.Holder, kept.ref)
		}
	}
}

// addRecord adds a record to the window, unless the record itself says that there is no intact copy.
func (r *audit) addRecord(window recordWindow, group protocol.GroupID, record *protocol.Record, isRecovering, isOverdue bool) {
	holder, ref := record.GetHolder(), record.Label.GetRef()
	switch {
	case record.Damage == protocol.CodeUnrecovered && ref.Object.IsParity(): // The recovery has not found it, and the leader replaces it.
	case record.Damage == protocol.CodeCorrupt:
		r.addFindings(FindingCorrupt, group, holder, ref)
	case record.Damage == protocol.CodeUnrecovered && isRecovering:
		r.addFindings(classifyUnansweredCopy(r.admin.isRetiredPeer(holder), false), group, holder, ref)
	case record.Damage == protocol.CodeUnrecovered:
		r.addFindings(FindingMissing, group, holder, ref)
	default:
		if window[holder] == nil {
			window[holder] = &expectedCopies{isOverwritten: map[protocol.CopyRef]bool{}, isMarkedMissing: map[protocol.CopyRef]bool{}, isUndecodable: map[protocol.CopyRef]bool{}}
		}
		expected := window[holder]
		expected.all = append(expected.all, ref)
		if !record.IsDecodable && r.isInitiallyUnreachable(holder) {
			expected.isUndecodable[ref] = true
		}
		if isOverdue && record.Damage == protocol.CodeOK {
			expected.overdue = append(expected.overdue, ref)
			expected.isOverwritten[ref] = isOverwrittenOnHolder(record)
		} else if record.Damage == protocol.CodeMissing {
			expected.isMarkedMissing[ref] = true
		}
	}
}

func (r *audit) isInitiallyUnreachable(peer protocol.PeerID) bool {
	_, isDown := r.initiallyDownPeers[peer]
	return isDown || containsID(r.silentPeers, peer)
}

// isRecordOverdue takes the maxHoldDuration of that record, and a page that was listed with the archive's. Parity waits for documents, so it is never overdue.
func isRecordOverdue(page *protocol.RecordPage, index int, leaderTime protocol.Timestamp, maxHoldDuration time.Duration) bool {
	_, isMeasuredOverdue := slices.BinarySearch(page.OverdueIndexes, index)
	record := &page.Records[index]
	return !record.Label.Object.IsParity() && (isMeasuredOverdue || leaderTime.Sub(record.HeldSince) > maxHoldDuration)
}

// isOverwrittenOnHolder reports whether an overwrite has restarted the holder's measurement of the hold duration, but not the record's.
func isOverwrittenOnHolder(record *protocol.Record) bool {
	return record.History[0].CommittedAt != record.HeldSince
}

func (r *audit) checkWindow(ctx context.Context, group protocol.GroupID, window recordWindow) error {
	holders := slices.Collect(maps.Keys(window))
	return concurrency.VisitItems(ctx, holders, holderConcurrency, func(ctx context.Context, _ int, holder protocol.PeerID) error {
		expected := window[holder]
		probe := r.probeCopies(ctx, holder, expected.all)
		// The record of such a copy can seem recent, if the clock of the leader that dated it was ahead.
		r.addFindings(FindingOverdue, group, holder, probe.overdue...)
		isClassified := map[protocol.CopyRef]bool{}
		for _, ref := range slices.Concat(probe.unanswered, probe.overdue) {
			isClassified[ref] = true
		}
		if overdue := slices.DeleteFunc(expected.overdue, func(ref protocol.CopyRef) bool { return isClassified[ref] }); len(overdue) > 0 {
			if status, err := r.admin.GetPeerStatus(ctx, holder, protocol.GetPeerStatus{}); err == nil && r.admin.GetSettings().deniesOverdue(status) {
				overdue = slices.DeleteFunc(overdue, func(ref protocol.CopyRef) bool { return !expected.isOverwritten[ref] })
			}
			r.addFindings(FindingOverdue, group, holder, overdue...)
		}
		// A holder that was down before the listing has handed nothing off since, so its records need no second read.
		wasRetired, wasDown := r.initiallyDownPeers[holder]
		if !wasDown || wasRetired != r.admin.isRetiredPeer(holder) {
			return r.followAbsentCopies(ctx, group, holder, probe, expected.isUndecodable, maxFollowCount)
		}
		for _, ref := range probe.unanswered {
			r.addUnansweredCopy(ctx, classifyUnansweredCopy(wasRetired, expected.isMarkedMissing[ref]), group, holder, ref, !expected.isUndecodable[ref])
		}
		return nil
	})
}

func classifyUnansweredCopy(isHolderRetired, isMarkedMissing bool) FindingKind {
	switch {
	case isHolderRetired:
		return FindingLost
	case isMarkedMissing:
		return FindingMissing
	}
	return FindingStranded
}

// followAbsentCopies rereads the records of copies that were current and then absent from holder's disk, or unanswered.
// A copy that is still current was current throughout, because no copy becomes current twice, and so it is missing or corrupt.
// For the others it checks the copy that replaced them.
func (r *audit) followAbsentCopies(
	ctx context.Context, group protocol.GroupID, holder protocol.PeerID, probe copyProbe, isUndecodable map[protocol.CopyRef]bool, remainingFollowCount int,
) error {
	absent := slices.Concat(probe.absent, probe.unanswered)
	isRetired := r.admin.isRetiredPeer(holder) // A record proves a loss only if it is read after the retirement.
	records := make([]*protocol.Record, len(absent))
	err := concurrency.VisitItems(ctx, absent, holderConcurrency, func(ctx context.Context, index int, ref protocol.CopyRef) (err error) {
		records[index], err = r.findRecord(ctx, group, ref.Object)
		return err
	})
	if err != nil {
		return err
	}
	successors := map[protocol.PeerID][]protocol.CopyRef{}
	for index, record := range records {
		switch {
		case record == nil:
		case record.Label.Transfer == absent[index].Transfer && index >= len(probe.absent):
			isDecodable := record.IsDecodable && !isUndecodable[absent[index]] // Only the listing has excluded the silent peers.
			r.addUnansweredCopy(ctx, classifyUnansweredCopy(isRetired, record.Damage == protocol.CodeMissing), group, holder, absent[index], isDecodable)
		case record.Label.Transfer == absent[index].Transfer && slices.Contains(probe.corrupt, absent[index]):
			r.addFindings(FindingCorrupt, group, holder, absent[index])
		case record.Label.Transfer == absent[index].Transfer:
			r.addFindings(FindingMissing, group, holder, absent[index])
		case remainingFollowCount > 0:
			successors[record.GetHolder()] = append(successors[record.GetHolder()], record.Label.GetRef())
		}
	}
	for successor, copies := range successors {
		probe := r.probeCopies(ctx, successor, copies)
		if err := r.followAbsentCopies(ctx, group, successor, probe, nil, remainingFollowCount-1); err != nil {
			return err
		}
	}
	return nil
}

// findRecord returns an object's majority-confirmed record, or nil if the object was deleted or its group is being rebuilt.
func (r *audit) findRecord(ctx context.Context, group protocol.GroupID, object protocol.ObjectID) (*protocol.Record, error) {
	record, err := callGroup[*protocol.Record](ctx, r.admin, group, &protocol.GetRecord{Object: object})
	if code := protocol.GetCode(err); code == protocol.CodeNotFound || code == protocol.CodeUnrecovered {
		return nil, nil
	}
	return record, err
}
