package ledger

import "custody/internal/protocol"

// A generation that a release without kept versions started has log entries whose effects must not change.
// This file replays them: a leader of this release proposes no such entry before upgradeRecovery has applied.

// NeedsUpgrade reports whether the group was rebuilt, and does not keep versions yet.
func (l *Ledger) NeedsUpgrade() bool { return l.recovery.hasEvidence() && !l.KeepsVersions() }

// KeepsVersions reports whether every member must support kept versions.
func (l *Ledger) KeepsVersions() bool { return l.recovery.kept != nil }

func (l *Ledger) upgradeRecovery() {
	if !l.NeedsUpgrade() {
		return
	}
	l.recovery.kept = versionsByObject{}
	if l.recovery.retainsEvidence {
		l.recovery.withheldBelow = l.getFirstVersion()
	}
	l.ascendObjects(protocol.ObjectID{}, func(current *object) bool {
		l.recovery.raiseTombstone(current.Label.Object, 0, l.recovery.getLegacyLimits(l.applied, current.Label))
		return true
	})
}

// getLegacyLimits protects the versions that the adoption of a record's label may have displaced, which that release did not list.
func (e *evidence) getLegacyLimits(applied protocol.Position, recorded protocol.Label) (limits protocol.VerdictLimits) {
	if protocol.Position(recorded.Version).GetGeneration() < applied.GetGeneration() && !e.isDecided(recorded.Object, protocol.TransferID(recorded.Version)) {
		limits.UnprovenBelow = recorded.Version
	}
	return limits
}

// replayLegacyEntry returns nil for an entry whose effect does not depend on KeepsVersions.
func (l *Ledger) replayLegacyEntry(entry *protocol.LogEntry) protocol.Message {
	switch command := entry.Command.Message.(type) {
	case *protocol.Adopt:
		outcome := &protocol.Outcome{}
		for _, label := range command.Labels {
			outcome.Codes = append(outcome.Codes, l.replayAdoption(label, command, entry.Time))
		}
		return outcome
	case *protocol.MergeSurvivor:
		return l.mergeSurvivor(command, l.replayMerge)
	case *protocol.FinishRecovery:
		l.replayFinish(command)
		return &protocol.Done{}
	default:
		return nil
	}
}

func (l *Ledger) replayAdoption(label protocol.Label, command *protocol.Adopt, now protocol.Timestamp) protocol.Code {
	state, target := &l.recovery, l.findObject(label.Object)
	isAdoptable := state.isActive && !state.isDecided(label.Object, label.Transfer) && label.Version >= state.tombstones[label.Object].MinVersion
	switch {
	case target == nil:
	case target.Label.Version == label.Version:
		isAdoptable = (isAdoptable || target.Label.Transfer == label.Transfer) && target.Damage == protocol.CodeUnrecovered && !command.LacksBytes
	default:
		isAdoptable = isAdoptable && label.Version > target.Label.Version && !l.IsAwaitingWitness()
	}
	if !isAdoptable || !l.isInherited(protocol.Position(label.Transfer)) {
		return protocol.CodeSuperseded
	}
	if state.mergingReplica = 0; target == nil {
		target = l.insertObject(protocol.Record{Label: label})
	} else if target.Label.Version != label.Version {
		l.releaseCopy(target)
		l.removeDetails(target)
	}
	if l.beginEpoch(target, label, command.Holder, now); command.LacksBytes {
		l.setDamage(target, protocol.CodeUnrecovered)
	}
	return protocol.CodeOK
}

func (l *Ledger) replayMerge(page *protocol.MergeSurvivor, merged *evidence) {
	isGone := func(known evidence, label protocol.Label) bool {
		return source{evidence: known}.judgeVersion(label.Object, label.Version) == protocol.VerdictObsolete
	}
	versions, isRemoved := listPageVersions(page), map[protocol.ObjectID]bool{}
	for _, id := range l.listRecordedIDs(page) {
		if current := l.findObject(id); findVersion(versions[id], current.Label.Version) == nil && isGone(*merged, current.Label) {
			l.replaceRecord(current, nil)
			isRemoved[id] = true
		}
	}
	for _, known := range page.Objects {
		label := known.Record.Label
		current := l.findObject(label.Object)
		isNewer := (current == nil || label.Version > current.Label.Version) && !isGone(l.recovery.evidence, label)
		if current != nil && current.Label.Version == label.Version {
			isNewer = current.Damage == protocol.CodeUnrecovered && label.Transfer >= current.Label.Transfer
		}
		if known.Record.Damage = protocol.CodeUnrecovered; label.Version != 0 && (isRemoved[label.Object] || isNewer) {
			l.replaceRecord(current, &known.Record)
		}
	}
}

func (l *Ledger) replayFinish(command *protocol.FinishRecovery) {
	switch {
	case !command.RetainsEvidence:
		l.recovery = recoveryState{}
	case l.recovery.isActive:
		l.recovery = recoveryState{retainsEvidence: true, evidence: l.recovery.evidence}
		for record := range l.IterateRecords() {
			if !l.isInherited(protocol.Position(record.Label.Version)) {
				l.recovery.tombstones[record.Label.Object] = protocol.Tombstone{Object: record.Label.Object, MinVersion: l.getFirstVersion()}
			}
		}
	}
}
