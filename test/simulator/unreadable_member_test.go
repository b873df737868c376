package simulator

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestUnreadableHolderDelaysOnlyTheParityOfItsOwnDocuments(t *testing.T) {
	t.Parallel()
	size := shape{Parity: true, peerCount: 24, groupCount: 1, witnessCount: 5, objectCount: 512, clientCount: 1, epoch: 10 * time.Minute}
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjectsByClass(smallObjectSize)
		failing := c.getHolder(c.objects[0])
		failing.dropsStreams = true // It still answers pings.
		expected := len(c.objects) - countKind(protocol.KindDocument, failing)
		c.RunFor(2 * time.Minute) // The leader waits for further stores during the first.
		c.assertTrue(c.countProtectedObjects() == expected, "%d documents are protected, expected the %d of the other holders", c.countProtectedObjects(), expected)
	})
}
