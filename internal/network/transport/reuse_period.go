package transport

import (
	"time"

	"custody/internal/protocol"
)

// exceedsReusePeriod reports whether Options.ReusePeriod forbids a new exchange on c.
func (c *connection) exceedsReusePeriod() bool {
	period := c.endpoint.config.ReusePeriod
	return period > 0 && time.Since(c.lastUsed) > period
}

// exceedsReusePeriod reports whether Options.ReusePeriod makes a peer dial again although l has a connection.
// A client keeps its control connections, because it would in a large archive too.
func (l *link) exceedsReusePeriod() bool {
	c := l.current
	return c != nil && c.exceedsReusePeriod() && c.endpoint.config.Identity.Role == protocol.RolePeer && time.Since(c.retainedAt) > c.endpoint.config.IdleTimeout
}

// applyReusePeriodLocked affects only the messages whose destinations are many in a large archive. Gossip and Raft have few.
func (l *link) applyReusePeriodLocked(message protocol.Message) {
	if _, isGroupRequest := message.(*protocol.GroupRequest); l.exceedsReusePeriod() && (isGroupRequest || IsHandoffOffer(message)) {
		l.current.drainLocked()
	}
}
