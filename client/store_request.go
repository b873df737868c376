package client

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"custody/internal/network/stream"
	"custody/internal/protocol"
)

// maxExtensionCount bounds the failed streams whose progress extends the timeout of a store.
const maxExtensionCount = 16

// storeRequest is one idempotent store of a batch. The group commits at most one of its transfers.
type storeRequest struct {
	client       *Client
	group        GroupID
	writes       []*write
	items        []protocol.StoreItem
	token        protocol.WriteToken
	attemptCount atomic.Uint64
	failureCount int // Of streams.
	avoid        []PeerID
}

func (c *Client) newStoreRequest(writes []*write) *storeRequest {
	request := &storeRequest{
		client: c, group: writes[0].object.group, writes: writes, items: make([]protocol.StoreItem, len(writes)),
		token: protocol.WriteToken{Request: newRandomRequestID()},
		avoid: c.suspects.getPeers(),
	}
	for index, w := range writes {
		request.items[index] = w.object.item
	}
	return request
}

// runAttempts returns one code per write. After an error, the writes that may have been applied are in doubt.
func (r *storeRequest) runAttempts(retrier *retrier, onPrepared func()) (*protocol.Outcome, error) {
	ctx := r.client.lifetime
	var streamErr error
	mayRetry := func() bool { return true }
	for {
		if !r.isInDoubt() {
			r.token.Since = r.client.session.GetApplied(r.group)
		}
		prepared, outcome, err := r.prepareTransfer(ctx, retrier.getCallTimeout())
		switch {
		case outcome != nil:
			return outcome, nil
		case err != nil:
			if err := r.handlePrepareError(ctx, retrier, err, streamErr); err != nil {
				return nil, err
			}
			continue
		}
		r.recordPrepared(prepared)
		if !slices.Contains(prepared.Codes, CodeOK) {
			return &protocol.Outcome{Codes: prepared.Codes, EarlierVersions: prepared.EarlierVersions}, nil
		}
		if r.isAbandoned() || !mayRetry() {
			r.abortTransfer(ctx, prepared.Transfer)
			return nil, newStreamError(streamErr)
		}
		onPrepared()
		if outcome, streamErr = r.sendObjects(ctx, prepared, retrier); streamErr == nil {
			r.cacheHolder(prepared.Receiver, outcome)
			return outcome, nil
		}
		r.recordStreamFailure(prepared.Receiver, streamErr)
		mayRetry = scheduleBackoff(ctx, retrier, streamErr)
	}
}

// scheduleBackoff returns the function that decides, after the next prepare, whether to stream again.
//
// That function normally waits, so that the prepare resolves the failed stream at once. A cancelled transfer
// waits here instead: two requests with one key would otherwise cancel each other during every backoff.
func scheduleBackoff(ctx context.Context, retrier *retrier, streamErr error) (mayRetry func() bool) {
	if GetCode(streamErr) != CodeSuperseded {
		return func() bool { return retrier.waitForBackoff(ctx) }
	}
	hasTimeLeft := retrier.waitForBackoff(ctx)
	return func() bool { return hasTimeLeft }
}

// recordPrepared records that no earlier transfer of the request can commit, and which keys another request applied.
func (r *storeRequest) recordPrepared(prepared *protocol.Prepared) {
	outcome := &protocol.Outcome{Codes: prepared.Codes, EarlierVersions: prepared.EarlierVersions}
	for index, w := range r.writes {
		if prepared.Codes[index] == protocol.CodeAlreadyApplied {
			w.recordResult(outcome, index)
		} else {
			w.clearDoubt()
		}
	}
}

func (r *storeRequest) cacheHolder(receiver PeerID, outcome *protocol.Outcome) {
	lifetime := r.client.getUnknownHoldDurationLifetime()
	for index, code := range outcome.Codes {
		if code == CodeOK {
			r.client.holders.setHolder(r.items[index].Object, receiver, lifetime)
		}
	}
}

func (r *storeRequest) recordStreamFailure(receiver PeerID, cause error) {
	r.recordFailure(newStreamError(cause))
	r.failureCount, r.avoid = r.failureCount+1, appendBounded(r.avoid, receiver)
	r.client.suspects.recordError(receiver, cause)
}

// handlePrepareError returns nil if the request should prepare again.
func (r *storeRequest) handlePrepareError(ctx context.Context, retrier *retrier, err, streamErr error) error {
	switch GetCode(err) {
	case CodeOutcomeUnknown:
		if r.isInDoubt() {
			return err
		}
		// The token's position was too old, and nothing has been sent under it.
		err = protocol.NewError(CodeOverloaded, "group %d discards outcomes faster than the store can start", r.group)
	case CodeNoReceiver:
		if streamErr != nil {
			err = newStreamError(streamErr)
		}
	default:
		return err
	}
	r.recordFailure(err)
	if r.isAbandoned() && !r.isInDoubt() || !retrier.waitForBackoff(ctx) {
		return err
	}
	return nil
}

// newStreamError classifies the failure of a store whose transfers were all cancelled. cause may be nil.
func newStreamError(cause error) error {
	if cause == nil {
		return protocol.NewError(CodeUnreachable, "the store ended before it reached a receiver")
	}
	return classifyError(CodeNoReceiver, cause, "no receiver accepted the store")
}

func (r *storeRequest) isInDoubt() bool {
	return slices.ContainsFunc(r.writes, func(w *write) bool { return w.getDoubt() != nil })
}

func (r *storeRequest) isAbandoned() bool {
	return !slices.ContainsFunc(r.writes, func(w *write) bool { return !w.isAbandoned() })
}

func (r *storeRequest) recordFailure(err error) {
	for _, w := range r.writes {
		w.recordFailure(err)
	}
}

// prepareTransfer returns the outcome if the request has committed, and otherwise atomically replaces its transfer.
func (r *storeRequest) prepareTransfer(ctx context.Context, timeout time.Duration) (*protocol.Prepared, *protocol.Outcome, error) {
	command := &protocol.PrepareStore{
		Token: r.token, Attempt: protocol.Attempt{Number: r.attemptCount.Add(1)}, Items: r.items, Avoid: r.avoid,
	}
	reply, err := callGroup[protocol.Message](ctx, r.client, r.group, command, timeout)
	if outcome, isOutcome := reply.(*protocol.Outcome); isOutcome {
		if err := checkCodeCount(outcome.Codes, len(r.items)); err != nil {
			return nil, nil, err
		}
		return nil, outcome, nil
	}
	prepared, err := protocol.CastReply[*protocol.Prepared](reply, err)
	if err == nil {
		err = checkCodeCount(prepared.Codes, len(r.items))
	}
	return prepared, nil, err
}

// cancelTransfer returns the outcome of a request whose runAttempts has returned, or nil if it can no longer commit.
func (r *storeRequest) cancelTransfer(ctx context.Context) (*protocol.Outcome, error) {
	prepared, outcome, err := r.prepareTransfer(ctx, r.client.options.Timeout)
	if err == nil && outcome == nil {
		r.abortTransfer(ctx, prepared.Transfer)
	}
	return outcome, err
}

// abortTransfer closes a transfer that no stream will use. If that fails, the leader closes it later.
func (r *storeRequest) abortTransfer(ctx context.Context, transfer TransferID) {
	_, _ = callGroup[*protocol.Done](ctx, r.client, r.group, &protocol.Abort{Transfer: transfer}, minCallTimeout)
}

// sendObjects streams the accepted objects to the receiver, which commits them.
func (r *storeRequest) sendObjects(ctx context.Context, prepared *protocol.Prepared, retrier *retrier) (*protocol.Outcome, error) {
	header := &protocol.StreamHeader{Group: r.group, Transfer: prepared.Transfer, Purpose: protocol.PurposeStore}
	var origins []doubt
	for index, item := range r.items {
		if prepared.Codes[index] == CodeOK {
			origins = append(origins, doubt{request: r, index: index})
			header.Labels = append(header.Labels, protocol.Label{
				Object: item.Object, Transfer: prepared.Transfer, Version: Version(prepared.Transfer), Size: item.Size, Digest: item.Digest,
			})
		}
	}
	ctx, monitor := r.client.monitorPeer(ctx, prepared.Receiver, r.failureCount, retrier.getCallTimeout())
	defer monitor.releaseContext()
	outcome, err := r.client.sendBatch(ctx, prepared.Receiver, stream.Batch{
		Header: header,
		WriteObject: func(destination io.Writer, index int) error {
			return r.writes[origins[index].index].sendObject(destination, &origins[index])
		},
		OnWrite: func(int) { monitor.recordProgress() },
	})
	if err == nil {
		return outcome, checkCodeCount(outcome.Codes, len(r.items))
	}
	if r.failureCount < maxExtensionCount {
		retrier.extendDeadline(monitor.getProgressDuration())
	}
	return nil, monitor.explainError(err)
}
