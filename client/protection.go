package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

const (
	// A wait asks again after a tenth of its duration so far, which then adds at most that share, and within these bounds.
	pollIntervalRatio = 10
	minPollInterval   = 100 * time.Millisecond
	maxPollInterval   = 5 * time.Second
	// maxPolledGroupCount bounds the requests of one wait, each of which may have 100 KB.
	maxPolledGroupCount = 16
	// parityDurationPerByte allows for the 11 parity objects of a lone document, each of which crosses an uplink of 8 Mbit/s.
	parityDurationPerByte = 11 * time.Microsecond
)

// Causes, for errors.Is, with which a wait for protection fails at once. The documents remain stored.
var (
	// ErrUnprotectable means that the archive protects no further document: it has too few peers, is full, is not finalized, or has parity off.
	ErrUnprotectable = errors.New("the archive cannot add parity")
	// ErrParityOff is the case of ErrUnprotectable that the administrator has chosen.
	ErrParityOff = errors.New("the setting parity is off")
)

func newObstacleError(obstacle protocol.ParityObstacle) error {
	var cause error
	switch obstacle {
	case protocol.ObstacleNone:
		return nil
	case protocol.ObstacleOff:
		cause = ErrParityOff
	case protocol.ObstacleFormat:
		cause = errors.New("its upgrade is not complete: the administrator must run 'custody upgrade finalize'")
	case protocol.ObstacleTooFewPeers:
		cause = errors.New("it has too few peers")
	default:
		cause = errors.New("its peers have no room")
	}
	return &obstacleError{cause}
}

type obstacleError struct{ cause error }

func (e *obstacleError) Error() string {
	return ErrUnprotectable.Error() + ", because " + e.cause.Error()
}

func (e *obstacleError) Unwrap() []error {
	return []error{protocol.NewError(CodeIneligible, "%v", e), ErrUnprotectable, e.cause}
}

// UsesParity reports whether the archive protects documents by parity, according to the peers that the client has last asked.
func (c *Client) UsesParity() bool { return c.getSettings().UsesParity() }

func (c *Client) getSettings() (settings directory.Settings) {
	_, table, _ := c.session.GetCore()
	c.session.RunEvent(func() { settings = table.Orders.GetSettings() })
	return settings
}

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

	mutex       sync.Mutex
	pending     map[GroupID][]protocol.CopyRef
	stranded    map[ObjectID]Version
	largestSize int64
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

// Wait returns once each version is protected, replaced, deleted or stranded. A stranded one has lost its copy, or its holder
// is missing, so the caller must store it again. The groups stop waiting for fuller stripes, so call Wait after the last store.
//
// It fails with ErrUnprotectable once only the versions of groups with such an obstacle remain. It fails with CodeOverloaded if no
// version has become protected for Options.Timeout plus two epochs, and 11 s for each MB of the largest. stranded is valid beside an error.
func (w *ProtectionWaiter) Wait(ctx context.Context) (stranded map[ObjectID]Version, err error) {
	settings := w.client.getSettings()
	w.stranded = map[ObjectID]Version{}
	err = w.client.checkActive(ctx)
	switch {
	case err != nil || w.GetPendingCount() == 0:
	case settings.IsParityOff:
		err = newObstacleError(protocol.ObstacleOff)
	case !settings.HasParityFormat: // The witnesses may not know the request.
		err = newObstacleError(protocol.ObstacleFormat)
	default:
		err = w.pollGroups(ctx, w.client.options.Timeout+2*settings.Epoch+time.Duration(w.largestSize)*parityDurationPerByte)
	}
	return w.stranded, addContextError(ctx, err)
}

// pollGroups asks a group that has failed no more, so that its timeout does not delay the others again.
func (w *ProtectionWaiter) pollGroups(ctx context.Context, stallTimeout time.Duration) (err error) {
	groups, startedAt, progressAt := slices.Collect(maps.Keys(w.pending)), time.Now(), time.Now()
	for {
		previousCount, results := w.GetPendingCount(), make([]error, len(groups))
		linkErr := concurrency.VisitItems(ctx, groups, maxPolledGroupCount, func(ctx context.Context, index int, group GroupID) error {
			results[index] = w.pollGroup(ctx, group)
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
			case result != nil && (err == nil || errors.Is(err, ErrUnprotectable)): // An obstacle must not hide a failure.
				err = result
			}
		}
		groups = remaining
		switch {
		case len(groups) == 0:
			return err
		case w.GetPendingCount() < previousCount:
			progressAt = time.Now()
		case time.Since(progressAt) > stallTimeout:
			return protocol.NewError(CodeOverloaded, "parity has protected no further document for %s", stallTimeout.Round(time.Second))
		}
		if err := concurrency.SleepFor(ctx, min(max(time.Since(startedAt)/pollIntervalRatio, minPollInterval), maxPollInterval)); err != nil {
			return newCancellationError(err)
		}
	}
}

// pollGroup asks about the oldest versions until it meets a pending one. Later ones are then unlikely to be protected.
func (w *ProtectionWaiter) pollGroup(ctx context.Context, group GroupID) error {
	for {
		w.mutex.Lock()
		versions := w.pending[group]
		w.mutex.Unlock()
		asked := versions[:min(len(versions), protocol.MaxCopyRefCount)]
		if len(asked) == 0 {
			return nil
		}
		reply, err := callGroup[*protocol.Protection](ctx, w.client, group, &protocol.AwaitProtection{Versions: slices.Clone(asked)}, w.client.options.Timeout)
		switch {
		case GetCode(err) == CodeIneligible: // The group has not raised its format.
			return newObstacleError(protocol.ObstacleFormat)
		case err != nil:
			return err
		case len(reply.States) != len(asked):
			return protocol.NewError(CodeInternal, "group %d has reported %d states, expected %d", group, len(reply.States), len(asked))
		case w.recordStates(group, reply.States) > 0:
			return newObstacleError(reply.Obstacle)
		}
	}
}

// recordStates takes the states of the first versions of a group, and returns how many of those remain pending.
func (w *ProtectionWaiter) recordStates(group GroupID, states []protocol.ProtectionState) (pendingCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	versions := w.pending[group]
	for index := len(states) - 1; index >= 0; index-- {
		switch version := versions[index]; states[index] {
		case protocol.ProtectionComplete:
		case protocol.ProtectionReplaced:
			w.replacedCount.Add(1)
		case protocol.ProtectionStranded:
			w.stranded[version.Object] = version.Version
		default:
			pendingCount++
			versions[len(states)-pendingCount] = version
		}
	}
	w.pending[group] = versions[len(states)-pendingCount:]
	w.pendingCount.Add(int64(pendingCount - len(states)))
	return pendingCount
}
