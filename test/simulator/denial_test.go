package simulator

import (
	"testing"
	"time"

	"custody/internal/core/routing"
	"custody/internal/protocol"
)

// A peer whose clock is ahead takes the client's certificate for expired.
func TestDenialOfAProxyIsFinalOnlyIfNoContactAcceptsTheClient(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.assertResult(c.storeFirstObject(), resultOK)
		c.RunFor(time.Minute)
		expectCode := func(denying []*host, expected protocol.Code) {
			cl := c.startClient(protocol.RoleReader)
			for _, h := range denying {
				h.process.IsRevoked = func(id protocol.PeerID) bool { return id == cl.process.Caller.ID }
			}
			actual := protocol.CodeInternal
			cl.process.Post(0, func() {
				routing.Call(cl.router, 0, &protocol.Locate{Object: c.objects[0]}, operationTimeout, func(_ *protocol.Location, err error) { actual = protocol.GetCode(err) })
			})
			c.RunFor(5 * time.Second)
			c.assertTrue(actual == expected, "the code is %s beside %d denying peers, expected %s", actual, len(denying), expected)
		}
		for index := range 4 * len(c.hosts) {
			expectCode([]*host{c.hosts[index%len(c.hosts)]}, protocol.CodeOK)
		}
		expectCode(c.hosts, protocol.CodeDenied)
	})
}
