package records

import (
	"time"

	"custody/internal/protocol"
)

// collectionTotals has what the summaries need to evaluate each object by the epoch of its collection.
type collectionTotals struct {
	states     protocol.CollectionSet
	byteCounts map[protocol.CollectionID]int64
}

// SetCollections must follow each change of the ledger's collections.
func (t *Table) SetCollections(states protocol.CollectionSet) { t.collections.states = states }

// GetRestingByteCount returns the bytes that do not move in one epoch of the archive, because their collections have longer ones.
func (t *Table) GetRestingByteCount(archiveEpoch time.Duration) (byteCount int64) {
	for id, stored := range t.collections.byteCounts {
		byteCount += t.collections.getRestingPart(id, archiveEpoch, stored)
	}
	return byteCount
}

// ExceedsHold reports whether this replica has known an object on its holder for too long. maxHoldDuration is as in Summarize.
func (t *Table) ExceedsHold(source *Object, maxHoldDuration time.Duration) bool {
	return t.MeasureHold(source) > maxHoldDuration+t.collections.getEpochExtension(source.Label.Object.GetCollection(), maxHoldDuration-protocol.GracePeriod)
}

func (c *collectionTotals) addBytes(id protocol.CollectionID, byteCount int64) {
	if id == protocol.NoCollection {
		return
	}
	if c.byteCounts == nil {
		c.byteCounts = map[protocol.CollectionID]int64{}
	}
	c.byteCounts[id] += byteCount
}

func (c *collectionTotals) getEpochExtension(id protocol.CollectionID, archiveEpoch time.Duration) time.Duration {
	if epoch := c.states.FindByID(id).Epoch; epoch > 0 {
		return max(epoch-archiveEpoch, 0)
	}
	return 0
}

func (c *collectionTotals) getRestingPart(id protocol.CollectionID, archiveEpoch time.Duration, byteCount int64) int64 {
	extension := c.getEpochExtension(id, archiveEpoch)
	return int64(float64(byteCount) * float64(extension) / float64(max(archiveEpoch+extension, 1)))
}
