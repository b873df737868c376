package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

// A group commits a version once parity protects it. The exceptions are a chunk, a new name of a BulkWriter, and an archive that has not been finalized
// or protects nothing. Such a version has one copy at its commit, and passes through protectVersions before the write reports success.

const (
	// A leader may take longer than the timeout of a write to mark a holder as missing. So a write that
	// makes no progress asks the holders of its oldest maxCheckedVersionCount versions, at intervals that double.
	minHolderCheckInterval = time.Second
	maxHolderCheckInterval = 4 * time.Second
	maxCheckedVersionCount = 256
	// strandedRetryDelay is the pause before a version that was not stored again is checked for the return of its holder.
	strandedRetryDelay = 200 * time.Millisecond
	restoreConcurrency = 256
)

var errStranded = errors.New("its holder has failed before parity protected it")

// versionRestorer stores the contents of a stranded version again, under the precondition that it is still current.
type versionRestorer func(stranded Info) (Info, error)

// committedVersion is visible, and may still be lost with its holder.
type committedVersion struct {
	info           Info
	restoreVersion versionRestorer // Nil if the client cannot store the contents again.
	restoreErr     error           // Of the last attempt.
	err            error           // The result of protectVersions.
}

// newUnconfirmedError returns nil for a nil cause.
func newUnconfirmedError(version Version, cause error) error {
	if cause == nil {
		return nil
	}
	return classifyError(CodeOutcomeUnknown, fmt.Errorf("%w: %w", ErrUnconfirmed, cause), "version %d is stored, but unprotected, so keep the original", version)
}

// confirmStore returns the result of a write that was applied. isRetry means that an earlier call has applied it.
// That call may have stored it again, so a later version is then no proof that another write has replaced it.
func (c *Client) confirmStore(ctx context.Context, applied *write, isRetry bool, restoreVersion versionRestorer) (Info, error) {
	if applied.isConfirmed || applied.isProtected {
		return applied.info, nil
	}
	version := &committedVersion{info: applied.info, restoreVersion: restoreVersion}
	if isRetry && c.UsesParity() {
		switch current, err := c.fetchRecord(ctx, c.resolveName(applied.info.Name)); {
		case GetCode(err) == CodeNotFound:
		case err != nil:
			return applied.info, newUnconfirmedError(applied.info.Version, addContextError(ctx, err))
		case current.Label.Version != applied.info.Version:
			version.info.Version, version.info.Size, version.restoreVersion = current.Label.Version, current.Label.Size, nil
		}
	}
	isOwnVersion := version.info.Version == applied.info.Version
	if c.protectVersions(ctx, []*committedVersion{version}); isOwnVersion {
		applied.info = version.info
	}
	applied.isConfirmed = version.err == nil
	return applied.info, newUnconfirmedError(applied.info.Version, version.err)
}

// protectVersions sets the err of each version that is not protected, replaced or deleted in time, unless the archive has ErrNoParity.
// For Options.Timeout after the first loss, it stores stranded versions again, or waits for their holders.
func (c *Client) protectVersions(ctx context.Context, versions []*committedVersion) {
	var restoreDeadline time.Time
	for stranded := c.awaitVersions(ctx, versions); len(stranded) > 0; stranded = c.awaitVersions(ctx, stranded) {
		if restoreDeadline.IsZero() {
			restoreDeadline = time.Now().Add(c.options.Timeout)
		} else if time.Now().After(restoreDeadline) || concurrency.SleepFor(ctx, strandedRetryDelay) != nil {
			for _, version := range stranded {
				version.err = addContextError(ctx, version.newStrandedError())
			}
			return
		}
		concurrency.VisitIndexes(ctx, len(stranded), restoreConcurrency, func(index int) { c.storeAgain(stranded[index]) })
		stranded = slices.DeleteFunc(stranded, func(version *committedVersion) bool { return version.err != nil })
	}
}

// awaitVersions returns the stranded versions, and sets the err of those that remain pending.
func (c *Client) awaitVersions(ctx context.Context, versions []*committedVersion) (stranded []*committedVersion) {
	waiter := c.NewProtectionWaiter()
	var size int64
	for _, version := range versions {
		waiter.Add(version.info)
		size += version.info.Size
	}
	// The timeout restarts with each protected version, and larger documents have chunks.
	waiter.confirmationTimeout = c.options.Timeout + time.Duration(min(size, MaxUnchunkedSize))*timing.ParityDurationPerByte
	strandedVersions, err := waiter.Wait(ctx)
	if errors.Is(err, ErrNoParity) {
		if c.waivedProtection.CompareAndSwap(nil, &err) {
			c.reportWarning("a new document can be lost with its holder, so keep the original: %v", err)
		}
		return nil
	}
	pending := waiter.collectPending()
	for _, version := range versions {
		if id := version.info.ObjectID; strandedVersions[id] == version.info.Version {
			stranded = append(stranded, version)
		} else if pending[id] {
			version.err = err
		}
	}
	return stranded
}

// FindUnconfirmed is Wait with the timeout of a write, and returns the objects of the versions for which a write could not report success.
// A reader's profile cannot ask, and gets none. It serves the commands of this module.
func (w *ProtectionWaiter) FindUnconfirmed(ctx context.Context) map[ObjectID]bool {
	w.confirmationTimeout = w.client.options.Timeout
	stranded, err := w.Wait(ctx)
	if errors.Is(err, ErrNoParity) || GetCode(err) == CodeDenied {
		return nil
	}
	unconfirmed := w.collectPending()
	for object := range stranded {
		unconfirmed[object] = true
	}
	return unconfirmed
}

// GetWaivedProtection returns an error that matches ErrNoParity if a write of this client has succeeded with only one copy, and otherwise nil.
func (c *Client) GetWaivedProtection() error {
	if cause := c.waivedProtection.Load(); cause != nil {
		return *cause
	}
	return nil
}

func (c *Client) storeAgain(version *committedVersion) {
	if version.restoreVersion == nil {
		return
	}
	if info := version.info; version.restoreErr == nil { // A gateway logs the warning, so it has no name.
		c.reportWarning("storing version %d of object %s (%d bytes) again, because %v", info.Version, info.ObjectID, info.Size, errStranded)
	}
	restored, err := version.restoreVersion(version.info)
	switch version.restoreErr = err; {
	case err == nil:
		version.info = restored
	case GetCode(err) == CodeOutcomeUnknown: // A later version may now be this write's own, so it would prove nothing.
		version.err = version.newStrandedError()
	case !errors.Is(getErrorClass(err), ErrRefused):
		version.restoreVersion = nil
	}
}

func (v *committedVersion) newStrandedError() error {
	if v.restoreErr != nil {
		return fmt.Errorf("%w, and it was not stored again: %s", errStranded, v.restoreErr.Error())
	}
	return fmt.Errorf("%w: store it again", errStranded)
}

// newObjectRestorer takes an object that is no manifest: the commit of a manifest ends its upload, so it can apply only once.
func (c *Client) newObjectRestorer(ctx context.Context, object *sealedObject) versionRestorer {
	return func(stranded Info) (Info, error) {
		return c.replaceVersion(ctx, object.renewHeader(ctx, c.keys.SelectByID(object.id)), stranded)
	}
}

// newBodyRestorer reads the caller's body again.
func (c *Client) newBodyRestorer(ctx context.Context, original *PutOptions, rewindBody func() error, sealObject objectSealer) versionRestorer {
	return func(stranded Info) (info Info, err error) {
		if err := rewindBody(); err != nil {
			return Info{}, err
		}
		options := *original
		options.Precondition, options.Token, options.KeepsEvidence = RequireVersion(stranded.Version), nil, false
		object, err := sealObject(&options)
		if err != nil {
			return Info{}, err
		}
		defer func() { object.releaseObject(info, err) }()
		c.signObjects(object)
		return c.replaceVersion(ctx, object, stranded)
	}
}

func (c *Client) replaceVersion(ctx context.Context, object *sealedObject, stranded Info) (Info, error) {
	if object.header.Attributes.Fingerprint != stranded.Fingerprint {
		return Info{}, protocol.NewError(CodeInvalid, "the body has other contents than version %d", stranded.Version)
	}
	replacement, options := *object, &PutOptions{Precondition: RequireVersion(stranded.Version)}
	replacement.item.Precondition, replacement.item.Key = options.Precondition.value, protocol.RequestID{} // The key was applied.
	return c.submitWrite(ctx, &replacement, options).waitForResult(ctx)
}

// checkHolders makes those of a group's oldest pending versions stranded whose holders do not confirm their copies.
func (w *ProtectionWaiter) checkHolders(ctx context.Context, group GroupID) {
	c := w.client
	w.mutex.Lock()
	versions := w.pending[group]
	w.mutex.Unlock()
	records := make([]*Record, min(len(versions), maxCheckedVersionCount))
	concurrency.VisitIndexes(ctx, len(records), maxRefetchCount, func(index int) {
		sealed, err := callGroup[*protocol.Record](ctx, c, group, &protocol.GetRecord{Object: versions[index].Object}, c.options.Timeout)
		if err == nil && sealed.Label.Version == versions[index].Version { // The next poll reports any other result.
			records[index] = new(c.describeCustody("", sealed))
		}
	})
	c.NewCopyChecker(ctx).checkRecords(slices.DeleteFunc(slices.Clone(records), func(record *Record) bool { return record == nil }), maxCheckedHolderCount)
	states := make([]protocol.ProtectionState, len(versions))
	for index, record := range records {
		if record != nil && (record.Damage != CodeOK || record.CopyDamage != CodeOK) && ctx.Err() == nil {
			states[index] = protocol.ProtectionStranded
		}
	}
	pending := w.appendPending(nil, versions, states)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending[group] = pending
}
