package simulator

import (
	"bytes"
	"io"
	"time"

	clientcore "custody/internal/core/operation"
	"custody/internal/protocol"
)

// storeObjects stores new values of size bytes in distinct objects of one group: one as Put does, and several as a bulk writer does.
func (cl *client) storeObjects(objects []protocol.ObjectID, size int64, isConditional bool, done func()) []*operation {
	return cl.submitStores(objects, size, isConditional, len(objects) > 1, done)
}

// importObjects stores as a bulk writer does, so that a new name commits before it has parity.
func (cl *client) importObjects(objects []protocol.ObjectID, size int64, done func()) []*operation {
	return cl.submitStores(objects, size, false, true, done)
}

func (cl *client) submitStores(objects []protocol.ObjectID, size int64, isConditional, isBulk bool, done func()) (operations []*operation) {
	finish, remainingCount := cl.watchOperation(kindStore, done), len(objects)
	batch := &clientcore.Batch{}
	for _, object := range objects {
		op, write := cl.createPublishingWrite(object, size, isConditional, isBulk, manifest{}, func() {
			if remainingCount--; remainingCount == 0 {
				finish()
			}
		})
		operations = append(operations, op)
		if len(objects) == 1 {
			cl.operations.SubmitWrite(write)
			return operations
		}
		for !batch.TryAdd(write) {
			cl.operations.StoreBatch(batch, func() {})
			batch = &clientcore.Batch{}
		}
	}
	cl.operations.StoreBatch(batch, func() {})
	return operations
}

func (cl *client) createWrite(object protocol.ObjectID, size int64, done func()) (*operation, *clientcore.Write) {
	return cl.createPublishingWrite(object, size, false, false, manifest{}, done)
}

func (cl *client) createPublishingWrite(object protocol.ObjectID, size int64, isConditional, isBulk bool, published manifest, done func()) (op *operation, write *clientcore.Write) {
	op, precondition := cl.beginWrite(kindStore, object, isConditional)
	name := protocol.SealedName{}.AppendSegment(append(make([]byte, cl.cluster.namePadding), object[:]...))
	item := protocol.StoreItem{Object: object, Name: name, Size: size, Digest: op.value.getDigest(), Precondition: precondition, IsRepeatable: isBulk}
	if object.IsChunk() {
		item.Name = nil
	} else if len(published.indexes) > 0 {
		item.Attributes, item.Chunks, cl.cluster.manifests[op.value] = published.getAttributes(), published.indexes, published
	}
	recordResult := func() {
		version, err := write.GetResult()
		if err == nil {
			cl.lastSeen[object] = versionedValue{version, op.value}
		}
		if write.IsProtected() {
			cl.cluster.oracle.checkProtectedWrite(op, version)
		}
		cl.endOperation(op, err)
		done()
	}
	write = clientcore.NewWrite(item, &bytes.Reader{}, func() {
		if _, err := write.GetResult(); protocol.GetCode(err) == protocol.CodeOutcomeUnknown && cl.drawVariation() {
			cl.process.Reactor.Defer(func() { write.ResolveOutcome(recordResult) })
		} else {
			recordResult()
		}
	})
	cl.scheduleInterruption(write.Abandon)
	return op, write
}

type bodyState uint8

const (
	bodyUnsent bodyState = iota
	bodySent
	bodyWithheld
)

// upload is the stream of a store.
type upload struct {
	*stream
	bodyStates []bodyState
}

// SendObjects implements operation.Uploader. The network may duplicate the stream.
func (cl *client) SendObjects(receiver protocol.PeerID, header *protocol.StreamHeader, bodies []io.WriterTo, done func(*protocol.Outcome, error)) clientcore.Upload {
	c, states := cl.cluster, make([]bodyState, len(bodies))
	readSource := func(index int) bool {
		if bodies[index] != nil && states[index] == bodyUnsent {
			states[index] = bodySent
		}
		return states[index] == bodySent
	}
	opened := c.openStream(cl.process, receiver, *header, readSource, func(reply protocol.Message, err error) {
		done(protocol.CastReply[*protocol.Outcome](reply, err))
	})
	if c.DrawChance(c.Conditions.DuplicateProbability) {
		cl.process.Reactor.RunAfter(c.DrawDuration(0, time.Second), func() {
			c.openStream(cl.process, receiver, *header, readSource, func(protocol.Message, error) {})
		})
	}
	return &upload{stream: opened, bodyStates: states}
}

// GetByteCount implements operation.Exchange.
func (u *upload) GetByteCount() int64 { return u.sentBytes + u.reportCount }

// WithholdObject implements operation.Upload.
func (u *upload) WithholdObject(index int) bool {
	if u.bodyStates[index] == bodyUnsent {
		u.bodyStates[index] = bodyWithheld
	}
	return u.bodyStates[index] == bodyWithheld
}
