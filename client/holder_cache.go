package client

import "time"

// holderHints passes the holders of records to the cache of the operations.
type holderHints struct{ client *Client }

func (h holderHints) setHolder(id ObjectID, holder PeerID, _ time.Duration) {
	h.client.session.RunEvent(func() { h.client.operations.SuggestHolder(id, holder) })
}

func (c *Client) getUnknownHoldDurationLifetime() time.Duration { return 0 }
