package operation

import (
	"errors"
	"math"

	"custody/internal/protocol"
)

var impossiblePrecondition = protocol.Precondition{Condition: protocol.ConditionVersion, Version: math.MaxUint64}

// FindKey passes to done the version that the key of item created. If that is zero and there is no error, the key was not
// applied, and no transfer that was prepared before can apply it. Every error has CodeOutcomeUnknown.
// since is the result of GetSince for the write in question, or nil to search only the keys that the group retains.
func (c *Client) FindKey(item protocol.StoreItem, since *protocol.Position, done func(protocol.Version, error)) (cancel func()) {
	// Preparing an item cancels the pending stores of its key, also if its own precondition can never hold.
	item.Precondition = impossiblePrecondition
	w := &Write{item: item}
	w.onEnd = func() {
		version, err := w.GetResult()
		if err == nil || protocol.GetCode(err) == protocol.CodePreconditionFailed || errors.Is(err, errReplacementDenied) {
			done(version, nil)
		} else {
			done(0, NewUnknownOutcomeError(err))
		}
	}
	s := &store{client: c, group: c.getGroup(item.Object), writes: []*Write{w}, maxWriteCount: 1, since: since}
	s.beginRun(func() {})
	s.beginRequest()
	return w.Abandon
}
