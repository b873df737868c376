package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"custody/internal/protocol"
)

// The state machines of package operation run as events of the session. The functions here let a goroutine wait for them.

var errClosed = protocol.NewError(CodeUnreachable, "the client is closed")

// awaitValue returns the next value of values. It fails if ctx ends or the client is closed first.
func awaitValue[Value any](ctx context.Context, c *Client, values <-chan Value) (value Value, err error) {
	select {
	case value = <-values:
		return value, nil
	default:
	}
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, newCancellationError(ctx.Err())
	case <-c.lifetime.Done():
		return value, errClosed
	}
}

// checkActive returns the refusal of a call that must not start because ctx has ended or the client is closed.
func (c *Client) checkActive(ctx context.Context) error {
	if err := getContextError(ctx); err != nil {
		return newCancellationError(err)
	}
	if c.lifetime.Err() != nil {
		return errClosed
	}
	return nil
}

func newCancellationError(cause error) error {
	return classifyError(CodeUnreachable, cause, "the call ended before the archive answered")
}

// getTimeout returns Options.Timeout, or the time until the deadline of ctx if that is shorter.
func (c *Client) getTimeout(ctx context.Context) time.Duration {
	if deadline, exists := ctx.Deadline(); exists {
		return min(c.options.Timeout, time.Until(deadline))
	}
	return c.options.Timeout
}

// getContextError also reports a deadline that has passed before the timer of ctx has fired.
func getContextError(ctx context.Context) error {
	if deadline, exists := ctx.Deadline(); exists && ctx.Err() == nil && time.Until(deadline) <= 0 {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

// addContextError makes cause also match the error of ctx, if ctx has ended. It returns nil for nil.
func addContextError(ctx context.Context, cause error) error {
	if cause == nil {
		return nil
	}
	if err := getContextError(ctx); err != nil && !errors.Is(cause, err) {
		return fmt.Errorf("%w (%w)", cause, err)
	}
	return cause
}

// exchangeHandle implements operation.Exchange for an exchange that is bound to ctx.
type exchangeHandle struct {
	ctx       context.Context
	cancel    context.CancelFunc
	byteCount atomic.Int64
}

// newExchangeHandle requires a later call of Cancel.
func newExchangeHandle(ctx context.Context) *exchangeHandle {
	ctx, cancel := context.WithCancel(ctx)
	return &exchangeHandle{ctx: ctx, cancel: cancel}
}

func (h *exchangeHandle) GetByteCount() int64 { return h.byteCount.Load() }

func (h *exchangeHandle) Cancel() { h.cancel() }
