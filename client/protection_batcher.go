package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/protocol"
)

// protectionBatchInterval is the least time between the shared requests to one group.
const protectionBatchInterval = 5 * time.Millisecond

// protectionBatcher lets the concurrent waits for one group share their requests. The zero value is ready for use.
type protectionBatcher struct {
	mutex  sync.Mutex
	latest map[GroupID]*protectionBatch
}

// protectionBatch accepts versions until sendAt.
type protectionBatch struct {
	versions []protocol.CopyRef // Nil once they are sent.
	sendAt   time.Time
	answered chan struct{} // Closed once the fields below are set.
	reply    *protocol.Protection
	err      error
	size     int // Of the sent versions.
}

// requestProtection takes at most protocol.MaxCopyRefCount versions, and at least one.
func (c *Client) requestProtection(ctx context.Context, group GroupID, versions []protocol.CopyRef) (*protocol.Protection, error) {
	batch, offset := c.joinProtectionBatch(group, versions)
	if _, err := awaitValue(ctx, c, batch.answered); err != nil {
		return nil, err
	}
	// A refusal or a lack of space may concern only the versions of another wait.
	code := GetCode(batch.err)
	isAmbiguous := code == CodeUnrecovered || code == CodeDenied || code == CodeOK && batch.reply.Obstacle == protocol.ObstacleNoSpace
	switch {
	case isAmbiguous && batch.size > len(versions):
		return c.fetchProtection(ctx, group, slices.Clone(versions))
	case batch.err != nil:
		return nil, batch.err
	}
	return &protocol.Protection{States: batch.reply.States[offset:][:len(versions)], Obstacle: batch.reply.Obstacle}, nil
}

// joinProtectionBatch returns a batch that has not been sent, and the index of versions in it.
func (c *Client) joinProtectionBatch(group GroupID, versions []protocol.CopyRef) (batch *protectionBatch, offset int) {
	b := &c.protectionBatcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batch = b.latest[group]
	if batch == nil || batch.versions == nil || len(batch.versions)+len(versions) > protocol.MaxCopyRefCount {
		next := &protectionBatch{sendAt: time.Now(), answered: make(chan struct{})}
		if batch != nil && time.Since(batch.sendAt) < protectionBatchInterval {
			next.sendAt = batch.sendAt.Add(protectionBatchInterval)
		}
		if b.latest == nil {
			b.latest = map[GroupID]*protectionBatch{}
		}
		batch, b.latest[group] = next, next
		go c.sendProtectionBatch(group, batch)
	}
	offset, batch.versions = len(batch.versions), append(batch.versions, versions...)
	return batch, offset
}

func (c *Client) sendProtectionBatch(group GroupID, batch *protectionBatch) {
	_ = concurrency.SleepUntil(c.lifetime, batch.sendAt) // The request reports a closed client.
	c.protectionBatcher.mutex.Lock()
	versions := batch.versions
	batch.versions, batch.size = nil, len(versions)
	c.protectionBatcher.mutex.Unlock()
	batch.reply, batch.err = c.fetchProtection(c.lifetime, group, versions)
	close(batch.answered)
}

func (c *Client) fetchProtection(ctx context.Context, group GroupID, versions []protocol.CopyRef) (*protocol.Protection, error) {
	reply, err := callGroup[*protocol.Protection](ctx, c, group, &protocol.AwaitProtection{Versions: versions}, c.options.Timeout)
	switch {
	case GetCode(err) == CodeIneligible: // The group has not raised its format.
		return &protocol.Protection{States: make([]protocol.ProtectionState, len(versions)), Obstacle: protocol.ObstacleFormat}, nil
	case err == nil && len(reply.States) != len(versions):
		return nil, protocol.NewError(CodeInternal, "group %d has reported %d states, expected %d", group, len(reply.States), len(versions))
	}
	return reply, err
}
