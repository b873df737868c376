package client

import (
	"cmp"
	"context"
	"io"
	"time"

	"custody/internal/network/session"
	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// relayedBodyTimeout is the time without a byte after which a read resumes, if need be through the holder's other relay.
const relayedBodyTimeout = 3 * time.Second

// minSuspensionDuration is the delay of a timeout from which the process counts as having been suspended.
const minSuspensionDuration = 2 * time.Second

// callGroup sends a query to a group until it has an answer, timeout passes or ctx ends.
// A timeout that has passed while the process was suspended tells nothing about the group, and starts again once.
func callGroup[Reply protocol.Message](
	ctx context.Context, c *Client, group GroupID, body protocol.Message, timeout time.Duration,
) (Reply, error) {
	for isRepeated := false; ; isRepeated = true {
		deadline := time.Now().Add(timeout)
		attemptContext, cancel := context.WithDeadline(ctx, deadline)
		reply, err := session.CallGroup[Reply](attemptContext, c.session, group, body)
		cancel()
		if isRepeated || GetCode(err) != CodeNoMajority || ctx.Err() != nil || time.Since(deadline) < minSuspensionDuration {
			return reply, err
		}
	}
}

// checkPresence is operation.Client.CheckPresence for a goroutine.
func (c *Client) checkPresence(ctx context.Context, peer PeerID, heldObject ObjectID) error {
	results := make(chan error, 1)
	c.session.RunEvent(func() { c.operations.CheckPresence(peer, heldObject, func(err error) { results <- err }) })
	return cmp.Or(awaitValue(ctx, c, results))
}

func (c *Client) openStream(ctx context.Context, peer PeerID) (*transport.Stream, error) {
	exchange, err := c.session.OpenStream(ctx, peer)
	if err != nil {
		return nil, err
	}
	exchange.SetStallTimeout(c.options.Timeout)
	return exchange, nil
}

func (c *Client) sendBatch(ctx context.Context, receiver PeerID, pacer *transport.Pacer, batch stream.Batch) (*protocol.Outcome, error) {
	exchange, err := c.openStream(ctx, receiver)
	if err != nil {
		return nil, err
	}
	exchange.SetPacer(pacer)
	result, err := stream.SendBatch(exchange, batch)
	return result.Outcome, err
}

// requestRead returns a body that is bound to ctx.
func (c *Client) requestRead(ctx context.Context, peer PeerID, request *protocol.ReadRequest) (*protocol.ReadHeader, io.ReadCloser, error) {
	exchange, err := c.openStream(ctx, peer)
	if err != nil {
		return nil, nil, err
	}
	header, body, err := stream.RequestRead(exchange, request)
	if err == nil {
		exchange.LimitRelayedStall(relayedBodyTimeout)
	}
	return header, body, err
}
