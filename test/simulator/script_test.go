package simulator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

// scriptSeedCount is the number of schedules under which each script runs.
const scriptSeedCount = 5

var (
	// spareShape has one group and enough other peers to replace several witnesses.
	spareShape = shape{peerCount: 11, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}
	// minimalShape has too few peers to replace an unreachable witness, so a script controls the configuration.
	minimalShape = shape{peerCount: 7, groupCount: 1, witnessCount: 5, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}
)

// runScript runs script on a new cluster under several seeds. Every check of the oracle is active throughout.
func runScript(t *testing.T, size shape, script func(*cluster)) {
	t.Helper()
	for seed := range testassert.ChooseSize[uint64](scriptSeedCount, 1) {
		if result := runScenario(seed, getTraceOutput(), func(*simnet.World) shape { return size }, script); result.Err != nil {
			t.Fatalf("seed %d: %v", seed, result.Err)
		}
	}
}

// runPausedScript is runScript on a loaded cluster whose rotation is paused until script returns. It then checks convergence.
func runPausedScript(t *testing.T, size shape, script func(*cluster)) {
	t.Helper()
	runScript(t, size, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		c.RunFor(2 * time.Second)
		c.waitForTrustedReplicas()
		script(c)
		c.endFaults()
		c.setRotationPaused(false)
		c.checkConvergence()
	})
}

// waitForTrustedReplicas waits for the end of the first restart check, which a lost message delays.
func (c *cluster) waitForTrustedReplicas() {
	isUntrusted := func(h *host) bool { return h.node.Witness.GetReplicaState(0).IsUntrusted }
	if slices.ContainsFunc(c.hosts, isUntrusted) {
		c.waitForCondition(15*time.Second, "every replica is trusted", func() bool { return !slices.ContainsFunc(c.hosts, isUntrusted) })
	}
}

// endFaults heals the network, and resumes or restarts every host that is not destroyed.
func (c *cluster) endFaults() {
	c.cuts = nil
	c.passMessages()
	for _, h := range c.hosts {
		h.process.Resume()
		h.startPeer()
	}
}

// messageFilter selects messages. from and to are nil for a client.
type messageFilter func(from, to *host, message protocol.Message) bool

// holdMessages withholds the selected messages from now on, and replaces any earlier filter.
// Each call of deliverHeld delivers a copy of those withheld so far.
func (c *cluster) holdMessages(isHeld messageFilter) (deliverHeld func()) {
	var held []func()
	c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		if !isHeld(c.hostsByID[from], c.hostsByID[to], envelope.Body.Message) {
			return false
		}
		held = append(held, deliver)
		return true
	}
	return func() {
		for _, deliver := range held {
			deliver()
		}
	}
}

// dropMessages drops the selected messages before the current filter sees them, until the next holdMessages.
func (c *cluster) dropMessages(isDropped messageFilter) {
	intercept := c.Intercept
	c.Intercept = func(from, to protocol.PeerID, envelope protocol.Envelope, deliver func()) bool {
		return isDropped(c.hostsByID[from], c.hostsByID[to], envelope.Body.Message) || intercept(from, to, envelope, deliver)
	}
}

func (c *cluster) passMessages() {
	c.holdMessages(func(_, _ *host, _ protocol.Message) bool { return false })
}

func isGroupRequest[Body protocol.Message](_, _ *host, message protocol.Message) bool {
	request, isRequest := message.(*protocol.GroupRequest)
	if !isRequest {
		return false
	}
	_, hasBody := request.Body.Message.(Body)
	return hasBody
}

// hasRaftMessage reports whether message carries a Raft message of one of the types, or of any type if none is given.
func hasRaftMessage(message protocol.Message, types ...raftpb.MessageType) bool {
	batch, isBatch := message.(*protocol.RaftBatch)
	if isBatch && len(batch.Packets) == 0 {
		idleType := raftpb.MsgHeartbeatResp
		if len(batch.IdleGroups) > 0 {
			idleType = raftpb.MsgHeartbeat
		}
		return len(types) == 0 || slices.Contains(types, idleType)
	}
	return isBatch && slices.ContainsFunc(batch.Packets, func(packet protocol.RaftPacket) bool {
		return len(types) == 0 || slices.Contains(types, decodeRaftMessage(packet).GetType())
	})
}

// waitForStep returns the next host that reaches a step, directly after that event.
func (c *cluster) waitForStep(expected step) (actor *host) {
	c.observeStep = func(actual step, h *host) {
		if actual == expected && actor == nil {
			actor = h
		}
	}
	c.assertTrue(c.RunUntil(2*time.Minute, func() bool { return actor != nil }), "no peer reached the step %q", expected)
	return actor
}

func (c *cluster) assertTrue(condition bool, format string, arguments ...any) {
	if !condition {
		c.failRun(format, arguments...)
	}
}

// waitForCondition is waitUntil for a predicate.
func (c *cluster) waitForCondition(timeout time.Duration, description string, condition func() bool) {
	c.waitUntil(timeout, func() error {
		if condition() {
			return nil
		}
		return errors.New("expected that " + description)
	})
}

func (c *cluster) listWitnesses() []*host {
	return c.listHosts(func(h *host) bool { return c.isWitness(h, 0) })
}

func (c *cluster) isWitness(h *host, group protocol.GroupID) bool {
	return c.oracle.groups[group].route.HasPeer(h.record.ID)
}

func isLeader(h *host) bool { return h.isRunning() && h.node.Witness.GetStatus().LeaderCount > 0 }

// getRoles waits until the only group has exactly one leader.
func (c *cluster) getRoles() (leader *host, followers []*host) {
	c.waitForCondition(time.Minute, "the group has one leader", func() bool { return len(c.listHosts(isLeader)) == 1 })
	return c.listHosts(isLeader)[0], slices.DeleteFunc(c.listWitnesses(), isLeader)
}

func (c *cluster) getHolder(object protocol.ObjectID) *host {
	return c.hostsByID[c.oracle.objects[object].record.GetHolder()]
}

func (c *cluster) storeFirstObject() (op *operation) {
	c.runOperations(1, func(cl *client, _ int, done func()) {
		op = cl.storeObjects(c.objects[:1], smallObjectSize, false, done)[0]
	})
	return op
}

func (c *cluster) deleteFirstObject() (op *operation) {
	c.runOperations(1, func(cl *client, _ int, done func()) { op = cl.deleteObject(c.objects[0], false, done) })
	return op
}

func (c *cluster) readFirstObject() (op *operation) {
	c.runOperations(1, func(cl *client, _ int, done func()) { op = cl.readObject(c.objects[0], done) })
	return op
}

func (c *cluster) assertResult(op *operation, expected result) *operation {
	c.assertTrue(op.result == expected, "operation %+v, expected the result %q", *op, expected)
	return op
}

func (c *cluster) assertFirstObjectIs(expected value) {
	read := c.assertResult(c.readFirstObject(), resultOK)
	c.assertTrue(read.value == expected, "read value %d, expected %d", read.value, expected)
}

// requestGroup sends one request from a client to group 0, and returns its reply.
func requestGroup[Reply protocol.Message](c *cluster, cl *client, request protocol.Message) (reply Reply, err error) {
	isDone := false
	cl.process.Run(func() {
		callGroup(cl, c.objects[0], request, c.GetNow()+operationTimeout, func(result Reply, resultErr error) {
			reply, err, isDone = result, resultErr, true
		})
	})
	if !c.RunUntil(2*operationTimeout, func() bool { return isDone }) {
		err = fmt.Errorf("%s never ended", protocol.GetMessageName(request))
	}
	return reply, err
}

// proposeEntry makes a client ask the leader for a log entry that changes no object, without waiting for the result.
// Each call names another unused transfer, because identical commands would share an entry.
func (c *cluster) proposeEntry(leader *host) {
	cl, unused := c.clients[0], 1<<32+protocol.TransferID(c.GetNow().Milliseconds())
	cl.process.Run(func() {
		cl.process.Reactor.Notify(leader.record.ID, &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.Abort{Transfer: unused}}})
	})
	c.RunFor(300 * time.Millisecond)
}

func (h *host) restartOnImage(image diskImage) {
	h.cutPower()
	h.disk.restoreImage(image)
	h.startPeer()
}

// catchViolation returns the violation that ended run if its message contains expectedText, or nil if run returned. Any other failure ends the scenario.
func catchViolation(expectedText string, run func()) error {
	err := catchFailure(run)
	if err != nil && (!strings.Contains(err.Error(), expectedText) || strings.HasPrefix(err.Error(), "panic")) {
		panic(violation{fmt.Errorf("%w, expected no failure but %q", err, expectedText)})
	}
	return err
}
