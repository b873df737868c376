package operation

import (
	"cmp"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// Deletion deletes one object at most once, however often it is started, and by whichever Client.
type Deletion struct {
	Object       protocol.ObjectID
	Precondition protocol.Precondition
	Key          protocol.RequestID // Zero, or a request ID that other processes may use too.

	command *protocol.Delete  // Nil until it is sent.
	outcome *protocol.Outcome // Nil until the group replies.
}

// IsSent reports whether the command may have reached the group.
func (d *Deletion) IsSent() bool { return d.command != nil }

// GetResult returns the result of a run that cause has ended.
func (d *Deletion) GetResult(cause error) error {
	switch {
	case d.outcome != nil:
		return newWriteError(d.outcome.Codes[0], d.Precondition)
	case d.IsSent():
		return NewUnknownOutcomeError(cause)
	default:
		return cause
	}
}

// deletionRun is one call of StartDeletion.
type deletionRun struct {
	*Deletion
	client   *Client
	group    protocol.GroupID
	deadline reactor.Instant
	done     func(error) // Nil once the run has ended.
}

// StartDeletion passes the result to done within timeout, or when cancel is called. Unless an error has CodeOutcomeUnknown,
// the object was not deleted and will not be. After done, d may be started again, which reports any recorded outcome.
func (c *Client) StartDeletion(d *Deletion, timeout time.Duration, done func(error)) (cancel func()) {
	r := &deletionRun{Deletion: d, client: c, group: c.getGroup(d.Object), deadline: c.reactor.GetNow() + timeout, done: done}
	switch {
	case d.outcome != nil:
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
	r.callGroup(&protocol.GetRecord{Object: r.Object}, func(_ protocol.Message, err error) {
		// With a key, the group may have recorded that another process deleted the object.
		needsOutcome := r.Key != protocol.RequestID{} || r.Precondition.Condition != protocol.ConditionNone
		if code := protocol.GetCode(err); err == nil || code == protocol.CodeUnrecovered || code == protocol.CodeNotFound && needsOutcome {
			r.createCommand()
		} else {
			r.endRun(err)
		}
	})
}

// createCommand checks the role first, because a denial is final only while nothing has been sent.
func (r *deletionRun) createCommand() {
	token := protocol.WriteToken{Request: cmp.Or(r.Key, r.client.drawRequestID()), Since: r.client.router.GetApplied(r.group)}
	command := &protocol.Delete{Token: token, Object: r.Object, Precondition: r.Precondition}
	if denial := protocol.Authorize(protocol.Caller{ID: r.client.reactor.Self, Role: r.client.role}, command); denial != nil {
		r.endRun(denial)
		return
	}
	r.command = command
	r.sendCommand()
}

// sendCommand takes only an Outcome as final. The router may send the command to several witnesses,
// so any error, even CodeDenied, may answer a repetition of a command that has committed.
func (r *deletionRun) sendCommand() {
	r.callGroup(r.command, func(reply protocol.Message, err error) {
		outcome, err := protocol.CastReply[*protocol.Outcome](reply, err)
		if err == nil {
			err = checkCodeCount(outcome.Codes, 1)
		}
		if err == nil {
			r.outcome = outcome
		}
		r.endRun(err)
	})
}

// callGroup discards the reply if the run has been cancelled.
func (r *deletionRun) callGroup(body protocol.Message, proceed func(protocol.Message, error)) {
	routing.Call(r.client.router, r.group, body, r.deadline-r.client.reactor.GetNow(), func(reply protocol.Message, err error) {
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
