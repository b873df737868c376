package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"custody/internal/base/concurrency"
	"custody/internal/network/fanout"
	"custody/internal/network/session"
	"custody/internal/network/stream"
	"custody/internal/network/transport"
	"custody/internal/protocol"
)

// relayedBodyTimeout is the time without a byte after which a read resumes, if need be through the holder's other relay.
const relayedBodyTimeout = 3 * time.Second

// callGroup sends a query to a group until it has an answer, timeout passes or ctx ends.
// CodeNoMajority rests on prompt answers of other peers. Without those, the error matches fanout.ErrNotReached.
func callGroup[Reply protocol.Message](ctx context.Context, c *Client, group GroupID, body protocol.Message, timeout time.Duration) (Reply, error) {
	return callGroupInTurn[Reply](ctx, c, fanout.QueueNone, group, body, timeout)
}

// callGroupInTurn is callGroup for a query that first waits for its turn in queue.
func callGroupInTurn[Reply protocol.Message](
	ctx context.Context, c *Client, queue fanout.Queue, group GroupID, body protocol.Message, timeout time.Duration,
) (Reply, error) {
	call := fanout.Call{Target: fmt.Sprint("group ", group), Queue: queue, ReplyTimeout: timeout, StallTimeout: timeout}
	return session.RunPacedCall(ctx, c.session, call, func(ctx context.Context) (Reply, error) {
		return session.CallGroup[Reply](ctx, c.session, group, body)
	})
}

// callLeader sends an idempotent request to the peer that leads a group. probe is a query whose reply reveals that peer.
func callLeader[Reply protocol.Message](ctx context.Context, c *Client, group GroupID, request, probe protocol.Message) (Reply, error) {
	call := fanout.Call{Target: fmt.Sprint("the leader of group ", group), ReplyTimeout: c.options.Timeout, StallTimeout: c.options.Timeout}
	return session.RunPacedCall(ctx, c.session, call, func(ctx context.Context) (reply Reply, err error) {
		for {
			if leader := c.session.GetLeader(group); leader != 0 { // It is unknown if the group has answered a gatherer.
				if reply, err = callResponsivePeer[Reply](ctx, c, leader, ObjectID{}, request); err == nil || concurrency.SleepFor(ctx, checkRetryDelay) != nil {
					return reply, err
				}
			}
			_, err = session.CallGroup[protocol.Message](ctx, c.session, group, probe)
			if code := GetCode(err); code != CodeOK && code != CodeNotFound && code != CodeUnrecovered {
				return reply, err
			}
		}
	})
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
