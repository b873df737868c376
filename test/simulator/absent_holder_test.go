package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestClientWaitsOnlyOnceForAnAbsentHolder(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 40
	runPausedScript(t, size, func(c *cluster) {
		holder, reader := c.getHolder(c.objects[0]), c.startClient(protocol.RoleReader)
		expectRead := func(description string, cl *client, expected protocol.Code, limit time.Duration) {
			code, duration := c.measureRead(cl, false)
			c.assertTrue(code == expected && duration <= limit, "%s had code %s after %s, expected %s within %s", description, code, duration, expected, limit)
		}
		holder.process.Pause()
		expectRead("the first read", reader, protocol.CodeHolderUnreachable, operationTimeout)
		expectRead("the second read", reader, protocol.CodeHolderUnreachable, time.Second)
		holder.process.Resume()
		c.RunFor(100 * time.Millisecond)
		expectRead("the read after the holder's return", reader, protocol.CodeOK, operationTimeout)

		holder.process.Pause()
		c.RunFor(5 * time.Minute)
		expectRead("a new client's read", c.startClient(protocol.RoleReader), protocol.CodeHolderUnreachable, 1500*time.Millisecond)
	})
}
