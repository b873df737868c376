package simulator

import (
	"testing"
	"time"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

// chunkCollectionTimeout is the delay that L4 allows, for two leaders.
const chunkCollectionTimeout = uploadIdleTimeout + 15*time.Minute

// Half of the stores are large documents. Half of the seeds lose the majority of their group.
func TestChunkSeeds(t *testing.T) {
	runParitySeeds(t, 15, func(world *simnet.World) shape {
		size := drawRecoveryShape(world)
		size.storesChunks = true
		return size
	}, func(c *cluster) {
		if c.DrawChance(0.5) {
			runRandomFaults(c)
		} else {
			runRecoveryScenario(c)
			c.discardOrphanedChunks()
		}
		c.waitUntil(chunkCollectionTimeout, c.checkChunks)
		c.waitUntil(quiescenceTimeout, c.checkQuiescence)
	})
}

// discardOrphanedChunks first deletes the documents whose header is lost, because each might be a manifest.
func (c *cluster) discardOrphanedChunks() {
	var nameless []protocol.ObjectID
	for _, id := range c.objects {
		if object := c.oracle.objects[id]; object != nil && object.exists && len(object.record.Name) == 0 {
			nameless = append(nameless, id)
		}
	}
	c.runOperations(len(nameless), func(cl *client, index int, done func()) { cl.deleteObject(nameless[index], false, done) })
	_, err := requestGroup[*protocol.Done](c, c.startRecovery(c.findRunningHost(), recovery.Options{}).client, &protocol.DiscardOrphanedChunks{})
	c.assertNoError(err)
}
