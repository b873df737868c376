package ledger

import (
	"slices"

	"custody/internal/protocol"
)

// recoveryState is the part of a ledger that only a rebuilt group has.
type recoveryState struct {
	// isActive holds from the start of a generation until every peer's copies have been offered to it.
	isActive bool
	// isClosed makes the group refuse all reads and writes, because a peer that was not asked may
	// have a newer version, or may serve another generation. Adopted copies rotate meanwhile.
	isClosed   bool
	askedPeers []protocol.PeerID // Sorted.
	isComplete bool              // Every peer has been asked.
	// lacksSurvivor and formerWitnesses are as in protocol.RecoveryProgress.
	lacksSurvivor   bool
	formerWitnesses []protocol.PeerID
	retainsEvidence bool // The recovery has finished, and evidence is still valid.
	evidence
	mergeState
}

// evidence is what a generation knows about the copies of earlier ones.
type evidence struct {
	// The surviving replicas knew the outcome of every transfer below base, and in the generation of each horizon
	// up to that horizon. The exceptions are the copies in undecided, whose keys have no version.
	base       protocol.Position
	horizons   []protocol.Position
	undecided  map[protocol.CopyRef]bool
	tombstones map[protocol.ObjectID]protocol.Version // The lowest adoptable version of each object deleted since.
}

func newEvidence(base protocol.Position) evidence {
	return evidence{base: base, undecided: map[protocol.CopyRef]bool{}, tombstones: map[protocol.ObjectID]protocol.Version{}}
}

// isDecided reports whether a surviving replica knew the outcome of the transfer that created a copy.
func (s *evidence) isDecided(ref protocol.CopyRef) bool {
	position := protocol.Position(ref.Transfer)
	return position < s.base || !s.undecided[protocol.CopyRef{Object: ref.Object, Transfer: ref.Transfer}] &&
		slices.ContainsFunc(s.horizons, func(horizon protocol.Position) bool {
			return position.GetGeneration() == horizon.GetGeneration() && position <= horizon
		})
}

func (l *Ledger) addTombstone(id protocol.ObjectID) {
	if l.recovery.isActive {
		l.recovery.tombstones[id] = protocol.Version(l.getFirstUndecided())
	}
}

// recordSupersession keeps a tombstone for a recovered version that is deleted or overwritten after the recovery.
// Each recovered object gets at most one.
func (l *Ledger) recordSupersession(target *object) {
	if l.recovery.retainsEvidence && l.isInherited(protocol.Position(target.Label.Version)) {
		l.recovery.tombstones[target.Label.Object] = l.getFirstVersion()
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

// BeginGeneration turns the state of a surviving replica, or an empty ledger at position 0 with the lost members,
// into the first state of the generation of route. The survivor may lack
// committed entries, so each record is refused until Adopt confirms it.
// deletes are those in the survivor's log that it does not know to be committed.
func (l *Ledger) BeginGeneration(route protocol.Route, deletes []*protocol.Delete) {
	if !l.recovery.isActive && !l.recovery.retainsEvidence {
		l.recovery.evidence = newEvidence(l.getFirstUndecided())
	}
	l.recovery.isActive, l.recovery.retainsEvidence = true, false
	if l.applied == 0 {
		l.recovery.lacksSurvivor = true
		for _, member := range l.route.Members {
			l.recovery.formerWitnesses = append(l.recovery.formerWitnesses, member.Peer)
		}
	}
	for _, command := range deletes {
		l.applyUnconfirmedDelete(command)
	}
	l.recovery.horizons = append(l.recovery.horizons, l.applied)
	for len(l.transfers) > 0 {
		pending := l.transfers[0]
		for index, id := range pending.Objects {
			if pending.Codes[index] == protocol.CodeOK {
				l.recovery.undecided[protocol.CopyRef{Object: id, Transfer: pending.ID}] = true
			}
		}
		l.closeTransfer(pending)
	}
	if route.Position.GetGeneration() > l.applied.GetGeneration()+1 {
		// A generation in between may have adopted a copy that this state knows as obsolete, and wiped the others.
		l.recovery.evidence, l.recovery.mergeState = newEvidence(0), mergeState{}
		l.recovery.lacksSurvivor = true
	}
	l.recovery.isClosed, l.recovery.askedPeers = true, nil
	l.recovery.isComplete = false
	l.ascendObjects(protocol.ObjectID{}, func(inherited *object) bool {
		l.setDamage(inherited, protocol.CodeUnrecovered)
		return true
	})
	l.applied, l.route = route.Position, route
	l.outcomes, l.keys = outcomeWindow{horizon: route.Position}, outcomeWindow{horizon: route.Position}
}

// GetProvenCommit returns the highest Raft index that the unapplied deletes in this replica's log prove to be committed.
// A leader appends a delete only after it has applied the position in the delete's token.
func (l *Ledger) GetProvenCommit(deletes []*protocol.Delete) (index uint64) {
	for _, command := range deletes {
		if since := command.Token.Since; since.GetGeneration() == l.applied.GetGeneration() {
			index = max(index, since.GetIndex())
		}
	}
	return index
}

// applyUnconfirmedDelete deletes the recorded version, and no later one. If the lost majority committed
// the command, that version is gone. If not, its outcome is unknown to the client, so it may apply late.
func (l *Ledger) applyUnconfirmedDelete(command *protocol.Delete) {
	target := l.findObject(command.Object)
	if target == nil || l.outcomes.findReply(command.Token) != nil || l.checkPrecondition(command.Object, target, command.Precondition) != protocol.CodeOK {
		return
	}
	l.recovery.tombstones[command.Object] = target.Label.Version + 1
	l.releaseCopy(target)
	l.removeObject(target)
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
		return l.recovery.checkAwaited(command.Witness)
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
		return nil
	}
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

// isUnrecovered reports whether the ledger cannot vouch for an object. current is nil if it has no record.
func (l *Ledger) isUnrecovered(id protocol.ObjectID, current *object) bool {
	if l.recovery.isClosed {
		return true
	}
	if current != nil {
		return current.Damage == protocol.CodeUnrecovered
	}
	// An object that was deleted in an earlier generation may have been stored again in its lost entries.
	return l.recovery.isActive && protocol.Position(l.recovery.tombstones[id]).GetGeneration() < l.applied.GetGeneration()
}

// isAdoptable reports whether a copy that is not the vouched current one could still be adopted.
// Once false for a copy, it stays false.
func (l *Ledger) isAdoptable(ref protocol.CopyRef, current *object) bool {
	switch {
	case !l.isInherited(protocol.Position(ref.Transfer)):
		return false
	case current != nil && current.Label.Transfer == ref.Transfer:
		return current.Damage == protocol.CodeUnrecovered
	case !l.recovery.isActive || l.recovery.isDecided(ref) || ref.Version < l.recovery.tombstones[ref.Object]:
		return false
	case current == nil:
		return true
	default:
		return ref.Version > current.Label.Version ||
			ref.Version == current.Label.Version && current.Damage == protocol.CodeUnrecovered
	}
}

func (l *Ledger) adoptCopies(now protocol.Timestamp, command *protocol.Adopt) protocol.Message {
	codes := slices.Repeat([]protocol.Code{protocol.CodeSuperseded}, len(command.Labels))
	for index, label := range command.Labels {
		target := l.findObject(label.Object)
		if !l.isAdoptable(label.GetRef(), target) || command.LacksBytes && target != nil && target.Label.Version == label.Version {
			continue
		}
		if l.recovery.isAwaitingWitness() && target != nil && target.Label.Version != label.Version {
			continue
		}
		codes[index], l.recovery.mergingReplica = protocol.CodeOK, 0
		if target == nil {
			target = l.insertObject(protocol.Record{Label: label})
		} else if target.Label.Version != label.Version {
			l.releaseCopy(target)
			l.removeDetails(target)
		}
		l.beginEpoch(target, label, command.Holder, now)
		if command.LacksBytes {
			l.setDamage(target, protocol.CodeUnrecovered)
		}
	}
	return &protocol.Outcome{Codes: codes}
}

func (l *Ledger) recordProgress(command *protocol.RecordProgress) protocol.Message {
	state := &l.recovery
	if state.isActive {
		state.askedPeers = slices.Compact(slices.Sorted(slices.Values(slices.Concat(state.askedPeers, command.AskedPeers))))
		state.releaseWitnesses(command.ReleasedWitnesses...)
		state.isClosed = state.isClosed && !command.OpensGroup
		state.isComplete = state.isComplete || command.IsComplete
	}
	return &protocol.RecoveryProgress{
		AskedPeers: state.askedPeers, IsOpen: !state.isClosed, IsFinished: !state.isActive,
		LacksSurvivor: state.lacksSurvivor, FormerWitnesses: state.formerWitnesses,
		AwaitedWitnesses: state.awaitedWitnesses, UnrecoveredCount: l.unrecoveredCount,
	}
}

func (l *Ledger) finishRecovery(command *protocol.FinishRecovery) protocol.Message {
	switch {
	case !command.RetainsEvidence:
		l.recovery = recoveryState{}
	case l.recovery.isActive:
		l.recovery = recoveryState{retainsEvidence: true, evidence: l.recovery.evidence}
		for record := range l.IterateRecords() {
			if !l.isInherited(protocol.Position(record.Label.Version)) {
				l.recovery.tombstones[record.Label.Object] = l.getFirstVersion()
			}
		}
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
