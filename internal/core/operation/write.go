package operation

import (
	"io"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// Write is the store of one object. Its caller may abandon it at any time. No later attempt
// sends the object, so a write that is not in doubt by then is never applied.
type Write struct {
	item  protocol.StoreItem
	body  io.WriterTo // Nil once the write has ended.
	onEnd func()      // Nil once the write has ended.

	// doubtingStore is set from the moment that a stream may carry the object until the group reports the result.
	doubtingStore *store
	labelIndex    int              // In the header of that stream.
	version       protocol.Version // Not zero once the write is applied.
	lastError     error
	isRepeated    bool // Another request with the item's key created version.
	// protectedVersion is that of the last stream, if its group commits it only with its parity.
	protectedVersion protocol.Version
	// since is a position from before the write could first take effect. It is nil until the write has been streamed.
	since *protocol.Position

	renewer        Renewer // Optional. Nil once the write has ended.
	needsRenewal   bool
	hasOutdatedKey bool            // The group has refused the key generation of the item.
	outdatedAt     reactor.Instant // If not zero, a first stream that begins later needs a renewal too.
}

// Renewer rebuilds an object whose attributes include the time of its store, or whose key may be outdated. It calls done once, inside an event.
type Renewer func(done func(item protocol.StoreItem, body io.WriterTo))

// NewWrite returns a Write that has not started. It may be called on any goroutine.
// The Uploader receives body for each attempt. onEnd runs once, when GetResult has become valid.
func NewWrite(item protocol.StoreItem, body io.WriterTo, onEnd func()) *Write {
	return &Write{item: item, body: body, onEnd: onEnd}
}

// SetRenewer makes renewer run before each further stream of the object. It must precede the start of the write.
func (w *Write) SetRenewer(renewer Renewer) { w.renewer = renewer }

// SetItem replaces the item once a signature that its Batch shares has been appended to the object. It must precede the start of the write.
func (w *Write) SetItem(item protocol.StoreItem) { w.item = item }

// SetAge states how long ago the object was built, if it is part of a Batch. It must precede the start of the write.
// With a precondition it needs no renewal, because it cannot replace a version that was stored meanwhile.
func (w *Write) SetAge(now reactor.Instant, age time.Duration) {
	if w.item.Precondition.Condition == protocol.ConditionNone {
		w.outdatedAt, w.needsRenewal = now+maxPreparationDelay, age > maxPreparationDelay
	}
}

// GetSince returns a position that the group had applied before the write could take effect, or nil if it was never sent.
func (w *Write) GetSince() *protocol.Position { return w.since }

// HasOutdatedKey tells the Renewer that the group has refused the object's key generation.
func (w *Write) HasOutdatedKey() bool { return w.hasOutdatedKey }

// IsRepeated reports whether the version of GetResult is that of an earlier write with the same key, whose item may differ.
func (w *Write) IsRepeated() bool { return w.isRepeated }

// IsProtected reports whether the version of GetResult survived the loss of any one peer when it was committed.
func (w *Write) IsProtected() bool { return w.version != 0 && w.version == w.protectedVersion }

// GetResult returns the version that an ended write created.
// Unless the error has CodeOutcomeUnknown, the write was not applied and never will be.
func (w *Write) GetResult() (protocol.Version, error) {
	if w.version != 0 {
		return w.version, nil
	}
	err := w.lastError
	if err == nil {
		err = protocol.NewError(protocol.CodeNoMajority, "no witness majority has recorded the store")
	}
	if w.isInDoubt() {
		err = NewUnknownOutcomeError(err)
	}
	return 0, err
}

// Abandon ends the write at once.
func (w *Write) Abandon() {
	w.withholdObject()
	w.endWrite()
}

// ResolveOutcome asks the group whether an ended write that is in doubt was applied, and runs done when GetResult has the answer.
func (w *Write) ResolveOutcome(done func()) {
	resolve := func() {
		if w.isInDoubt() {
			w.doubtingStore.resumeStore(done)
		} else {
			done()
		}
	}
	if w.isInDoubt() && w.doubtingStore.isRunning {
		// The deadline of this run may be about to pass.
		w.doubtingStore.resumeStore(resolve)
	} else {
		resolve()
	}
}

func (w *Write) isInDoubt() bool { return w.doubtingStore != nil }

func (w *Write) isRunning() bool { return w.onEnd != nil }

func (w *Write) isOutdated(now reactor.Instant) bool {
	return w.renewer != nil && (w.needsRenewal || w.outdatedAt != 0 && now > w.outdatedAt)
}

// renewObject requires that the write is outdated and not in doubt.
func (w *Write) renewObject(done func()) {
	w.needsRenewal, w.outdatedAt = false, 0
	w.renewer(func(item protocol.StoreItem, body io.WriterTo) {
		if w.isRunning() {
			w.item, w.body = item, body
		}
		done()
	})
}

// withholdObject removes the object from the running stream, and clears the doubt if no byte of it has left.
func (w *Write) withholdObject() {
	if s := w.doubtingStore; s != nil && s.upload != nil && s.upload.WithholdObject(w.labelIndex) {
		w.doubtingStore = nil
	}
}

// recordResult records the group's decision, and ends the write unless another request should try again.
// index locates the write in the request that has outcome.
func (w *Write) recordResult(outcome *protocol.Outcome, index int) {
	if w.version != 0 {
		return // An earlier attempt found its key applied.
	}
	code, version := outcome.Codes[index], protocol.Version(outcome.Transfer)
	if code == protocol.CodeAlreadyApplied && index < len(outcome.EarlierVersions) {
		code, version, w.isRepeated = protocol.CodeOK, outcome.EarlierVersions[index], true
	}
	w.doubtingStore, w.lastError = nil, newWriteError(code, w.item.Precondition)
	if code == protocol.CodeOK {
		w.version = version
	}
	if code == protocol.CodeKeyOutdated && w.renewer != nil && !w.hasOutdatedKey {
		w.hasOutdatedKey, w.needsRenewal = true, true
	} else if code != protocol.CodeSuperseded && code != protocol.CodeCorrupt && code != protocol.CodeOverloaded {
		w.endWrite()
	}
}

func (w *Write) endWrite() {
	if onEnd := w.onEnd; onEnd != nil {
		w.body, w.onEnd = nil, nil
		w.renewer = nil
		onEnd()
	}
}
