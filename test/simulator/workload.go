package simulator

import (
	"slices"
	"time"

	"custody/internal/core/timing"
	"custody/internal/protocol"
)

const (
	smallObjectSize = 4 << 10
	largeObjectSize = 3 << 20
	maxStoreBatch   = 4
)

// workload keeps every client busy with random operations, one at a time.
type workload struct {
	cluster     *cluster
	maxIdleTime time.Duration
	activeCount int
	isStopped   bool
}

func (c *cluster) startWorkload(maxIdleTime time.Duration) *workload {
	w := &workload{cluster: c, maxIdleTime: maxIdleTime, activeCount: len(c.clients)}
	for _, cl := range c.clients {
		cl.variesOperations = true
		w.scheduleOperation(cl)
	}
	return w
}

// stopWorkload returns once every operation has ended.
func (w *workload) stopWorkload() {
	w.isStopped = true
	timeout := operationTimeout + streamStallTimeout + streamReplyTimeout
	if w.cluster.Parity { // A staged store extends its deadline once.
		timeout += maxStoreBatch * largeObjectSize * timing.ParityDurationPerByte
	}
	if w.cluster.storesChunks { // An upload is three operations in turn.
		timeout *= 3
	}
	if !w.cluster.RunUntil(timeout, func() bool { return w.activeCount == 0 }) {
		w.cluster.failRun("%d client operations never ended", w.activeCount)
	}
}

func (w *workload) scheduleOperation(cl *client) {
	cl.process.Post(w.cluster.DrawDuration(0, w.maxIdleTime), func() {
		if w.isStopped {
			cl.variesOperations = false
			w.activeCount--
		} else {
			w.startOperation(cl, func() { w.scheduleOperation(cl) })
		}
	})
}

func (w *workload) startOperation(cl *client, done func()) {
	c := w.cluster
	// Low indexes are much busier than high ones.
	index := c.Random.IntN(1 + c.Random.IntN(1+c.Random.IntN(len(c.objects))))
	switch draw := c.Random.Float64(); {
	case draw < 0.5:
		cl.readObject(c.objects[index], done)
	case draw < 0.62:
		cl.deleteObject(c.objects[index], c.DrawChance(0.3), done)
	case draw < 0.85 && c.storesChunks:
		cl.uploadDocument(c.objects[index], c.DrawChance(0.3), done)
	default:
		size := int64(smallObjectSize)
		if c.DrawChance(0.1) {
			size = largeObjectSize
		}
		cl.storeObjects(c.listGroupObjects(index, 1+c.Random.IntN(1+c.Random.IntN(maxStoreBatch))), size, c.DrawChance(0.3), done)
	}
}

// listGroupObjects returns up to count objects of one group, starting with the object at index.
func (c *cluster) listGroupObjects(index, count int) (objects []protocol.ObjectID) {
	for ; index < len(c.objects) && len(objects) < count; index += c.groupCount {
		objects = append(objects, c.objects[index])
	}
	return objects
}

// runOperations starts one call for each index below count, spread over the clients, and returns when all have ended.
func (c *cluster) runOperations(count int, start func(cl *client, index int, done func())) {
	activeCount := count
	for index := range count {
		cl := c.clients[index%len(c.clients)]
		cl.process.Run(func() { start(cl, index, func() { activeCount-- }) })
	}
	if !c.RunUntil(operationTimeout+streamStallTimeout+streamReplyTimeout, func() bool { return activeCount == 0 }) {
		c.failRun("%d client operations never ended", activeCount)
	}
}

// loadObjects imports every object, in one batch per group.
func (c *cluster) loadObjects(size int64) {
	var operations []*operation
	c.runOperations(min(c.groupCount, len(c.objects)), func(cl *client, index int, done func()) {
		operations = append(operations, cl.importObjects(c.listGroupObjects(index, protocol.MaxBatchCount), size, done)...)
	})
	if index := slices.IndexFunc(operations, func(op *operation) bool { return op.result != resultOK }); index >= 0 {
		c.failRun("a store without faults did not succeed: %+v", *operations[index])
	}
}
