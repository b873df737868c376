package multiraft

import (
	"slices"

	"custody/internal/core/statemachine"
	"custody/internal/protocol"
)

// checkpointPartSize is about what one event encodes.
const checkpointPartSize = 128 << 10

// checkpoint encodes the records that replace the whole witness log, one replica after another and over several events.
// Appends to the old log continue meanwhile, so a replica's record has its state at one instant and its later writes.
type checkpoint struct {
	images       []*replicaImage
	byReplica    map[*Replica]*replicaImage
	encodedCount int // Of images.
	monitorStore *monitorStore
}

type replicaImage struct {
	replica *Replica
	writes  []protocol.ReplicaWrite      // Empty until the image has begun. The first has the snapshot.
	encoder statemachine.SnapshotEncoder // Set while the snapshot is incomplete.
}

func (h *Host) beginCheckpoint() *checkpoint {
	c := &checkpoint{byReplica: map[*Replica]*replicaImage{}, monitorStore: h.monitorStore}
	for _, replica := range h.ordered {
		if replica.machine != nil {
			c.addReplica(replica)
		}
	}
	return c
}

func (c *checkpoint) addReplica(replica *Replica) {
	image := &replicaImage{replica: replica}
	c.images, c.byReplica[replica] = append(c.images, image), image
}

// recordWrite takes a write that the replica's state in memory already reflects.
func (c *checkpoint) recordWrite(replica *Replica, write protocol.ReplicaWrite) {
	if image := c.byReplica[replica]; image == nil {
		c.addReplica(replica)
	} else if len(image.writes) > 0 {
		image.writes = append(image.writes, write)
	}
}

// encodePart reports whether every image is complete.
func (c *checkpoint) encodePart() bool {
	for budget := checkpointPartSize; budget > 0 && c.encodedCount < len(c.images); {
		image := c.images[c.encodedCount]
		budget -= image.encodePart(budget)
		if image.encoder == nil {
			c.encodedCount++
		}
	}
	return c.encodedCount == len(c.images)
}

func (i *replicaImage) encodePart(budget int) (encodedSize int) {
	if i.replica.isDeleted {
		if i.encoder != nil {
			i.encoder.Cancel()
			i.encoder = nil
		}
		return 0
	}
	if len(i.writes) == 0 {
		i.writes, i.encoder = append(i.writes, i.replica.newWriteAfterSnapshot()), i.replica.machine.BeginSnapshot()
		i.replica.erasure = erasureState{checkpointed: i.replica.machine.GetLastErasure()}
		i.writes[0].Snapshot = make([]byte, 0, i.encoder.EstimateSize())
	}
	previous := i.writes[0].Snapshot
	extended, isLast := i.encoder.AppendPart(previous, len(previous)+budget)
	i.writes[0].Snapshot = extended
	if isLast {
		i.encoder = nil
	}
	return len(extended) - len(previous)
}

// listRecords requires that encodePart returned true in this event. It omits the replicas that have been deleted.
func (c *checkpoint) listRecords() (records [][]byte) {
	for _, image := range slices.DeleteFunc(c.images, func(image *replicaImage) bool { return image.replica.isDeleted }) {
		records, image.writes = append(records, encodeRecord(image.writes...)), nil // Only one snapshot at a time is in memory twice.
	}
	if selected := c.monitorStore.selectCheckpointRecords(); len(selected) > 0 {
		records = append(records, protocol.Encode(&protocol.WitnessRecord{MonitorRecords: selected}))
	}
	return records
}
