package recoverystate

import "custody/internal/protocol"

// A generation that a release without quarantined versions has started has log entries whose effects must not change.
// This file replays them. A leader proposes no command of a recovery in such a generation before upgradeState has applied.

// HasQuarantine reports whether the group lists the versions that it does not serve.
func (s *State) HasQuarantine() bool { return s != nil && s.versions.quarantined != nil }

// NeedsUpgrade reports whether the group has metadata, but no quarantine yet.
func (s *State) NeedsUpgrade() bool {
	return s != nil && s.phase != phaseWithoutMetadata && !s.HasQuarantine()
}

func (s *State) checkUpgrade() *protocol.Error {
	if s.NeedsUpgrade() {
		return protocol.NewError(protocol.CodeNoMajority, "an earlier release rebuilt group %d, and its leader has not yet converted the ledger", s.ledger.GetGroupConfig().Group)
	}
	return nil
}

// upgradeState creates the quarantine.
func (s *State) upgradeState() {
	if !s.NeedsUpgrade() {
		return
	}
	s.versions.quarantined = versionsByObject{}
	if s.phase == phaseFinished {
		s.versions.metadata.withheldBelow = getFirstVersion(s.ledger.getGeneration())
	}
	for current := range s.ledger.Records.IterateObjects(protocol.ObjectID{}) {
		s.versions.metadata.raiseTombstone(current.Label.Object, 0, s.versions.metadata.getLegacyLimits(s.ledger.GetApplied(), current.Label))
	}
}

// getLegacyLimits protects the versions that the adoption of a record's label may have displaced, which that release did not list.
func (m *metadata) getLegacyLimits(applied protocol.Position, recorded protocol.Label) (limits protocol.VersionLimits) {
	if protocol.Position(recorded.Version).GetGeneration() < applied.GetGeneration() && !m.isDecided(recorded.Object, protocol.TransferID(recorded.Version)) {
		limits.UnprovenBelow = recorded.Version
	}
	return limits
}

// replayLegacyCommand returns nil for a command whose effect does not depend on HasQuarantine.
func (s *State) replayLegacyCommand(command protocol.Message, now protocol.Timestamp) protocol.Message {
	switch command := command.(type) {
	case *protocol.Adopt:
		outcome := &protocol.Outcome{}
		for _, label := range command.Labels {
			outcome.Codes = append(outcome.Codes, s.replayAdoption(label, command, now))
		}
		return outcome
	case *protocol.MergeSurvivor:
		return s.mergePage(command, func(merged *metadata) { s.versions.replayMerge(command, merged) })
	case *protocol.FinishRecovery:
		s.replayFinish(command)
		return &protocol.Done{}
	default:
		return nil
	}
}

func (s *State) replayAdoption(label protocol.Label, command *protocol.Adopt, now protocol.Timestamp) protocol.Code {
	table := s.ledger.Records
	target := table.FindObject(label.Object)
	isAdoptable := s.IsRunning() && !s.versions.metadata.isDecided(label.Object, label.Transfer) && label.Version >= s.versions.metadata.tombstones[label.Object].MinVersion
	switch {
	case target == nil:
	case target.Label.Version == label.Version:
		isAdoptable = (isAdoptable || target.Label.Transfer == label.Transfer) && target.Damage == protocol.CodeUnrecovered && !command.LacksBytes
	default:
		isAdoptable = isAdoptable && label.Version > target.Label.Version && !s.IsAwaitingWitness()
	}
	if !isAdoptable || !isInherited(s.ledger, label.Transfer) {
		return protocol.CodeSuperseded
	}
	s.merge.abandonMerge()
	if target == nil {
		target = table.InsertObject(protocol.Record{Label: label})
	} else if target.Label.Version != label.Version {
		s.ledger.ReleaseCopy(target)
		table.SetDetails(target, nil, nil)
	}
	table.BeginEpoch(target, label, s.GetNextEpoch(target.Epoch, target.Label.Transfer), protocol.EpochRecord{Holder: command.Holder, CommittedAt: now})
	if command.LacksBytes {
		table.SetDamage(target, protocol.CodeUnrecovered)
	}
	return protocol.CodeOK
}

func (t *versionTable) replayMerge(page *protocol.MergeSurvivor, merged *metadata) {
	hasEnded := func(known metadata, label protocol.Label) bool {
		return source{metadata: known}.classifyVersion(label.Object, label.Version) == protocol.VersionObsolete
	}
	versions, isRemoved := listPageVersions(page), map[protocol.ObjectID]bool{}
	for _, id := range t.listRecordedIDs(page) {
		if current := t.ledger.Records.FindObject(id); findVersion(versions[id], current.Label.Version) == nil && hasEnded(*merged, current.Label) {
			t.replaceRecord(current, nil)
			isRemoved[id] = true
		}
	}
	for _, known := range page.Objects {
		label := known.Record.Label
		current := t.ledger.Records.FindObject(label.Object)
		isNewer := (current == nil || label.Version > current.Label.Version) && !hasEnded(t.metadata, label)
		if current != nil && current.Label.Version == label.Version {
			isNewer = current.Damage == protocol.CodeUnrecovered && label.Transfer >= current.Label.Transfer
		}
		if label.Version != 0 && (isRemoved[label.Object] || isNewer) {
			known.Record.Damage = protocol.CodeUnrecovered
			t.replaceRecord(current, &known.Record)
		}
	}
}

func (s *State) replayFinish(command *protocol.FinishRecovery) {
	switch {
	case !command.RetainsEvidence:
		*s = *New(*s.ledger)
	case s.IsRunning():
		s.phase, s.progress, s.merge = phaseFinished, progress{}, mergeProgress{}
		for current := range s.ledger.Records.IterateObjects(protocol.ObjectID{}) {
			if id := current.Label.Object; !isInherited(s.ledger, current.Label.Version) {
				s.versions.metadata.tombstones[id] = protocol.Tombstone{Object: id, MinVersion: getFirstVersion(s.ledger.getGeneration())}
			}
		}
	}
}
