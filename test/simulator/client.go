package simulator

import (
	"time"

	"custody/internal/core/directory"
	clientcore "custody/internal/core/operation"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

const (
	operationTimeout = 20 * time.Second
	// connectionTimeout is the time after which a data connection without a reply breaks.
	connectionTimeout = 5 * time.Second
	holderCacheSize   = 256
	// A client of a workload cancels an operation with interruptionChance, within maxInterruptionDelay of its start.
	interruptionChance   = 0.15
	maxInterruptionDelay = 500 * time.Millisecond
	// directoryMaxAge is the age at which a client refreshes its directory before a retry.
	directoryMaxAge = 3 * time.Second
	pullCount       = 3
	firstClientID   = 0xc0000
)

// client runs the shipped operations, and records them in the cluster's history.
type client struct {
	cluster    *cluster
	process    *simnet.Process
	table      *directory.Table
	router     *routing.Router
	operations *clientcore.Client

	nextRefreshAt time.Duration
	// variesOperations makes the client cancel some operations, repeat some that have no outcome, and split some reads.
	variesOperations bool
	lastSeen         map[protocol.ObjectID]versionedValue // The precondition of the next conditional write.
}

type versionedValue struct {
	version protocol.Version
	value   value
}

func (c *cluster) startClient(role protocol.Role) *client {
	c.counts["client"]++
	table := c.createTable(c.bootstrapMembers)
	process := c.startProcess(protocol.Caller{ID: protocol.PeerID(firstClientID + c.counts["client"]), Role: role}, "", table)
	cl := &client{cluster: c, process: process, table: table, router: routing.New(process.Reactor, table), lastSeen: map[protocol.ObjectID]versionedValue{}}
	cl.operations = clientcore.NewClient(clientcore.Config{
		Reactor: process.Reactor, Table: table, Router: cl.router, Uploader: cl, Role: role, WriteTimeout: operationTimeout, HolderCacheSize: holderCacheSize,
	})
	return cl
}

// refreshDirectory pulls in the background from a few peers, unless it did so recently.
func (cl *client) refreshDirectory() {
	if now := cl.cluster.GetNow(); now >= cl.nextRefreshAt {
		cl.nextRefreshAt = now + directoryMaxAge
		peerCount := cl.table.GetPeerCount()
		start := cl.cluster.Random.IntN(peerCount)
		for offset := range pullCount {
			directory.Synchronize(cl.process.Reactor, cl.table, cl.table.GetPeerAt((start+offset)%peerCount).ID, func(error) {})
		}
	}
}

// watchOperation refreshes the directory while an operation is slow, as a session does, and returns the function that ends
// the operation. Only the progress of a store's stream may extend a deadline.
func (cl *client) watchOperation(kind operationKind, done func()) (finish func()) {
	var timer *reactor.Timer
	timer = cl.process.Reactor.RunAfter(time.Second, func() {
		cl.refreshDirectory()
		timer.Reset(time.Second)
	})
	startedAt := cl.cluster.GetNow()
	return func() {
		timer.Stop()
		if duration := cl.cluster.GetNow() - startedAt; kind != kindStore && duration > operationTimeout {
			cl.cluster.failRun("a %s took %s, expected at most %s", kind, duration, operationTimeout)
		}
		cl.process.Reactor.Defer(done)
	}
}

func (cl *client) drawVariation() bool { return cl.variesOperations && cl.cluster.DrawChance(0.5) }

func (cl *client) scheduleInterruption(cancel func()) {
	if cl.variesOperations && cl.cluster.DrawChance(interruptionChance) {
		cl.process.Reactor.RunAfter(cl.cluster.DrawDuration(0, maxInterruptionDelay), cancel)
	}
}

// callGroup sends a request to an object's group, which has until deadline to answer.
func callGroup[Reply protocol.Message](
	cl *client, object protocol.ObjectID, request protocol.Message, deadline time.Duration, callback func(Reply, error),
) {
	const refreshInterval = 4 * time.Second
	timeout := min(deadline-cl.cluster.GetNow(), refreshInterval)
	routing.Call(cl.router, cl.cluster.getGroup(object), request, timeout, func(reply Reply, err error) {
		if protocol.GetCode(err) == protocol.CodeNoMajority && cl.cluster.GetNow() < deadline {
			cl.refreshDirectory()
			callGroup(cl, object, request, deadline, callback)
		} else {
			callback(reply, err)
		}
	})
}

// beginWrite records the call of a write. A conditional one expects what the client last saw.
func (cl *client) beginWrite(kind operationKind, object protocol.ObjectID, isConditional bool) (*operation, protocol.Precondition) {
	seen := cl.lastSeen[object]
	op := cl.cluster.history.beginOperation(operation{kind: kind, object: object, isConditional: isConditional, expected: seen.value})
	if isConditional {
		return op, protocol.Precondition{Condition: protocol.ConditionVersion, Version: seen.version}
	}
	return op, protocol.Precondition{}
}

func (cl *client) endOperation(op *operation, err error) {
	outcome := convertCode(protocol.GetCode(err))
	cl.cluster.history.endOperation(op, outcome)
	cl.cluster.recordEvent(string(op.kind)+" "+string(outcome), "client", cl.process.Caller.ID, "object", op.object, "value", op.value, "error", err)
}

// convertCode returns the result that the code of an operation means.
func convertCode(code protocol.Code) result {
	switch code {
	case protocol.CodeOK:
		return resultOK
	case protocol.CodeNotFound:
		return resultNotFound
	case protocol.CodePreconditionFailed:
		return resultPreconditionFailed
	case protocol.CodeOutcomeUnknown:
		return resultUnknown
	default:
		return resultRefused
	}
}

func (cl *client) deleteObject(object protocol.ObjectID, isConditional bool, done func()) *operation {
	op, precondition := cl.beginWrite(kindDelete, object, isConditional)
	cl.runDeletion(op, &clientcore.Deletion{Object: object, Precondition: precondition}, cl.drawVariation(), done)
	return op
}

// runDeletion runs once more after an unknown outcome if mayRepeat is set.
func (cl *client) runDeletion(op *operation, deletion *clientcore.Deletion, mayRepeat bool, done func()) {
	var result error
	finish := cl.watchOperation(kindDelete, func() {
		if mayRepeat && protocol.GetCode(result) == protocol.CodeOutcomeUnknown {
			cl.runDeletion(op, deletion, false, done)
			return
		}
		cl.endOperation(op, result)
		done()
	})
	cl.scheduleInterruption(cl.operations.StartDeletion(deletion, operationTimeout, func(err error) {
		result = err
		finish()
	}))
}
