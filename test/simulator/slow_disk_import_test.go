package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

const (
	importedDocumentSize = 1_000_000
	importStreamCount    = 8

	residentObjectCount = 300
)

var slowImportShape = shape{Parity: true, peerCount: 12, groupCount: 16, witnessCount: 5, objectCount: 1500, clientCount: 1, epoch: 10 * time.Minute}

// importFigures counts the results of the stores of an import.
type importFigures struct{ storedCount, failedCount int }

// startImport stores objects as a bulk writer does: in the order of the groups, and in one batch for each placement class.
func (c *cluster) startImport(objects []protocol.ObjectID) *importFigures {
	batches := make([][]protocol.ObjectID, c.groupCount*protocol.SlotCount)
	for _, id := range objects {
		index := int(c.getGroup(id))*protocol.SlotCount + int(id.GetSlot())
		batches[index] = append(batches[index], id)
	}
	batches = slices.DeleteFunc(batches, func(batch []protocol.ObjectID) bool { return len(batch) == 0 })
	figures, cl := &importFigures{}, c.clients[0]
	var storeNextBatch func()
	storeNextBatch = func() {
		var operations []*operation
		operations = cl.importObjects(batches[0], importedDocumentSize, func() {
			for _, op := range operations {
				if op.result == resultOK {
					figures.storedCount++
				} else {
					figures.failedCount++
				}
			}
			if len(batches) > 0 {
				storeNextBatch()
			}
		})
		batches = batches[1:]
	}
	for range importStreamCount {
		cl.process.Run(storeNextBatch)
	}
	return figures
}

func TestImportToSlowDisksSucceedsAndYieldsToAnEvacuation(t *testing.T) {
	t.Parallel()
	runOneSeed(t, slowImportShape, func(c *cluster) {
		c.links.isUnlimited = true
		c.storeLargeDocuments(c.objects[:residentObjectCount], slowDiskDocumentSize)
		c.RunFor(time.Minute)
		c.setDiskRates(slowDiskRate)
		figures := c.startImport(c.objects[residentObjectCount:])
		c.RunFor(time.Minute)
		holder, startedAt := c.findFullestHolder(), c.GetNow()
		byteCount := holder.node.Holder.GetStatus().ByteCount
		holder.setState(protocol.PeerDanger)
		isEmpty := c.RunUntil(time.Minute, holder.node.IsEmpty)
		t.Logf("evacuation of %d bytes: empty %t after %s; import: %+v", byteCount, isEmpty, c.GetNow()-startedAt, *figures)
		c.assertTrue(isEmpty, "the peer in danger is not empty after a minute")
		c.assertTrue(figures.failedCount == 0 && figures.storedCount >= 200, "the import has %+v, expected at least 200 stored and 0 failed", *figures)
	})
}

// A single write gets its own stripe, so one encoder writes 2.75 times its size, and every row is then written again elsewhere.
func TestKnownIssueSingleWritesToSlowDisksWaitTooLongForParity(t *testing.T) {
	t.Parallel()
	const writerCount, documentSize = 6, 8_000_000
	var violation error
	runOneSeed(t, slowImportShape, func(c *cluster) {
		c.links.isUnlimited = true
		c.storeLargeDocuments(c.objects[:residentObjectCount], slowDiskDocumentSize)
		c.RunFor(time.Minute)
		c.setDiskRates(slowDiskRate)
		cl, objects := c.clients[0], c.objects[residentObjectCount:]
		var figures importFigures
		var writeNextObject func()
		writeNextObject = func() {
			next := objects[:1]
			objects = objects[1:]
			var operations []*operation
			operations = cl.storeObjects(next, documentSize, false, func() {
				if operations[0].result == resultOK {
					figures.storedCount++
				} else {
					figures.failedCount++
				}
				writeNextObject()
			})
		}
		for range writerCount {
			cl.process.Run(writeNextObject)
		}
		c.RunFor(150 * time.Second)
		if figures.failedCount > 0 {
			violation = fmt.Errorf("the writes have %+v, expected that none fails", figures)
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}
