package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

func TestCheckAsksFewSubstitutesForALatePeer(t *testing.T) {
	t.Parallel()
	runScript(t, shape{peerCount: 100, groupCount: 8, witnessCount: 5, objectCount: 1, epoch: time.Hour}, func(c *cluster) {
		c.RunFor(2 * time.Minute)
		witness := c.listWitnesses()[0].record.ID
		var asked []protocol.PeerID
		c.ObserveSend = func(sender *simnet.Process, to protocol.PeerID, envelope protocol.Envelope, _ int) {
			if _, isCheck := envelope.Body.Message.(*protocol.GetView); isCheck && sender.Caller.ID == witness && !slices.Contains(asked, to) {
				asked = append(asked, to)
			}
			if view, isView := envelope.Body.Message.(*protocol.View); isView && sender.Caller.ID == witness {
				c.assertTrue(view.IsConnected, "the lease of witness %s has expired", witness)
			}
		}
		c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
			_, isView := envelope.Body.Message.(*protocol.View)
			isLate := isView && to == witness && len(asked) > 0 && from == asked[0]
			if isLate {
				c.Schedule(5*time.Second, deliver)
			}
			return isLate
		}
		c.RunFor(2 * time.Minute)
		expected := directory.SampleSize/2 + 1 + 2
		c.assertTrue(len(asked) == expected, "witness %s asked %d peers, expected %d", witness, len(asked), expected)
	})
}
