package recoverystate

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// ApplyCommand executes a committed command of a recovery, which an entry with the given time carries.
func (s *State) ApplyCommand(command protocol.Message, now protocol.Timestamp) protocol.Message {
	if !s.HasQuarantine() {
		if reply := s.replayLegacyCommand(command, now); reply != nil {
			return reply
		}
	}
	switch command := command.(type) {
	case *protocol.Adopt:
		return s.adoptCopies(command, now)
	case *protocol.RecordProgress:
		return s.recordProgress(command)
	case *protocol.MergeSurvivor:
		return s.mergePage(command, func(merged *metadata) { s.versions.mergeVersions(command, merged, s.isAwaited(command.Witness)) })
	case *protocol.DiscardVersions:
		return s.versions.discardVersions(command)
	case *protocol.FinishRecovery:
		return s.finishRecovery()
	default:
		return protocol.NewError(protocol.CodeInvalid, "%s is not a command", protocol.GetMessageName(command))
	}
}

// CheckCommand refuses a command of a recovery that the leader must not propose in this state.
// ApplyCommand cannot make these checks, because stored entries may name no generation.
func (s *State) CheckCommand(command protocol.Command) *protocol.Error {
	group := s.ledger.GetGroupConfig().Group
	var refusal *protocol.Error
	switch command := command.(type) {
	case *protocol.MergeSurvivor:
		refusal = s.checkMerge(command)
	case *protocol.DiscardVersions:
		if !s.HasQuarantine() || s.progress.isClosed {
			refusal = protocol.NewError(protocol.CodeInvalid, "group %d is closed or keeps no versions, expected an open, rebuilt group", group)
		}
	case *protocol.Adopt:
		refusal = s.ledger.checkGeneration(command, command.Generation)
	case *protocol.RecordProgress:
		refusal = s.ledger.checkGeneration(command, command.Generation)
	case *protocol.FinishRecovery:
		refusal = s.ledger.checkGeneration(command, command.Generation)
		if refusal == nil && s.progress.isClosed { // The caller could read no header, so the adopted objects would stay nameless.
			refusal = protocol.NewError(protocol.CodeInvalid, "group %d is closed, expected RecordProgress to open it before FinishRecovery", group)
		}
	}
	return cmp.Or(refusal, s.checkUpgrade())
}

// checkGeneration refuses a command that was prepared for another generation.
// An earlier listing may lack copies that were made since, and name copies that were wiped since.
func (l *Ledger) checkGeneration(command protocol.Command, expected protocol.Generation) *protocol.Error {
	switch actual := l.getGeneration(); {
	case expected == 0:
		return protocol.NewError(protocol.CodeInvalid, "%s names generation 0, expected that of a recovery", protocol.GetMessageName(command))
	case expected != actual:
		return protocol.NewError(protocol.CodeSuperseded,
			"group %d is in generation %d, but the copies were listed for generation %d, so run the recovery again", l.GetGroupConfig().Group, actual, expected)
	default:
		return nil
	}
}

func (s *State) adoptCopies(command *protocol.Adopt, now protocol.Timestamp) protocol.Message {
	// A fork changes the state of other versions too, so it is assumed before any label is added.
	for index, origin := range command.Origins[:min(len(command.Origins), len(command.Labels))] {
		if s.RequiresForkAssumption(command.Holder, s.versions.resolveLabel(command.Labels[index]).GetRef(), origin) {
			s.AssumeFork()
		}
	}
	outcome, damage := &protocol.Outcome{}, protocol.CodeOK
	if command.LacksBytes {
		damage = protocol.CodeUnrecovered
	}
	for _, label := range command.Labels {
		outcome.Codes = append(outcome.Codes, s.adoptCopy(s.versions.resolveLabel(label), damage, protocol.EpochRecord{Holder: command.Holder, CommittedAt: now}))
	}
	return outcome
}

func (s *State) adoptCopy(label protocol.Label, damage protocol.Code, commit protocol.EpochRecord) protocol.Code {
	if label.Object.IsParity() {
		return s.adoptRow(label, damage, commit)
	}
	listed := s.versions.findListedVersion(label.Object, label.Version)
	isUnread := listed == nil || listed.Record.Damage == protocol.CodeUnrecovered
	switch {
	case listed != nil && s.versions.metadata.isExtended && listed.Record.Label.Digest != label.Digest:
		// No store has created this copy. A handoff would verify it against its own digest, and then wipe the true one.
		return protocol.CodeSuperseded
	case !isUnread && listed.Record.Label == label && listed.Verdict != protocol.VersionObsolete:
		return protocol.CodeAlreadyApplied
	case isInherited(s.ledger, label.Transfer):
		return s.addCopy(label, damage, commit)
	case isUnread && isInherited(s.ledger, label.Version) && protocol.Position(label.Transfer) < s.ledger.GetApplied():
		// An evacuation wrote this copy and has not committed, so nobody has verified it.
		code := s.addCopy(label, damage, commit)
		if code == protocol.CodeOK {
			s.versions.metadata.undecided[protocol.CopyRef{Object: label.Object, Transfer: label.Transfer}] = true
		}
		return code
	default:
		return protocol.CodeSuperseded
	}
}

// adoptRow accepts only a copy that the group has kept for that purpose. After the recovery, the holder of a listed version rescues it instead.
func (s *State) adoptRow(label protocol.Label, damage protocol.Code, commit protocol.EpochRecord) protocol.Code {
	if damage != protocol.CodeOK || !isInherited(s.ledger, label.Transfer) || !s.IsRunning() {
		return protocol.CodeSuperseded
	}
	return s.ledger.Stripes.AdoptRow(label, commit, s.MayAddStripes())
}

// recordProgress only adds to the progress, so that concurrent and repeated runs of a recovery converge.
func (s *State) recordProgress(command *protocol.RecordProgress) protocol.Message {
	if command.UpgradedRoute == s.ledger.GetGroupConfig().Position {
		s.upgradeState()
	}
	if p := &s.progress; s.phase == phaseRunning {
		p.askedPeers = uniteSorted(p.askedPeers, command.AskedPeers)
		p.awaitedPeers = slices.DeleteFunc(uniteSorted(p.awaitedPeers, command.AwaitedPeers), func(peer protocol.PeerID) bool {
			return command.IsComplete || !s.IsUnasked(peer)
		})
		s.releaseWitnesses(command.ReleasedWitnesses...)
		p.isClosed = p.isClosed && !command.OpensGroup
		p.isComplete = p.isComplete || command.IsComplete
		p.confirmsAbsence = p.confirmsAbsence || command.ConfirmsAbsence && !p.isClosed
		p.acceptedLossCount = max(p.acceptedLossCount, command.AcceptedLossCount)
	}
	if command.AcceptsDecoded && !s.MayAddStripes() {
		s.ledger.Stripes.AcceptUnrecovered()
	}
	return s.GetProgress()
}

func (t *versionTable) discardVersions(command *protocol.DiscardVersions) protocol.Message {
	codes := slices.Repeat([]protocol.Code{protocol.CodeNotFound}, len(command.Versions))
	for index, ref := range command.Versions {
		if known := findVersion(t.quarantined[ref.Object], ref.Version); known != nil {
			codes[index], known.Verdict = protocol.CodeOK, protocol.VersionObsolete
			t.ledger.RecordOutcome()
		}
	}
	return &protocol.Outcome{Codes: codes}
}

// finishRecovery makes the group answer "not found" again. Clients then act on the recorded versions, so no other inherited one may be served later.
func (s *State) finishRecovery() protocol.Message {
	if s.phase == phaseRunning {
		s.phase, s.progress, s.merge = phaseFinished, progress{}, mergeProgress{}
		s.versions.metadata.withheldBelow = getFirstVersion(s.ledger.getGeneration())
		clear(s.versions.metadata.uncommitted)
		s.versions.quarantined.updateVersions(func(known *protocol.KnownVersion) { known.Verdict = max(known.Verdict, protocol.VersionWithheld) })
	}
	return &protocol.Done{}
}
