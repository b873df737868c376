package simulator

import (
	"slices"
	"testing"

	"custody/internal/protocol"
)

func TestBacklogOfEventsArrivesInBoundedPages(t *testing.T) {
	t.Parallel()
	const maxEventCount = 2 * protocol.MaxBatchCount
	size := spareShape
	size.objectCount = maxEventCount + 1
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.storeFirstObject()
		page, err := requestGroup[*protocol.EventPage](c, c.clients[0], &protocol.GetEvents{})
		c.assertNoError(err)
		for objects := range slices.Chunk(c.objects, 300) {
			c.runOperations(1, func(cl *client, _ int, done func()) { cl.storeObjects(objects, smallObjectSize, false, done) })
		}
		for seen := map[protocol.ObjectID]bool{}; len(seen) < size.objectCount; {
			page, err = requestGroup[*protocol.EventPage](c, c.clients[0], &protocol.GetEvents{After: page.Next})
			c.assertNoError(err)
			c.assertTrue(!page.HasGap && len(page.Events) > 0 && len(page.Events) <= maxEventCount,
				"a page has %d events and HasGap %t, expected 1 to %d and false", len(page.Events), page.HasGap, maxEventCount)
			for _, event := range page.Events {
				c.assertTrue(!seen[event.Object], "the store of object %s is in two pages", event.Object)
				seen[event.Object] = true
			}
		}
	})
}
