package operation

import (
	"cmp"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// Deletion deletes one object at most once, however often it is started, and by whichever Client.
//
// The group also records a request that fails, so that no delayed copy of it applies. A later run therefore needs
// another request ID. With a Key the IDs form a sequence, which every process follows past the recorded failures.
type Deletion struct {
	Object       protocol.ObjectID
	Name         protocol.SealedName   // If set, a record with another name counts as absent.
	Precondition protocol.Precondition // May change between runs.
	Key          protocol.RequestID    // Zero, or the next request ID of a sequence that other processes may use too.
	// IgnoresAbsence makes the deletion of an absent object count as applied.
	IgnoresAbsence bool

	command     *protocol.Delete   // Nil until it is sent, and again once it has failed.
	firstKey    protocol.RequestID // The initial Key, once that has changed.
	readVersion protocol.Version   // The one that was current before command was created, or zero.
	keyIndex    int                // The index of Key in its sequence.
	isApplied   bool
}

// IsSent reports whether the command may have reached the group.
func (d *Deletion) IsSent() bool { return d.command != nil }

// GetResult returns the result of a run that cause has ended.
func (d *Deletion) GetResult(cause error) error {
	switch {
	case d.isApplied:
		return nil
	case d.IsSent():
		return NewUnknownOutcomeError(cause)
	default:
		return cause
	}
}

func (d *Deletion) isKeyed() bool { return d.Key != protocol.RequestID{} }

// discardCommand follows the recorded failure of the command. The ledger of an awaited witness
// may yet replace a refusal with CodeUnrecovered, so the sequence passes one only once an open group has repeated it.
func (d *Deletion) discardCommand(failure *protocol.Outcome) {
	d.command = nil
	if d.isKeyed() && (failure.Codes[0] != protocol.CodeUnrecovered || failure.IsRepeated) {
		d.firstKey, d.Key = cmp.Or(d.firstKey, d.Key), d.Key.DeriveNext()
		d.keyIndex++
	}
}

// deletionRun is one call of StartDeletion.
type deletionRun struct {
	*Deletion
	client   *Client
	group    protocol.GroupID
	deadline reactor.Instant
	// withdrawalAt is the time until which a command that the group postpones is repeated.
	withdrawalAt reactor.Instant
	done         func(error) // Nil once the run has ended.
	// ownsCommand is set if this run has created the command. The failure of any other is no answer to this run.
	ownsCommand bool
}

// StartDeletion passes the result to done within timeout, or when cancel is called. Unless an error has CodeOutcomeUnknown,
// the object was not deleted and will not be. After done, d may be started again, which deletes the object unless d was applied.
func (c *Client) StartDeletion(d *Deletion, timeout time.Duration, done func(error)) (cancel func()) {
	r := &deletionRun{Deletion: d, client: c, group: c.getGroup(d.Object), deadline: c.reactor.GetNow() + timeout, done: done}
	r.withdrawalAt = r.deadline
	if c.usesParity() {
		r.withdrawalAt -= min(timeout/resolutionRatio, maxResolutionTimeout)
	}
	switch {
	case d.isApplied:
		r.endRun(nil)
	case d.command != nil:
		r.sendCommand()
	default:
		r.readRecord()
	}
	return func() {
		if r.done != nil {
			r.endRun(newNoMajorityError(r.group))
		}
	}
}

// readRecord refreshes the group's applied position, and turns the lack of a majority or
// of a valid certificate into a refusal instead of an unknown outcome.
func (r *deletionRun) readRecord() {
	r.callGroup(&protocol.GetRecord{Object: r.Object}, func(reply protocol.Message, err error) {
		if record, isRecord := reply.(*protocol.Record); isRecord && len(r.Name) > 0 && len(record.Name) > 0 && string(record.Name) != string(r.Name) {
			r.isApplied = r.IgnoresAbsence
			r.endRun(newWriteError(protocol.CodeNotFound, r.Precondition))
			return
		}
		r.readVersion = getRecordVersion(reply, err)
		// With a key, the group may have recorded that another process deleted the object.
		needsOutcome := r.isKeyed() || r.Precondition.Condition != protocol.ConditionNone
		if code := protocol.GetCode(err); err == nil || code == protocol.CodeUnrecovered || code == protocol.CodeNotFound && needsOutcome {
			r.createCommand()
		} else {
			r.isApplied = code == protocol.CodeNotFound && r.IgnoresAbsence
			r.endRun(err)
		}
	})
}

// createCommand checks the role first, because a denial is final only while nothing has been sent.
func (r *deletionRun) createCommand() {
	if r.keyIndex >= protocol.MaxDeleteSequenceLength {
		r.endRun(protocol.NewError(protocol.CodeInvalid, "%d deletes with this token have failed, which is its limit: use a new token", r.keyIndex))
		return
	}
	token := protocol.WriteToken{Request: cmp.Or(r.Key, r.client.drawRequestID()), Since: r.client.router.GetApplied(r.group)}
	command := &protocol.Delete{Token: token, Object: r.Object, Precondition: r.Precondition, FirstRequest: cmp.Or(r.firstKey, r.Key)}
	if denial := protocol.Authorize(r.client.self, command); denial != nil {
		r.endRun(denial)
		return
	}
	r.command, r.ownsCommand = command, true
	r.sendCommand()
}

// sendCommand takes only an Outcome as final. The router may send the command to several witnesses,
// so any error, even CodeDenied, may answer a repetition of a command that has committed.
func (r *deletionRun) sendCommand() {
	deadline := r.withdrawalAt
	if deadline <= r.client.reactor.GetNow() {
		deadline = r.deadline
	}
	r.requestOutcome(r.command, deadline, func(outcome *protocol.Outcome, err error) {
		switch code, hasTime := protocol.GetCode(err), deadline < r.deadline; {
		case err == nil:
			r.handleOutcome(outcome)
		case code == protocol.CodeOutcomeUnknown && r.readVersion != 0:
			r.renewCommand(err)
		case code == protocol.CodeOverloaded && hasTime:
			r.withdrawCommand(err)
		case code == protocol.CodeNoMajority && hasTime:
			r.withdrawalAt = 0
			r.sendCommand()
		default:
			r.endRun(err)
		}
	})
}

// withdrawCommand ends the run with refusal. The group records no outcome for a delete that waits for parity, so a delayed
// copy of the command could still apply. The same token with a precondition that never holds makes the group record a failure.
func (r *deletionRun) withdrawCommand(refusal error) {
	withdrawal := *r.command
	withdrawal.Precondition = impossiblePrecondition
	r.requestOutcome(&withdrawal, r.deadline, func(outcome *protocol.Outcome, err error) {
		if err == nil {
			r.recordOutcome(outcome)
		}
		r.endRun(refusal)
	})
}

func (r *deletionRun) requestOutcome(command *protocol.Delete, deadline reactor.Instant, proceed func(*protocol.Outcome, error)) {
	r.callGroupUntil(command, deadline, func(reply protocol.Message, err error) {
		outcome, err := protocol.CastReply[*protocol.Outcome](reply, err)
		if err == nil {
			err = checkCodeCount(outcome.Codes, 1)
		}
		proceed(outcome, err)
	})
}

// renewCommand advances the token of a command whose outcome the group may have discarded, or ends the run with refusal.
// No version becomes current twice within a generation, so the command has not been applied while readVersion is current.
func (r *deletionRun) renewCommand(refusal error) {
	renewed, previous := *r.command, r.command.Token.Since
	renewed.Token.Since = r.client.router.GetApplied(r.group)
	r.callGroup(&protocol.GetRecord{Object: r.Object}, func(reply protocol.Message, err error) {
		isSameGeneration := r.client.router.GetApplied(r.group).GetGeneration() == previous.GetGeneration()
		if !isSameGeneration || renewed.Token.Since == previous || getRecordVersion(reply, err) != r.readVersion {
			r.endRun(refusal)
			return
		}
		r.command = &renewed
		r.sendCommand()
	})
}

// getRecordVersion returns the version in the reply to GetRecord, or zero.
func getRecordVersion(reply protocol.Message, err error) protocol.Version {
	if record, err := protocol.CastReply[*protocol.Record](reply, err); err == nil {
		return record.Label.Version
	}
	return 0
}

func (r *deletionRun) recordOutcome(outcome *protocol.Outcome) {
	code := outcome.Codes[0]
	r.isApplied = code == protocol.CodeOK || code == protocol.CodeNotFound && r.IgnoresAbsence
	if !r.isApplied {
		r.discardCommand(outcome)
	}
}

func (r *deletionRun) handleOutcome(outcome *protocol.Outcome) {
	r.recordOutcome(outcome)
	switch {
	case r.isApplied:
		r.endRun(nil)
	case !r.ownsCommand || r.isKeyed() && outcome.IsRepeated:
		r.readRecord()
	default:
		r.endRun(newWriteError(outcome.Codes[0], r.Precondition))
	}
}

func (r *deletionRun) callGroup(body protocol.Message, proceed func(protocol.Message, error)) {
	r.callGroupUntil(body, r.deadline, proceed)
}

// callGroupUntil discards the reply if the run has been cancelled.
func (r *deletionRun) callGroupUntil(body protocol.Message, deadline reactor.Instant, proceed func(protocol.Message, error)) {
	routing.Call(r.client.router, r.group, body, deadline-r.client.reactor.GetNow(), func(reply protocol.Message, err error) {
		if r.done != nil {
			proceed(reply, err)
		}
	})
}

func (r *deletionRun) endRun(cause error) {
	done := r.done
	r.done = nil
	done(r.GetResult(cause))
}
