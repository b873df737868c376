package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

// The group of one object suggests a fair load of 4 objects, whereas each peer holds about 90.
func TestStoppingPeerHandsOffTheCopiesOfSmallGroups(t *testing.T) {
	t.Parallel()
	size := shape{peerCount: 7, groupCount: 32, witnessCount: 3, objectCount: 32 * 20, clientCount: 2, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.loadObjects(smallObjectSize)
		kept := c.objects[0]
		var deleted []protocol.ObjectID
		for _, object := range c.objects[1:] {
			if c.getGroup(object) == c.getGroup(kept) {
				deleted = append(deleted, object)
			}
		}
		c.runOperations(len(deleted), func(cl *client, index int, done func()) { cl.deleteObject(deleted[index], false, done) })
		holder := c.getHolder(kept)
		holder.process.Run(holder.node.Holder.BeginStop)
		c.waitForCondition(20*time.Second, "the stopping peer has no copy", func() bool { return len(holder.disk.copies) == 0 })
	})
}
