package simulator

import (
	"slices"
	"testing"
	"time"

	"custody/internal/core/holder"
	"custody/internal/protocol"
)

func TestBytesOfAZeroedLabelStayUntilItsGroupHasListedItsCopies(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 8, groupCount: 16, witnessCount: 3, objectCount: 80, clientCount: 1, epoch: 10 * time.Minute}
	for name, dropsQueries := range map[string]bool{"unreachable group": true, "lost notifications": false} {
		t.Run(name, func(t *testing.T) {
			runPausedScript(t, size, func(c *cluster) {
				getSecondGroupIndex := func(h *host) int {
					batches := h.disk.listBatches()
					return slices.IndexFunc(batches, func(batch holder.StoredBatch) bool { return batch.Group != batches[0].Group })
				}
				victim := c.listHosts(func(h *host) bool { return getSecondGroupIndex(h) >= 0 })[0]
				zeroed := victim.disk.listBatches()[getSecondGroupIndex(victim)]
				c.holdMessages(func(from, to *host, message protocol.Message) bool {
					switch message := message.(type) {
					case *protocol.CopyNotification:
						return to == victim && message.Group == zeroed.Group
					case *protocol.GroupRequest:
						return dropsQueries && from == victim && message.Group == zeroed.Group
					}
					return false
				})
				victim.crashPeer(false)
				victim.disk.zeroedLabels = []copyKey{getCopyKey(zeroed.Labels[0].GetRef())}
				victim.startPeer()
				c.RunFor(5 * time.Minute)
				c.passMessages()
				c.waitForCondition(time.Minute, "the holder reports the missing copy", func() bool { return len(victim.node.Holder.GetStatus().Damaged) == 1 })
				victim.disk.zeroedLabels = nil
				c.waitForCondition(time.Minute, "the holder has the copy", func() bool { return len(victim.node.Holder.GetStatus().Damaged) == 0 })
			})
		})
	}
}
