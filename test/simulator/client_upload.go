package simulator

import (
	"time"

	"custody/internal/protocol"
)

const (
	maxUploadChunkCount = 4
	uploadIdleTimeout   = 30 * time.Second
)

// manifest is what the header and the body of a large document's version would say.
type manifest struct {
	upload  protocol.ChunkPrefix
	indexes []protocol.ChunkIndex
}

// getAttributes returns nil for the zero value, which stands for any other object.
func (m manifest) getAttributes() []byte {
	return protocol.ManifestLink{Upload: m.upload, ChunkCount: len(m.indexes)}.AppendTo(nil)
}

func (c *cluster) getManifest(label protocol.Label) manifest {
	if label.Object.IsParity() {
		return manifest{}
	}
	return c.manifests[getValue(label.Digest)]
}

// uploadDocument stores some chunks, and then publishes those that have succeeded, ends the upload, or abandons it.
func (cl *client) uploadDocument(object protocol.ObjectID, isConditional bool, done func()) {
	c := cl.cluster
	c.counts["upload"]++
	upload := protocol.NewChunkID(object, c.archive.GroupCount, protocol.UploadID(c.counts["upload"]), 0).GetChunkPrefix()
	command := &protocol.OpenUpload{Upload: upload, Object: object, IdleTimeout: uploadIdleTimeout}
	callGroup(cl, object, command, c.GetNow()+operationTimeout, func(_ *protocol.OpenedUpload, err error) {
		if err != nil {
			done()
			return
		}
		cl.storeChunks(upload, func(stored manifest) { cl.finishUpload(object, stored, isConditional, done) })
	})
}

func (cl *client) storeChunks(upload protocol.ChunkPrefix, done func(stored manifest)) {
	random := cl.cluster.Random
	operations := make([]*operation, 1+random.IntN(maxUploadChunkCount))
	firstIndex, remainingCount := random.IntN(protocol.SlotCount), len(operations)
	for offset := range operations {
		op, write := cl.createWrite(upload.GetChunkID(protocol.ChunkIndex(firstIndex+offset)), smallObjectSize, func() {
			if remainingCount--; remainingCount > 0 {
				return
			}
			stored := manifest{upload: upload}
			for _, op := range operations {
				if op.result == resultOK {
					stored.indexes = append(stored.indexes, op.object.GetChunkIndex())
				}
			}
			cl.process.Reactor.Defer(func() { done(stored) })
		})
		operations[offset] = op
		cl.operations.SubmitWrite(write)
	}
}

func (cl *client) finishUpload(object protocol.ObjectID, stored manifest, isConditional bool, done func()) {
	c := cl.cluster
	endUpload := func(done func()) {
		callGroup(cl, object, &protocol.EndUpload{Upload: stored.upload}, c.GetNow()+operationTimeout, func(*protocol.Done, error) { done() })
	}
	switch draw := c.Random.Float64(); {
	case len(stored.indexes) == 0 || draw < 0.15:
		c.recordEvent("upload abandoned", "object", object)
		done()
	case draw < 0.25:
		endUpload(done)
	default:
		_, write := cl.createPublishingWrite(object, smallObjectSize, isConditional, false, stored, cl.watchOperation(kindStore, done))
		cl.operations.SubmitWrite(write)
		if draw < 0.4 { // The end competes with the commit.
			cl.process.Reactor.RunAfter(c.DrawDuration(0, 8*c.Conditions.MaxLatency), func() { endUpload(func() {}) })
		}
	}
}
