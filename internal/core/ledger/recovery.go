package ledger

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// recoveryState is the part of a ledger that only a rebuilt group has.
type recoveryState struct {
	// isActive holds from the start of a generation until every peer's copies have been offered to it.
	isActive        bool
	retainsEvidence bool // The recovery has finished, and evidence is still valid.
	evidence
	// kept has the versions that decideVersions lists beside each record. It is nil unless the group keeps versions.
	kept versionsByObject
	progressState
	mergeState
}

// progressState is the sum of the RecordProgress commands of a running recovery.
type progressState struct {
	// isClosed makes the group refuse all reads and writes, because a peer that was not asked may
	// have a newer version, or may serve another generation. Adopted copies rotate meanwhile.
	isClosed          bool
	askedPeers        []protocol.PeerID // Sorted.
	awaitedPeers      []protocol.PeerID // Sorted.
	isComplete        bool              // Every peer has been asked.
	confirmsAbsence   bool
	acceptedLossCount int
}

func (s *recoveryState) hasEvidence() bool { return s.isActive || s.retainsEvidence }

// mayLackRecords reports whether the absence of a record proves nothing.
func (s *recoveryState) mayLackRecords() bool { return s.isActive && !s.confirmsAbsence }

// addTombstone requires a version of this generation, which makes every kept version of the object obsolete.
func (l *Ledger) addTombstone(id protocol.ObjectID, minVersion protocol.Version) {
	l.recovery.raiseTombstone(id, minVersion, protocol.VerdictLimits{})
	delete(l.recovery.kept, id)
}

// withholdVersions keeps the versions of an object below minVersion, listed or not, from being served.
func (l *Ledger) withholdVersions(id protocol.ObjectID, minVersion protocol.Version) {
	l.recovery.raiseTombstone(id, 0, protocol.VerdictLimits{WithheldBelow: minVersion})
	l.addSource(id, source{})
}

// recordSupersession ends the inherited versions of an object whose record is deleted or overwritten.
// A create ends none. Nor does its replacement if the group confirms absences, because the client may have taken the name for unused.
func (l *Ledger) recordSupersession(target *object) {
	if (l.KeepsVersions() || l.recovery.retainsEvidence) && (l.isInherited(protocol.Position(target.Label.Version)) || l.recovery.mayLackRecords()) {
		l.addTombstone(target.Label.Object, l.getFirstVersion())
	}
}

// getFirstVersion returns a version above those of earlier generations, and below those of this one.
func (l *Ledger) getFirstVersion() protocol.Version {
	return protocol.Version(protocol.NewPosition(l.applied.GetGeneration(), 0))
}

// isInherited reports whether a position belongs to an earlier generation.
func (l *Ledger) isInherited(position protocol.Position) bool {
	return position.GetGeneration() < l.applied.GetGeneration()
}

// getFirstUndecided returns the position below which every transfer has committed or aborted.
func (l *Ledger) getFirstUndecided() protocol.Position {
	if len(l.transfers) > 0 {
		return protocol.Position(l.transfers[0].ID)
	}
	return l.applied + 1
}

// BeginGeneration turns the state of a surviving replica, or an empty ledger at position 0, into the first state of the generation
// of route, which succeeds replaced. The survivor may lack committed entries, so each record is refused until Adopt confirms it.
func (l *Ledger) BeginGeneration(route protocol.Route, replaced protocol.Generation, log UnconfirmedLog) {
	state, projected := &l.recovery, l.projectLog(log)
	l.cancelRefusedItems()
	// A version beyond lastStore can only be from another history, about which this ledger knows nothing.
	if !state.hasEvidence() {
		state.evidence = newEvidence(min(l.getFirstUndecided(), l.lastStore+1))
	}
	state.isActive = true
	l.upgradeRecovery()
	state.retainsEvidence = false
	state.addHorizons(l.lastStore)
	if state.isExtended, state.replaced = true, replaced; l.applied != 0 {
		state.addLog(protocol.LogSummary{Applied: l.applied, LastTerm: log.LastTerm, LastIndex: projected.applied.GetIndex()})
	}
	if len(l.logHistory.foreignTransfers) > 0 {
		state.assumeForkIn(l.applied.GetGeneration())
	}
	inFlight := slices.Clone(l.transfers)
	l.abandonTransfers()
	for _, command := range log.listDeletes() {
		l.applyUnconfirmedDelete(command)
	}
	l.applyProjection(projected)
	l.addUndecidedWrites(projected.Ledger, inFlight)
	if l.applied != 0 && replaced > l.applied.GetGeneration() {
		state.weakenEvidence(protocol.Version(protocol.NewPosition(replaced, 0)), state.kept)
		state.mergeState = mergeState{}
	}
	state.progressState = progressState{isClosed: true}
	l.ascendObjects(protocol.ObjectID{}, func(inherited *object) bool {
		l.setDamage(inherited, protocol.CodeUnrecovered)
		return true
	})
	state.kept.updateVersions(func(known *protocol.KnownVersion) { known.Record.Damage = protocol.CodeUnrecovered })
	l.applied, l.route, l.lastOutcome, l.lastStore = route.Position, route, 0, route.Position
	l.outcomes.horizon, l.keys.horizon = route.Position, route.Position
	lastCommand := l.GetLastCommand()
	l.ResetLogHistory()
	l.inheritSpans(projected.logHistory.spanEnds, func(protocol.Generation) bool { return true })
	l.addSpanEnds(lastCommand)
}

// weakenEvidence makes a survivor that has missed the generation of firstVersion withhold what it knows as obsolete,
// because that generation may have served it.
func (e *evidence) weakenEvidence(firstVersion protocol.Version, listed versionsByObject) {
	e.unprovenBelow = max(e.unprovenBelow, firstVersion)
	for id, known := range e.tombstones {
		known.MinVersion, known.Limits.WithheldBelow = 0, max(known.Limits.WithheldBelow, known.MinVersion)
		e.tombstones[id] = known
	}
	listed.updateVersions(func(known *protocol.KnownVersion) { known.Verdict = min(known.Verdict, protocol.VerdictWithheld) })
}

// abandonTransfers closes the pending transfers, and lists those that the lost majority may have committed as undecided.
func (l *Ledger) abandonTransfers() {
	for len(l.transfers) > 0 {
		pending := l.transfers[0]
		for index, id := range pending.Objects {
			current := l.findObject(id)
			if pending.Codes[index] == protocol.CodeOK && (current == nil || current.Label.Version < protocol.Version(pending.ID)) {
				l.recovery.undecided[protocol.CopyRef{Object: id, Transfer: pending.ID}] = true
			}
		}
		l.closeTransfer(pending)
	}
}

type versionsByObject map[protocol.ObjectID][]protocol.KnownVersion

func (v versionsByObject) updateVersions(update func(*protocol.KnownVersion)) {
	for _, versions := range v {
		for index := range versions {
			update(&versions[index])
		}
	}
}

// CheckGeneration refuses a recovery command that was not prepared for this generation, or that would finish a closed one.
// An earlier listing may lack copies that were made since, and name copies that were wiped since.
// It also refuses a delete whose token is ahead of this ledger, on which GetProvenCommit relies.
// Only the leader calls it, because stored entries may name no generation.
func (l *Ledger) CheckGeneration(command protocol.Command) *protocol.Error {
	var expected protocol.Generation
	isFinish := false
	switch command := command.(type) {
	case *protocol.Delete:
		return l.checkToken(command.Token)
	case *protocol.MergeSurvivor:
		return cmp.Or(l.recovery.checkMerge(command), l.checkUpgrade(), l.checkMergeFormat(command))
	case *protocol.DiscardVersions:
		if !l.KeepsVersions() || l.recovery.isClosed {
			return newInvalidError("group %d is closed or keeps no versions, expected an open, rebuilt group", l.route.Group)
		}
		return nil
	case *protocol.Adopt:
		expected = command.Generation
	case *protocol.RecordProgress:
		expected = command.Generation
	case *protocol.FinishRecovery:
		expected, isFinish = command.Generation, true
	default:
		return nil
	}
	switch actual := l.applied.GetGeneration(); {
	case expected == 0:
		return newInvalidError("%s names generation 0, expected that of a recovery", protocol.GetMessageName(command))
	case expected != actual:
		return protocol.NewError(protocol.CodeSuperseded,
			"group %d is in generation %d, but the copies were listed for generation %d, so run the recovery again", l.route.Group, actual, expected)
	case isFinish && l.recovery.isClosed:
		// The caller could read no header, so the adopted objects would stay nameless.
		return newInvalidError("group %d is closed, expected RecordProgress to open it before FinishRecovery", l.route.Group)
	default:
		return l.checkUpgrade()
	}
}

func (l *Ledger) checkUpgrade() *protocol.Error {
	if l.NeedsUpgrade() {
		return protocol.NewError(protocol.CodeNoMajority, "an earlier release rebuilt group %d, and its leader has not yet converted the ledger", l.route.Group)
	}
	return nil
}

func (l *Ledger) checkToken(token protocol.WriteToken) *protocol.Error {
	switch {
	case token.Since.GetGeneration() > l.applied.GetGeneration():
		return newInvalidError("the token is from generation %d, expected at most %d", token.Since.GetGeneration(), l.applied.GetGeneration())
	case token.Since > l.applied:
		return protocol.NewError(protocol.CodeNoMajority, "the leader of group %d has applied position %d, expected at least %d", l.route.Group, l.applied, token.Since)
	default:
		return nil
	}
}

// IsRecovering reports whether some peer may hold a copy that the group has not been offered.
func (l *Ledger) IsRecovering() bool { return l.recovery.isActive }

// HasExtendedEvidence reports whether every member must support protocol.LedgerSnapshot.HasExtendedEvidence.
func (l *Ledger) HasExtendedEvidence() bool { return l.recovery.isExtended }

// isUnrecovered reports whether the ledger cannot vouch for an object. current is nil if it has no record.
func (l *Ledger) isUnrecovered(id protocol.ObjectID, current *object) bool {
	if l.recovery.isClosed {
		return true
	}
	if current != nil {
		return current.Damage == protocol.CodeUnrecovered
	}
	// An object that was deleted in an earlier generation may have been stored again in its lost entries.
	return l.recovery.mayLackRecords() && protocol.Position(l.recovery.tombstones[id].MinVersion).GetGeneration() < l.applied.GetGeneration()
}

func unitePeers(left, right []protocol.PeerID) []protocol.PeerID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

func (l *Ledger) recordProgress(command *protocol.RecordProgress) protocol.Message {
	if command.UpgradedRoute == l.route.Position {
		l.upgradeRecovery()
	}
	if state := &l.recovery; state.isActive {
		state.askedPeers = unitePeers(state.askedPeers, command.AskedPeers)
		state.awaitedPeers = slices.DeleteFunc(unitePeers(state.awaitedPeers, command.AwaitedPeers), func(peer protocol.PeerID) bool {
			_, isAsked := slices.BinarySearch(state.askedPeers, peer)
			return isAsked || command.IsComplete
		})
		state.releaseWitnesses(command.ReleasedWitnesses...)
		state.isClosed = state.isClosed && !command.OpensGroup
		state.isComplete = state.isComplete || command.IsComplete
		state.confirmsAbsence = state.confirmsAbsence || command.ConfirmsAbsence && !state.isClosed
		state.acceptedLossCount = max(state.acceptedLossCount, command.AcceptedLossCount)
	}
	return l.GetProgress()
}

// GetProgress returns the progress of the running recovery. The caller must not modify its slices.
func (l *Ledger) GetProgress() *protocol.RecoveryProgress {
	state := &l.recovery
	return &protocol.RecoveryProgress{
		AskedPeers: state.askedPeers, AwaitedPeers: state.awaitedPeers, AwaitedWitnesses: state.awaitedWitnesses,
		IsOpen: !state.isClosed, IsFinished: !state.isActive, ConfirmsAbsence: !state.mayLackRecords(),
		IsComplete: state.isComplete, UnrecoveredCount: l.unrecoveredCount, AcceptedLossCount: state.acceptedLossCount,
	}
}

func (l *Ledger) finishRecovery() protocol.Message {
	if state := &l.recovery; state.isActive {
		*state = recoveryState{retainsEvidence: true, evidence: state.evidence, kept: state.kept}
		state.withheldBelow = l.getFirstVersion()
		clear(state.doubts)
		state.kept.updateVersions(func(known *protocol.KnownVersion) { known.Verdict = max(known.Verdict, protocol.VerdictWithheld) })
	}
	return &protocol.Done{}
}

func (l *Ledger) describeObject(command *protocol.Describe) protocol.Message {
	if target := l.findObject(command.Object); target != nil && target.Label.Version == command.Version {
		if name, _ := l.getDetails(target); len(name) == 0 {
			l.setDetails(target, command.Name, command.Attributes)
		}
	}
	return &protocol.Done{}
}
