package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/operation"
	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	// A wait asks again after a tenth of its duration so far, which then adds at most that share, and within these bounds.
	pollIntervalRatio = 10
	minPollInterval   = 10 * time.Millisecond
	maxPollInterval   = 5 * time.Second
	// maxPolledGroupCount bounds the requests of one wait, each of which may have 100 KB.
	maxPolledGroupCount = 16
)

// Causes, for errors.Is, with which a wait for protection fails at once.
var (
	// ErrUnprotectable means that the archive cannot guarantee the protection of a further document: it has too few peers, is full, is not finalized, or has parity off.
	ErrUnprotectable = errors.New("the archive cannot guarantee protection by parity")
	// ErrNoParity is every case of ErrUnprotectable but a full archive. Only such an archive acknowledges a write that has one copy.
	ErrNoParity = errors.New("the archive protects no new document")
	// ErrParityOff is the case of ErrNoParity that the administrator has chosen.
	ErrParityOff = errors.New("the setting parity is off")
)

// newObstacleError returns nil for an obstacle that may end without the administrator.
func newObstacleError(obstacle protocol.ParityObstacle) error {
	switch obstacle {
	case protocol.ObstacleOff:
		return &obstacleError{ErrParityOff, true}
	case protocol.ObstacleFormat:
		return &obstacleError{errors.New("its upgrade is not complete: the administrator must run 'custody upgrade finalize'"), true}
	case protocol.ObstacleTooFewPeers:
		return &obstacleError{errors.New("it has too few peers to keep the objects of a stripe apart: add peers"), true}
	case protocol.ObstacleNoSpace:
		return &obstacleError{errors.New("its peers have no space: add peers, raise their --max-storage, or delete documents"), false}
	default:
		return nil
	}
}

// describeStall takes the last obstacle that a group has reported.
func describeStall(obstacle protocol.ParityObstacle) string {
	cause := "too few of the enrolled peers are present: start the absent ones, or add peers"
	switch obstacle {
	case protocol.ObstacleNone, protocol.ObstacleOff, protocol.ObstacleTooFewPeers:
		cause = "peers are absent, overloaded or failing: retry later"
	case protocol.ObstacleFormat:
		cause = "a witness group has not completed the upgrade: upgrade its peers"
	}
	return cause + ", and see 'custody status'"
}

func newStallError(stallTimeout time.Duration, obstacle protocol.ParityObstacle) error {
	return protocol.NewError(CodeOverloaded, "parity has protected no further document for %s, because %s", stallTimeout.Round(time.Second), describeStall(obstacle))
}

// explainUnprotected adds the cause and the way out to the refusal of a store that has stayed staged.
func explainUnprotected(err error) error {
	switch unprotected, isUnprotected := errors.AsType[*operation.UnprotectedError](err); {
	case !isUnprotected || GetCode(err) == CodeOutcomeUnknown:
		return err
	case unprotected.Obstacle == protocol.ObstacleNoSpace:
		return fmt.Errorf("the document is unchanged: %w", newObstacleError(unprotected.Obstacle))
	default:
		return fmt.Errorf("the document is unchanged: %w in time, because %s", err, describeStall(unprotected.Obstacle))
	}
}

type obstacleError struct {
	cause      error
	isNoParity bool
}

func (e *obstacleError) Error() string {
	return ErrUnprotectable.Error() + ", because " + e.cause.Error()
}

func (e *obstacleError) Unwrap() []error {
	return []error{protocol.NewError(CodeIneligible, "%v", e), ErrUnprotectable, e.cause}
}

func (e *obstacleError) Is(target error) bool { return e.isNoParity && target == ErrNoParity }

// AwaitProtection returns nil once the version that info describes would outlive its holder. It fails as ProtectionWaiter.Wait does,
// with CodeHolderUnreachable if the copy has become unavailable first, and with CodeSuperseded if the version was replaced or deleted first.
func (c *Client) AwaitProtection(ctx context.Context, info Info) error {
	waiter := c.NewProtectionWaiter()
	waiter.Add(info)
	stranded, err := waiter.Wait(ctx)
	switch {
	case err != nil:
	case len(stranded) > 0:
		err = protocol.NewError(CodeHolderUnreachable, "the holder of version %d has failed before parity protected it: store the document again", info.Version)
	case waiter.replacedCount.Load() > 0:
		err = protocol.NewError(CodeSuperseded, "version %d was overwritten or deleted meanwhile", info.Version)
	}
	return wrapError("protect", info.Name, err)
}

// ProtectionWaiter waits until parity protects many stored versions. It keeps 32 bytes for each.
type ProtectionWaiter struct {
	client                      *Client
	pendingCount, replacedCount atomic.Int64
	lastObstacle                atomic.Uint32 // A protocol.ParityObstacle.

	mutex       sync.Mutex
	pending     map[GroupID][]protocol.CopyRef
	stranded    map[ObjectID]Version
	largestSize int64

	// confirmationTimeout, unless zero, is that of a write. It replaces the stall timeout of Wait, and the waiter then asks the holders too.
	confirmationTimeout time.Duration
}

// NewProtectionWaiter returns a ProtectionWaiter without versions.
func (c *Client) NewProtectionWaiter() *ProtectionWaiter {
	return &ProtectionWaiter{client: c, pending: map[GroupID][]protocol.CopyRef{}}
}

// Add makes the next Wait include a version. It is safe for concurrent use, but must not run during Wait.
func (w *ProtectionWaiter) Add(info Info) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	group := info.ObjectID.GetGroup(w.client.groupCount)
	w.pending[group] = append(w.pending[group], protocol.CopyRef{Object: info.ObjectID, Version: info.Version})
	w.largestSize = max(w.largestSize, info.Size)
	w.pendingCount.Add(1)
}

// GetPendingCount returns the number of versions for which Wait would wait. It may be called at any time.
func (w *ProtectionWaiter) GetPendingCount() int64 { return w.pendingCount.Load() }

// collectPending returns the objects of those versions. It must not run during Wait.
func (w *ProtectionWaiter) collectPending() map[ObjectID]bool {
	objects := map[ObjectID]bool{}
	for _, versions := range w.pending {
		for _, version := range versions {
			objects[version.Object] = true
		}
	}
	return objects
}

// Wait returns once each version is protected, replaced, deleted or stranded. A stranded one has lost its copy, or its holder
// is missing, so the caller must store it again. The groups stop waiting for fuller stripes, so call Wait after the last store.
//
// It fails with ErrUnprotectable once only the versions of groups with such an obstacle remain. It fails with CodeOverloaded if no
// version has become protected for Options.Timeout plus two epochs, and 11 s for each MB of the largest. stranded is valid beside an error.
func (w *ProtectionWaiter) Wait(ctx context.Context) (stranded map[ObjectID]Version, err error) {
	w.stranded = map[ObjectID]Version{}
	if err := w.client.checkActive(ctx); err != nil || w.GetPendingCount() == 0 {
		return w.stranded, addContextError(ctx, err)
	}
	groups := slices.DeleteFunc(slices.Collect(maps.Keys(w.pending)), func(group GroupID) bool { return len(w.pending[group]) == 0 })
	settings, err := w.client.fetchSettings(ctx, w.pending[groups[0]][0].Object)
	switch {
	case err != nil:
	case settings.IsParityOff:
		err = newObstacleError(protocol.ObstacleOff)
	case !settings.HasParityFormat: // The witnesses may not know the request.
		err = newObstacleError(protocol.ObstacleFormat)
	default:
		stallTimeout := w.client.options.Timeout + 2*settings.Epoch + time.Duration(w.largestSize)*timing.ParityDurationPerByte
		err = w.pollGroups(ctx, groups, cmp.Or(w.confirmationTimeout, stallTimeout))
	}
	return w.stranded, addContextError(ctx, err)
}

// pollGroups asks a group that has failed no more, so that its timeout does not delay the others again.
func (w *ProtectionWaiter) pollGroups(ctx context.Context, groups []GroupID, stallTimeout time.Duration) (err error) {
	startedAt, progressAt, holderCheckDelay := time.Now(), time.Now(), minHolderCheckInterval
	for isFirst := true; ; isFirst = false {
		previousCount, results := w.GetPendingCount(), make([]error, len(groups))
		checksHolders := w.confirmationTimeout != 0 && time.Since(progressAt) >= holderCheckDelay
		if checksHolders {
			holderCheckDelay += min(holderCheckDelay, maxHolderCheckInterval)
		}
		linkErr := concurrency.VisitItems(ctx, groups, maxPolledGroupCount, func(ctx context.Context, index int, group GroupID) error {
			if results[index] = w.pollGroup(ctx, group, isFirst); results[index] == nil && checksHolders {
				w.checkHolders(ctx, group)
			}
			return w.client.CheckLink(results[index])
		})
		if linkErr != nil {
			return newCancellationError(linkErr)
		}
		var remaining []GroupID
		for index, group := range groups {
			switch result := results[index]; {
			case result == nil && len(w.pending[group]) > 0:
				remaining = append(remaining, group)
			case result != nil && (err == nil || errors.Is(err, ErrNoParity)): // A waived wait must not hide a failure.
				err = result
			}
		}
		groups = remaining
		switch {
		case len(groups) == 0:
			return err
		case w.GetPendingCount() < previousCount:
			progressAt, holderCheckDelay = time.Now(), minHolderCheckInterval
		case time.Since(progressAt) > stallTimeout:
			return newStallError(stallTimeout, protocol.ParityObstacle(w.lastObstacle.Load()))
		}
		if err := concurrency.SleepFor(ctx, min(max(time.Since(startedAt)/pollIntervalRatio, minPollInterval), maxPollInterval)); err != nil {
			return newCancellationError(err)
		}
	}
}

// pollGroup asks about the oldest versions until it meets a pending one, since later ones are then unlikely to be protected.
// The first poll names every version. The leader stripes only those that it has been asked about, and a few at a time would not fill its stripes.
func (w *ProtectionWaiter) pollGroup(ctx context.Context, group GroupID, isFirst bool) (err error) {
	w.mutex.Lock()
	unasked := w.pending[group]
	w.mutex.Unlock()
	pending := unasked[:0]
	for len(unasked) > 0 && err == nil && (isFirst || len(pending) == 0) {
		asked := unasked[:min(len(unasked), protocol.MaxCopyRefCount)]
		var reply *protocol.Protection
		reply, err = w.client.requestProtection(ctx, group, asked)
		if err != nil {
			break
		}
		pending, unasked = w.appendPending(pending, asked, reply.States), unasked[len(asked):]
		if len(pending) == 0 {
			continue
		}
		w.lastObstacle.Store(uint32(reply.Obstacle))
		if reply.Obstacle != protocol.ObstacleFormat { // The upgrade is finalized, so the group is about to raise its format.
			err = newObstacleError(reply.Obstacle)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pending[group] = append(pending, unasked...)
	return err
}

// appendPending appends those of versions that remain pending, and records the states of the others.
func (w *ProtectionWaiter) appendPending(pending, versions []protocol.CopyRef, states []protocol.ProtectionState) []protocol.CopyRef {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, version := range versions {
		switch states[index] {
		case protocol.ProtectionComplete:
		case protocol.ProtectionReplaced:
			w.replacedCount.Add(1)
		case protocol.ProtectionStranded:
			w.stranded[version.Object] = version.Version
		default:
			pending = append(pending, version)
			continue
		}
		w.pendingCount.Add(-1)
	}
	return pending
}
