package client

import (
	"context"
	"runtime"
	"time"

	"custody/internal/protocol"
)

const readSlotsPerCore = 256

// readAdmission makes the reads that a Client has no CPU for wait outside its event loop. Inside it they would
// delay the replies to all others, which would then time out and report their holders and witnesses as failed.
type readAdmission struct {
	slots chan struct{}
	// slotLifetime frees the slot of a read that waits for the network, so that distant or failed peers cannot block other reads.
	slotLifetime time.Duration
	maxWait      time.Duration
}

func newReadAdmission() readAdmission {
	return readAdmission{slots: make(chan struct{}, readSlotsPerCore*runtime.GOMAXPROCS(0)), slotLifetime: 500 * time.Millisecond, maxWait: 750 * time.Millisecond}
}

// acquireSlot grants slots in FIFO order. Unless it fails, the caller must pass the result to releaseSlot.
func (a *readAdmission) acquireSlot(ctx context.Context) (expiry *time.Timer, err error) {
	select {
	case a.slots <- struct{}{}:
	default:
		select {
		case a.slots <- struct{}{}:
		case <-ctx.Done():
			return nil, addContextError(ctx, a.newOverloadError())
		case <-time.After(a.maxWait):
			return nil, a.newOverloadError()
		}
	}
	return time.AfterFunc(a.slotLifetime, func() { <-a.slots }), nil
}

func (a *readAdmission) releaseSlot(expiry *time.Timer) {
	if expiry.Stop() {
		<-a.slots
	}
}

func (a *readAdmission) newOverloadError() error {
	return protocol.NewError(CodeOverloaded, "this client is asked for more reads than its %d slots can start within %s", cap(a.slots), a.maxWait)
}
