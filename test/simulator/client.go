package simulator

import (
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/routing"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
)

const (
	operationTimeout = 20 * time.Second
	retryDelay       = 200 * time.Millisecond
	// directoryMaxAge is the age at which a client refreshes its directory before a retry.
	directoryMaxAge = 3 * time.Second
	pullCount       = 3
	firstClientID   = 0xc0000
)

// client follows the client side of the protocol, and records its operations in the cluster's history.
type client struct {
	cluster *cluster
	process *simnet.Process
	table   *directory.Table
	router  *routing.Router

	nextRefreshAt time.Duration
	holders       map[protocol.ObjectID]protocol.PeerID // Possibly stale.
	lastSeen      map[protocol.ObjectID]versionedValue  // The precondition of the next conditional write.
}

type versionedValue struct {
	version protocol.Version
	value   value
}

func (c *cluster) startClient(role protocol.Role) *client {
	c.counts["client"]++
	table := c.createTable(c.bootstrapMembers)
	process := c.startProcess(protocol.Caller{ID: protocol.PeerID(firstClientID + c.counts["client"]), Role: role}, "", table)
	return &client{
		cluster: c, process: process, table: table, router: routing.New(process.Reactor, table),
		holders: map[protocol.ObjectID]protocol.PeerID{}, lastSeen: map[protocol.ObjectID]versionedValue{},
	}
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

func (cl *client) scheduleRetry(retry func()) {
	cl.refreshDirectory()
	cl.process.Reactor.RunAfter(cl.process.Reactor.AddJitter(retryDelay), retry)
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

func (cl *client) createToken(object protocol.ObjectID) protocol.WriteToken {
	token := protocol.WriteToken{Since: cl.router.GetApplied(cl.cluster.getGroup(object))}
	for index := range token.Request {
		token.Request[index] = byte(cl.cluster.Random.Uint32())
	}
	return token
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

func (cl *client) endOperation(op *operation, outcome result) {
	cl.cluster.history.endOperation(op, outcome)
	cl.cluster.recordEvent(string(op.kind)+" "+string(outcome), "client", cl.process.Caller.ID, "object", op.object, "value", op.value)
}

// convertCode returns the result that a recorded per-object code means.
func convertCode(code protocol.Code) result {
	switch code {
	case protocol.CodeOK:
		return resultOK
	case protocol.CodeNotFound:
		return resultNotFound
	case protocol.CodePreconditionFailed:
		return resultPreconditionFailed
	default:
		return resultRefused
	}
}

func (cl *client) deleteObject(object protocol.ObjectID, isConditional bool, done func()) *operation {
	deadline := cl.cluster.GetNow() + operationTimeout
	op, precondition := cl.beginWrite(kindDelete, object, isConditional)
	finish := func(outcome result) {
		cl.endOperation(op, outcome)
		done()
	}
	callGroup(cl, object, &protocol.GetRecord{Object: object}, deadline, func(_ *protocol.Record, err error) {
		if protocol.GetCode(err) == protocol.CodeNoMajority {
			finish(resultRefused)
			return
		}
		command := &protocol.Delete{Token: cl.createToken(object), Object: object, Precondition: precondition}
		callGroup(cl, object, command, deadline, func(outcome *protocol.Outcome, err error) {
			if err != nil {
				finish(resultUnknown)
			} else {
				finish(convertCode(outcome.Codes[0]))
			}
		})
	})
	return op
}
