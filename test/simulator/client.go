package simulator

import (
	"cmp"
	"time"

	"custody/internal/core/directory"
	clientcore "custody/internal/core/operation"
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
	firstClientID        = 0xc0000
)

// client runs the shipped operations, and records them in the cluster's history.
type client struct {
	cluster    *cluster
	process    *simnet.Process
	table      *directory.Table
	router     *routing.Router
	operations *clientcore.Client

	contacts []protocol.PeerRecord // The contents of its cache.
	// variesOperations makes the client cancel some operations, repeat some that have no outcome, and split some reads.
	variesOperations  bool
	handshakeDuration time.Duration                        // If positive, each read needs a new connection whose handshake takes that much longer.
	lastSeen          map[protocol.ObjectID]versionedValue // The precondition of the next conditional write.
}

type versionedValue struct {
	version protocol.Version
	value   value
}

func (c *cluster) startClient(role protocol.Role) *client { return c.startClientWithCache(role, nil) }

// startClientWithCache starts a client whose profile lists the bootstrap members.
func (c *cluster) startClientWithCache(role protocol.Role, learned []protocol.PeerRecord) *client {
	c.counts["client"]++
	table, overrides := directory.NewTable(c.archive), map[protocol.PeerID]string{}
	if role == protocol.RoleAdministrator {
		table = c.createTable(c.bootstrapMembers)
	}
	process := c.startProcess(protocol.Caller{ID: protocol.PeerID(firstClientID + c.counts["client"]), Role: role}, "", table)
	resolveAddress := process.ResolveAddress
	process.ResolveAddress = func(peer protocol.PeerID) string { return cmp.Or(overrides[peer], resolveAddress(peer)) }
	cl := &client{cluster: c, process: process, table: table, lastSeen: map[protocol.ObjectID]versionedValue{}}
	config := routing.ClientConfig{
		LearnedContacts: learned, IsAdministrator: role == protocol.RoleAdministrator,
		OverrideAddress: func(peer protocol.PeerID, address string) { overrides[peer] = address },
		SaveContacts:    func(contacts []protocol.PeerRecord) { cl.contacts = contacts },
	}
	for _, record := range c.bootstrapMembers {
		config.ProfileContacts = append(config.ProfileContacts, routing.Contact{ID: record.ID, Address: record.Address})
	}
	cl.router = routing.NewClient(process.Reactor, table, config)
	process.Post(0, func() { cl.router.RefreshNow(func(error) {}) })
	cl.operations = clientcore.NewClient(clientcore.Config{
		Reactor: process.Reactor, Table: table, Router: cl.router, Uploader: cl, Role: role, WriteTimeout: operationTimeout, HolderCacheSize: holderCacheSize,
	})
	return cl
}

// watchOperation returns the function that ends the operation. Only the progress of a store's stream may extend a deadline.
func (cl *client) watchOperation(kind operationKind, done func()) (finish func()) {
	startedAt := cl.cluster.GetNow()
	return func() {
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
	routing.Call(cl.router, cl.cluster.getGroup(object), request, deadline-cl.cluster.GetNow(), callback)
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
