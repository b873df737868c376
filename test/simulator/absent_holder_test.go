package simulator

import (
	"testing"
	"time"

	clientcore "custody/internal/core/operation"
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

func TestReadReachesADistantHolderAfterItsReturn(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 40
	runPausedScript(t, size, func(c *cluster) {
		c.Conditions.MaxLatency = 5 * time.Millisecond
		holder, reader := c.getHolder(c.objects[0]), c.startClient(protocol.RoleReader)
		holder.crashPeer(true)
		for range 30 {
			c.measureRead(reader, false)
		}
		holder.startPeer()
		c.degradeLinks(func(h *host) bool { return h == holder }, func() time.Duration { return 150 * time.Millisecond })
		c.RunFor(5 * time.Minute)
		code, duration := c.measureRead(reader, false)
		if code != protocol.CodeOK {
			t.Errorf("5 minutes after the holder's return the read had code %s after %s, expected success within %s", code, duration, operationTimeout)
		}
	})
}

func TestListedHolderCostsFewRoundTripsAndIsReadAtItsReturn(t *testing.T) {
	t.Parallel()
	size := spareShape
	size.peerCount = 40
	runPausedScript(t, size, func(c *cluster) {
		c.Conditions.MaxLatency = 5 * time.Millisecond
		holder := c.getHolder(c.objects[0])
		holder.process.Pause()
		c.RunFor(5 * time.Minute)
		readers := []*client{c.startClient(protocol.RoleReader), c.startClient(protocol.RoleReader)}
		code, duration := c.measureRead(readers[0], false)
		c.assertTrue(code == protocol.CodeHolderUnreachable && duration < 200*time.Millisecond, "the read had code %s after %s, expected a refusal within 200 ms", code, duration)
		holder.process.Resume()
		code, _ = c.measureRead(readers[1], false)
		c.assertTrue(code == protocol.CodeOK, "the read at the holder's return had code %s, expected success", code)
	})
}

func TestReadWaitsForASlowHolderOnceAnotherPeerHasReturned(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		holder, reader := c.getHolder(c.objects[0]), c.startClient(protocol.RoleReader)
		other := c.listWitnesses()[0]
		pingOther := func() {
			reader.process.Post(0, func() { reader.operations.CheckPresence(other.process.Caller.ID, protocol.ObjectID{}, func(error) {}) })
		}
		holder.process.Pause()
		other.process.Pause()
		pingOther()
		code, _ := c.measureRead(reader, false)
		c.assertTrue(code == protocol.CodeHolderUnreachable, "the read of the paused holder had code %s, expected a refusal", code)
		other.process.Resume()
		pingOther()
		reader.process.Post(2*time.Second, holder.process.Resume)
		code, duration := c.measureRead(reader, false)
		c.assertTrue(code == protocol.CodeOK, "the read of a holder that answers after 2 s had code %s after %s, expected success", code, duration)
	})
}

func TestReadOfAnAbsentHolderEndsAtItsTimeout(t *testing.T) {
	t.Parallel()
	runPausedScript(t, spareShape, func(c *cluster) {
		const timeout = 2 * time.Second
		cl, holder := c.clients[0], c.getHolder(c.objects[0])
		c.addCut(func(from, to protocol.PeerID) bool { return from == cl.process.Caller.ID && to == holder.record.ID })
		c.assertResult(c.readFirstObject(), resultRefused)
		c.RunFor(time.Minute)
		var err error
		cl.process.Run(func() {
			read := cl.operations.NewRead(clientcore.ReadOptions{Object: c.objects[0], Timeout: timeout, Downloader: &readCall{client: cl}})
			read.Open(clientcore.Range{Length: 1}, nil, func(_ *protocol.ReadHeader, openErr error) { err = openErr })
		})
		c.RunFor(timeout + time.Millisecond)
		c.assertTrue(err != nil, "the read is still running after its timeout of %s", timeout)
	})
}
