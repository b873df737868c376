package recoverystate

import (
	"maps"
	"slices"

	"custody/internal/protocol"
)

// A generation starts from one source replica. Each other witness of the lost one may know of outcomes that this
// replica missed, so the group awaits it, and stays closed until every such ledger is merged. Until it
// opens, it also merges the ledger of any other peer, such as a witness whose appointment no source replica knew.

// mergeProgress is the part of a recovery that concerns the awaited witnesses.
type mergeProgress struct {
	awaitedWitnesses []protocol.Member
	replica          protocol.ReplicaID // Of the last merged page, or zero.
	cursor           protocol.ObjectID  // The start of the next page.
}

// abandonMerge makes the merging witness start again. A merge adds its horizons with its last page,
// so a new label between its pages could restore a version that an earlier page has removed.
func (m *mergeProgress) abandonMerge() { m.replica = 0 }

// AwaitWitnesses adds members of the preceding generation to the awaited ones. It must precede the generation's first command.
func (s *State) AwaitWitnesses(witnesses []protocol.Member) {
	s.merge = mergeProgress{awaitedWitnesses: slices.Concat(s.merge.awaitedWitnesses, witnesses)}
}

// isSameWitness ignores the replica ID, because an interrupted recovery gives the ledger of its bootstrap member a new one.
func (m *metadata) isSameWitness(left, right protocol.Member) bool {
	return left == right || m.isExtended && left.Peer == right.Peer
}

func (s *State) releaseWitnesses(released ...protocol.Member) {
	for _, witness := range released {
		s.merge.awaitedWitnesses = slices.DeleteFunc(slices.Clone(s.merge.awaitedWitnesses), func(member protocol.Member) bool {
			return s.versions.metadata.isSameWitness(member, witness)
		})
	}
}

func (s *State) isAwaited(witness protocol.Member) bool {
	return slices.ContainsFunc(s.merge.awaitedWitnesses, func(member protocol.Member) bool { return s.versions.metadata.isSameWitness(member, witness) })
}

// checkMerge accepts a ledger that is not awaited only while the group is closed, because it could end a version
// that an open group has served, and only if no finished recovery has superseded it.
func (s *State) checkMerge(page *protocol.MergeSurvivor) *protocol.Error {
	if s.isAwaited(page.Witness) || s.versions.metadata.isExtended && s.progress.isClosed && protocol.Version(getLastHorizon(page)) >= s.versions.metadata.withheldBelow {
		return nil
	}
	return protocol.NewError(protocol.CodeNotFound, "replica %d of peer %s is not awaited", page.Witness.Replica, page.Witness.Peer)
}

func getLastHorizon(page *protocol.MergeSurvivor) protocol.Position {
	return slices.Max(append([]protocol.Position{0}, page.RecoveryHorizons...))
}

// awaitRowHolders has the holders of merged rows asked again. The group could adopt no row before it knew the stripe, and would take them for lost.
// The last asked peer stays, because the leader resumes only a recovery that has one.
func (s *State) awaitRowHolders(rows []protocol.Record) {
	if s.ledger.GetFormat() < protocol.FormatTolerance {
		return
	}
	for index := range rows {
		row := s.ledger.Records.FindObject(rows[index].Label.Object)
		if row == nil || row.Damage != protocol.CodeUnrecovered {
			continue
		}
		if askedIndex, isAsked := slices.BinarySearch(s.progress.askedPeers, s.ledger.Records.GetHolder(row)); isAsked && len(s.progress.askedPeers) > 1 {
			s.progress.askedPeers = slices.Concat(s.progress.askedPeers[:askedIndex], s.progress.askedPeers[askedIndex+1:])
		}
	}
}

// mergePage applies one page. mergeObjects decides the versions in its range, before the page's metadata joins that of the ledger.
func (s *State) mergePage(page *protocol.MergeSurvivor, mergeObjects func(merged *metadata)) protocol.Message {
	if refusal := s.checkMerge(page); refusal != nil {
		return refusal
	}
	// The pages of two witnesses must not alternate, for the reason that interrupt gives.
	if page.Start != (protocol.ObjectID{}) && (s.merge.replica != page.Witness.Replica || s.merge.cursor.IsLess(page.Start)) {
		return protocol.NewError(protocol.CodeSuperseded, "the merge of replica %d was interrupted before object %s", page.Witness.Replica, page.Start)
	}
	s.merge.replica, s.merge.cursor = page.Witness.Replica, page.End
	own, merged := &s.versions.metadata, readPageMetadata(page)
	if own.isExtended {
		s.versions.compareGenerations(page.Histories)
		s.ledger.Requests.MergeOutcomes(page.Outcomes)
		s.ledger.Keys.MergeOutcomes(page.KeyOutcomes)
		s.versions.mergeTimeline(page)
		own.mergeUncommittedVersions(page)
		// A fork that either side knows of limits what the missing records of both prove.
		own.forks, own.uncomparedBelow = uniteSorted(own.forks, page.Forks), max(own.uncomparedBelow, page.UncomparedBelow)
		merged.logs, merged.forks, merged.uncomparedBelow = page.Logs, own.forks, own.uncomparedBelow
	}
	mergeObjects(&merged)
	for _, known := range page.Objects {
		for index := range known.Stripes {
			s.ledger.Stripes.MergeStripe(&known.Stripes[index])
			s.awaitRowHolders(known.Stripes[index].Rows)
		}
	}
	s.ledger.Stripes.MergeFormerHolders(page.FormerHolders)
	own.mergeExceptions(page, &merged)
	// The remaining metadata applies to every object, so it is valid only once all their exceptions have arrived.
	if isLastPage(page) {
		own.base = max(own.base, merged.base)
		own.withheldBelow, own.unprovenBelow = max(own.withheldBelow, merged.withheldBelow), max(own.unprovenBelow, merged.unprovenBelow)
		own.addHorizons(merged.horizons...)
		for _, log := range merged.logs {
			own.addLog(log)
		}
		s.releaseWitnesses(page.Witness)
		s.ledger.RecordOutcome()
	}
	return &protocol.Done{}
}

// mergeVersions adds the witness as a source of each object in the range of page that either ledger lists.
func (t *versionTable) mergeVersions(page *protocol.MergeSurvivor, merged *metadata, isAwaited bool) {
	versions, lastHorizon := listPageVersions(page), getLastHorizon(page)
	// A witness that is not awaited may have missed the replaced generation.
	firstProven := t.metadata.unprovenBelow
	if !isAwaited {
		firstProven = max(firstProven, getFirstVersion(t.metadata.replaced))
	}
	if protocol.Version(lastHorizon) < firstProven {
		merged.withholdObsoleteVersions(firstProven, versions)
	}
	for _, known := range page.Objects {
		if label := known.Record.Label; !page.KeepsVersions {
			merged.raiseTombstone(label.Object, 0, merged.getLegacyLimits(lastHorizon, label))
		}
	}
	ids := slices.AppendSeq(t.listRecordedIDs(page), maps.Keys(versions))
	for id := range t.quarantined {
		if isInPage(page, id) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareObjectIDs)
	for _, id := range slices.Compact(ids) {
		own, added := t.getSource(id), source{*merged, versions[id]}
		for index := range added.versions {
			added.versions[index].Record.Label = t.assignAlias(added.versions[index].Record.Label, own)
		}
		detectContradictions(own, added)
		t.addSource(id, added)
		if t.metadata.isExtended && !isLastPage(page) {
			t.listEndedVersions(id, own.versions)
		}
	}
}

// listEndedVersions lists those of previous that a page has removed as obsolete. The metadata that shows this arrives
// only with the last page, and until then a late Adopt could record a copy of them that a handoff has replaced.
func (t *versionTable) listEndedVersions(id protocol.ObjectID, previous []protocol.KnownVersion) {
	remaining := t.getSource(id).versions
	for _, known := range previous {
		if findVersion(remaining, known.Record.Label.Version) == nil {
			known.Verdict = protocol.VersionObsolete
			t.addSource(id, source{versions: []protocol.KnownVersion{known}})
		}
	}
}

func (t *versionTable) listRecordedIDs(page *protocol.MergeSurvivor) (ids []protocol.ObjectID) {
	for current := range t.ledger.Records.IterateContents(page.Start) {
		if !isInPage(page, current.Label.Object) {
			break
		}
		ids = append(ids, current.Label.Object)
	}
	return ids
}

// mergeExceptions keeps the higher tombstone of each object, and the copies that neither side has decided.
func (m *metadata) mergeExceptions(page *protocol.MergeSurvivor, merged *metadata) {
	for id, tombstone := range merged.tombstones {
		m.raiseTombstone(id, tombstone.MinVersion, tombstone.Limits)
	}
	maps.DeleteFunc(m.undecided, func(ref protocol.CopyRef, _ bool) bool {
		return isInPage(page, ref.Object) && merged.isDecided(ref.Object, ref.Transfer)
	})
	for ref := range merged.undecided {
		if !m.isDecided(ref.Object, ref.Transfer) {
			m.undecided[ref] = true
		}
	}
}

// mergeUncommittedVersions takes those in the range of page, for each generation of which the witness has the fresher log.
// The freshest log has every entry that any source replica knows to be committed, so only its conclusions count.
func (m *metadata) mergeUncommittedVersions(page *protocol.MergeSurvivor) {
	isReplaced := func(version protocol.Version) bool {
		return m.isPageFresher(page, protocol.Position(version).GetGeneration())
	}
	maps.DeleteFunc(m.uncommitted, func(ref protocol.CopyRef, _ bool) bool { return isInPage(page, ref.Object) && isReplaced(ref.Version) })
	for _, known := range page.Objects {
		for _, version := range known.DoubtedVersions {
			if isReplaced(version) {
				m.uncommitted[protocol.CopyRef{Object: known.Record.Label.Object, Version: version}] = true
			}
		}
	}
}

func (m *metadata) isPageFresher(page *protocol.MergeSurvivor, generation protocol.Generation) bool {
	return isFresher(findLog(page.Logs, generation), findLog(m.logs, generation))
}
