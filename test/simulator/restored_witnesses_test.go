package simulator

import (
	"errors"
	"slices"
	"testing"
	"time"

	clientcore "custody/internal/core/operation"
	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/core/witness"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

// hostBackup is the contents of a host's disk.
type hostBackup struct {
	host      *host
	image     diskImage
	tableFile []byte
}

func (c *cluster) backUpWitnesses() (backups []hostBackup) {
	for _, h := range c.listWitnesses() {
		backups = append(backups, hostBackup{h, h.disk.takeImage(), h.table.Encode()})
	}
	return backups
}

// restoreWitnesses starts the hosts from their backups. The oracle does not follow them, because their log forks the group's.
func (c *cluster) restoreWitnesses(backups []hostBackup) (restored []*host) {
	for _, backup := range backups {
		h := backup.host
		h.cutPower()
		h.disk.restoreImage(backup.image)
		h.tableFile, h.record.State, restored = backup.tableFile, protocol.PeerActive, append(restored, h)
		h.startPeer()
		h.node.Witness.ObserveApplied(nil)
	}
	return restored
}

// cutOffFromPeers cuts the links between hosts and the other peers, but not those to the clients.
func (c *cluster) cutOffFromPeers(hosts []*host) {
	c.addCut(func(from, to protocol.PeerID) bool {
		sender, receiver := c.hostsByID[from], c.hostsByID[to]
		return sender != nil && receiver != nil && slices.Contains(hosts, sender) != slices.Contains(hosts, receiver)
	})
}

// restoreWitnessesOfMovedGroup moves the group to other peers, stores the object, and restores the former witnesses from a backup that precedes both.
// They reach no other peer, and the views of the other peers reach a client last. It returns a client that was idle since the backup.
func (c *cluster) restoreWitnessesOfMovedGroup() (idle *client) {
	c.setRotationPaused(true)
	c.assertResult(c.readFirstObject(), resultNotFound)
	c.RunFor(time.Minute)
	idle = c.clients[0]
	c.moveGroupAndRestoreWitnesses()
	return idle
}

// moveGroupAndRestoreWitnesses is restoreWitnessesOfMovedGroup from the backup on. It replaces the first client.
func (c *cluster) moveGroupAndRestoreWitnesses() {
	backups := c.backUpWitnesses()
	for _, backup := range backups {
		backup.host.setState(protocol.PeerDanger)
		c.waitForCondition(time.Minute, "the former witness is empty", backup.host.node.IsEmpty)
	}
	c.clients[0] = c.startClient(protocol.RoleWriter)
	c.assertResult(c.storeFirstObject(), resultOK)
	restored := c.restoreWitnesses(backups)
	c.cutOffFromPeers(restored)
	c.Intercept = func(from, to protocol.PeerID, _ protocol.Envelope, deliver func()) bool {
		isDelayed := c.hostsByID[to] == nil && !slices.Contains(restored, c.hostsByID[from])
		if isDelayed {
			c.Schedule(400*time.Millisecond, deliver)
		}
		return isDelayed
	}
	c.waitForCondition(20*time.Second, "a restored witness leads", func() bool { return slices.ContainsFunc(restored, isLeader) })
	c.RunFor(2 * time.Second)
}

var unmonitoredShape = shape{lacksMonitors: true, peerCount: 7, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: 10 * time.Second}

var restoreShape = shape{lacksMonitors: true, peerCount: 9, groupCount: 1, witnessCount: 3, objectCount: 1, clientCount: 1, epoch: time.Hour}

func TestClientsAcceptNoAnswerOfRestoredWitnessesWhoseGroupHasMoved(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.clients[0] = c.restoreWitnessesOfMovedGroup()
		c.assertFirstObjectIs(1)
		for range 4 {
			c.clients[0] = c.startClient(protocol.RoleReader)
			c.assertFirstObjectIs(1)
		}
	})
}

func TestWitnessThatANewerRouteOmitsAnswersNoRequest(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		c.restoreWitnessesOfMovedGroup()
		route := c.oracle.groups[0].route
		for _, h := range c.listHosts(func(h *host) bool { return h.disk.wasRestored }) {
			var body protocol.Message
			h.process.Run(func() { h.table.Routes.MergeGroupConfig(route) })
			caller := c.StartProcess(protocol.Caller{ID: firstClientID, Role: protocol.RoleReader}, "")
			caller.Run(func() {
				request := &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ReadReplica{}}}
				reactor.Call(caller.Reactor, h.record.ID, request, time.Second, func(response *protocol.GroupResponse, err error) {
					c.assertNoError(err)
					body = response.Body.Message
				})
			})
			c.RunFor(time.Second)
			refusal, isRefusal := body.(*protocol.Error)
			c.assertTrue(isRefusal && refusal.Code == protocol.CodeNotWitness, "peer %s answered %+v, expected not_witness", h, body)
		}
	})
}

func TestRestoredWitnessesThatANewerRouteListsAnswerNothing(t *testing.T) {
	t.Parallel()
	for name, entryCount := range map[string]int{"before the route's position": 0, "beyond it": 10} {
		t.Run(name, func(t *testing.T) {
			runScript(t, restoreShape, func(c *cluster) {
				c.setRotationPaused(true)
				c.assertResult(c.readFirstObject(), resultNotFound)
				backups := c.backUpWitnesses()
				backups[0].host.setState(protocol.PeerDanger)
				c.waitForCondition(time.Minute, "the former witness is empty", backups[0].host.node.IsEmpty)
				c.assertResult(c.storeFirstObject(), resultOK)
				c.RunFor(5 * time.Second)
				witnesses := c.listWitnesses()
				restored := c.restoreWitnesses(backups)
				replacement := slices.DeleteFunc(witnesses, func(h *host) bool { return slices.Contains(restored, h) })[0]
				replacement.crashPeer(false)
				c.cutOffFromPeers(restored)
				c.RunFor(10 * time.Second)
				for range entryCount {
					c.proposeEntry(c.listHosts(isLeader)[0])
				}
				c.cuts = nil
				c.RunFor(40 * time.Second)
				c.assertResult(c.readFirstObject(), resultRefused)
				c.clients[0] = c.startClient(protocol.RoleWriter)
				c.assertResult(c.readFirstObject(), resultRefused)
			})
		})
	}
}

func TestRecreatedReplicasOfAGroupThatHasRunDoNotVote(t *testing.T) {
	t.Parallel()
	runScript(t, unmonitoredShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		backups := c.backUpWitnesses()
		for index, backup := range backups {
			backups[index].image.records, backups[index].tableFile = witness.EncodeBootstrapRecords(backup.host.record.ID, c.bootstrapRoutes, protocol.NewestFormat), nil
		}
		c.restoreWitnesses(backups)
		c.RunFor(time.Minute)
		c.assertResult(c.readFirstObject(), resultRefused)
	})
}

func TestKnownIssueRestoreOfEveryWitnessAndMonitorUndoesWrites(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, unmonitoredShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.assertResult(c.readFirstObject(), resultNotFound)
		backups := c.backUpWitnesses()
		c.assertResult(c.storeFirstObject(), resultOK)
		c.getHolder(c.objects[0]).crashPeer(true)
		c.restoreWitnesses(backups)
		c.RunFor(time.Minute)
		if c.readFirstObject().result == resultNotFound {
			violation = errors.New("an acknowledged store is not found")
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

func TestKnownIssueRestoredWitnessesThatReachNoOtherPeerAnswerANewClient(t *testing.T) {
	t.Parallel()
	var violation error
	runScript(t, restoreShape, func(c *cluster) {
		c.restoreWitnessesOfMovedGroup()
		c.clients[0] = c.startClient(protocol.RoleReader)
		c.addCut(func(from, to protocol.PeerID) bool {
			return from == c.clients[0].process.Caller.ID && !c.hostsByID[to].disk.wasRestored
		})
		if c.readFirstObject().result == resultNotFound {
			violation = errors.New("an acknowledged store is not found")
		}
	})
	testassert.ExpectKnownIssue(t, violation)
}

// The restored witnesses are most of the peers, and were the last to answer the client, which reaches all peers after its absence.
func TestClientFindsTheCurrentWitnessesAfterASuspensionOrAnOutage(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.peerCount, size.witnessCount = 11, 7
	for name, beginAbsence := range map[string]func(*cluster, *client) (end func()){
		"suspension": func(_ *cluster, cl *client) func() {
			cl.process.Pause()
			return cl.process.Resume
		},
		"suspension of the monotonic clock during a comparison": func(c *cluster, cl *client) func() {
			confirmationCount := 0
			c.ObserveSend = func(sender *simnet.Process, _ protocol.PeerID, envelope protocol.Envelope, _ int) {
				if query, isQuery := envelope.Body.Message.(*protocol.GetView); isQuery && query.ConfirmsLease && sender == cl.process {
					confirmationCount++
				}
			}
			c.assertTrue(c.RunUntil(time.Minute, func() bool { return confirmationCount >= 3 }), "the client has started no comparison")
			cl.process.Pause()
			pausedAt := c.GetNow()
			return func() {
				cl.process.RewindClocks(c.GetNow() - pausedAt)
				cl.process.WallClockOffset += c.GetNow() - pausedAt
				cl.process.Resume()
				c.RunFor(100 * time.Millisecond)
			}
		},
		"outage": func(c *cluster, cl *client) func() {
			return c.addCut(func(from, to protocol.PeerID) bool { return from == cl.process.Caller.ID || to == cl.process.Caller.ID })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, size, func(c *cluster) {
				c.setRotationPaused(true)
				founders, absent := c.listWitnesses(), c.startClient(protocol.RoleWriter)
				c.clients[0] = absent
				removeCut := c.addCut(func(from, to protocol.PeerID) bool {
					return from == absent.process.Caller.ID && !slices.Contains(founders, c.hostsByID[to])
				})
				c.assertResult(c.readFirstObject(), resultNotFound)
				c.RunFor(time.Minute)
				endAbsence := beginAbsence(c, absent)
				removeCut()
				c.moveGroupAndRestoreWitnesses()
				c.RunFor(40 * time.Second)
				endAbsence()
				c.clients[0] = absent
				first := c.readFirstObject()
				c.assertTrue(first.result == resultRefused || first.value == 1, "the first read is %+v, expected a refusal or the stored value", *first)
				c.RunFor(30 * time.Second)
				c.assertFirstObjectIs(1)
			})
		})
	}
}

func TestComparisonGivesItsLastCandidateTheWholeGracePeriod(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.peerCount = 40
	runScript(t, size, func(c *cluster) {
		c.RunFor(10 * time.Second)
		reader, answering, lastAskedAt := c.startClient(protocol.RoleReader), protocol.PeerID(0), c.GetNow()
		asked := map[protocol.PeerID]bool{}
		c.ObserveSend = func(sender *simnet.Process, to protocol.PeerID, _ protocol.Envelope, _ int) {
			if sender == reader.process && !asked[to] {
				asked[to], lastAskedAt = true, c.GetNow()
				if answering == 0 {
					answering = to
				}
			}
		}
		c.addCut(func(from, to protocol.PeerID) bool { return to == reader.process.Caller.ID && from != answering })
		isDone := false
		reader.process.Run(func() { reader.router.RefreshNow(func(error) { isDone = true }) })
		c.assertTrue(c.RunUntil(time.Minute, func() bool { return isDone }), "the comparison has not ended")
		c.assertTrue(c.GetNow()-lastAskedAt >= 1500*time.Millisecond, "the last of %d candidates got %s, expected 1.5s", len(asked), c.GetNow()-lastAskedAt)
	})
}

func TestReadViaAnIsolatedHolderWaitsForAComparison(t *testing.T) {
	t.Parallel()
	runScript(t, leaseShape, func(c *cluster) {
		c.setRotationPaused(true)
		c.loadObjects(smallObjectSize)
		holder, reader := c.getHolder(c.objects[0]), c.clients[0]
		for _, h := range c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) }) {
			h.crashPeer(false)
		}
		c.RunFor(isolationDetectionTime)
		var op *operation
		c.runOperations(1, func(_ *client, _ int, done func()) {
			op = c.history.beginOperation(operation{kind: kindRead, object: c.objects[0]})
			call := &readCall{client: reader, op: op, rangeCount: 1, finish: reader.watchOperation(kindRead, done)}
			call.read = reader.operations.NewRead(clientcore.ReadOptions{Object: op.object, Timeout: operationTimeout, Downloader: call, ViaPeer: holder.record.ID})
			call.openFirstRange(nil)
		})
		c.assertResult(op, resultOK)
	})
}

func TestRestoredMajorityThatRunsOfflineChangesNoRoute(t *testing.T) {
	t.Parallel()
	runPausedScript(t, restoreShape, func(c *cluster) {
		backups := c.backUpWitnesses()[:2]
		for _, backup := range backups {
			backup.host.setState(protocol.PeerDanger)
			c.waitForCondition(time.Minute, "the former witness is empty", backup.host.node.IsEmpty)
		}
		route, holder := c.oracle.groups[0].route, c.getHolder(c.objects[0])
		candidates := c.listHosts(func(h *host) bool { return h != holder && !c.isWitness(h, 0) })
		for _, h := range candidates {
			h.crashPeer(true)
		}
		removeCut := c.isolateHosts(candidates...)
		restored := c.restoreWitnesses(backups)
		c.startPeersExcept()
		c.assertTrue(!c.RunUntil(5*time.Minute, func() bool { return slices.ContainsFunc(restored, isLeader) }), "a restored witness leads")
		removeCut()
		c.waitForCondition(2*time.Minute, "the restored replicas are gone", func() bool {
			return !slices.ContainsFunc(restored, func(h *host) bool { return !h.node.Witness.IsEmpty() })
		})
		c.assertTrue(c.oracle.groups[0].route.Position == route.Position, "the route has changed")
	})
}

// restoreBeforeReplacement restores all witnesses to before the stores of all objects and the replacement of one witness.
// They commit entryCount entries of their own and commands, and then learn of the newer route. The replacement stays off.
func (c *cluster) restoreBeforeReplacement(entryCount int, commands ...protocol.Command) (restored []*host, replacement *host) {
	c.setRotationPaused(true)
	c.assertResult(c.readFirstObject(), resultNotFound)
	backups := c.backUpWitnesses()
	for _, object := range c.objects {
		c.runOperations(1, func(cl *client, _ int, done func()) {
			cl.storeObjects([]protocol.ObjectID{object}, smallObjectSize, false, done)
		})
	}
	backups[0].host.setState(protocol.PeerDanger)
	c.waitForCondition(time.Minute, "the former witness is empty", backups[0].host.node.IsEmpty)
	c.RunFor(5 * time.Second)
	witnesses := c.listWitnesses()
	c.oracle.hasForked = true
	restored = c.restoreWitnesses(backups)
	replacement = slices.DeleteFunc(witnesses, func(h *host) bool { return slices.Contains(restored, h) })[0]
	replacement.crashPeer(false)
	c.cutOffFromPeers(restored)
	c.waitForCondition(time.Minute, "a restored witness leads", func() bool { return slices.ContainsFunc(restored, isLeader) })
	for range entryCount {
		c.proposeEntry(c.listHosts(isLeader)[0])
	}
	for _, command := range commands {
		process, leader := c.clients[0].process, c.listHosts(isLeader)[0].record.ID
		process.Run(func() {
			process.Reactor.Notify(leader, &protocol.GroupRequest{Body: protocol.Operation{Message: command}})
		})
		c.RunFor(10 * time.Second)
	}
	c.RunFor(time.Second)
	c.cuts = nil
	c.RunFor(40 * time.Second)
	return restored, replacement
}

func TestRecoveryOfRestoredWitnessesAdoptsTheStoresThatTheyLack(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.objectCount = 20
	for name, entryCount := range map[string]int{"before the route's position": 5, "beyond it": 60} {
		t.Run(name, func(t *testing.T) {
			runScript(t, size, func(c *cluster) {
				restored, replacement := c.restoreBeforeReplacement(entryCount)
				c.startRecovery(restored[1], recovery.Options{AcceptsStale: true}).requireThrough(recovery.StepFinish)
				c.RunFor(4 * time.Minute) // Every holder sweeps its copies.
				replacement.startPeer()
				c.RunFor(time.Minute)
				rebuilt := c.listHosts(isLeader)[0].node.Witness.GetLedger(0)
				for _, object := range c.objects {
					expected := c.oracle.objects[object].record.Label
					actual, err := rebuilt.GetRecord(object)
					c.assertTrue(len(c.listIntactCopies(expected)) == 1, "the copies of %+v are %v, expected one", expected.GetRef(), c.listIntactCopies(expected))
					c.assertTrue(err == nil && actual.Label.Version == expected.Version, "the record is %+v with error %v, expected %+v", actual.Label.GetRef(), err, expected.GetRef())
				}
			})
		})
	}
}

// A caller that does not know the route accepts any majority of reports without a conflict.
func TestRestoredFollowerReportsAKnownRouteAsAConflict(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.objectCount = 20
	runScript(t, size, func(c *cluster) {
		restored, _ := c.restoreBeforeReplacement(0)
		request := &protocol.GroupRequest{Body: protocol.Operation{Message: &protocol.ReadReplica{Objects: c.objects[:1]}}}
		for _, h := range restored {
			c.runOperations(1, func(cl *client, _ int, done func()) {
				reactor.Call(cl.process.Reactor, h.record.ID, request, 5*time.Second, func(response *protocol.GroupResponse, err error) {
					c.assertNoError(err)
					report, isReport := response.Body.Message.(*protocol.ReplicaReport)
					c.assertTrue(!isReport || report.Objects[0].LastConflict > report.Applied, "peer %s reports %+v, expected a conflict", h, report)
					done()
				})
			})
		}
	})
}

// Most peers are on the side of the restored witnesses, which therefore count as connected.
func TestClientThatKnowsANewerRouteTrustsNoRestoredWitness(t *testing.T) {
	t.Parallel()
	for name, entryCount := range map[string]int{"before the route's position": 0, "beyond it": 20} {
		t.Run(name, func(t *testing.T) {
			runScript(t, restoreShape, func(c *cluster) {
				c.setRotationPaused(true)
				c.assertResult(c.storeFirstObject(), resultOK)
				c.RunFor(5 * time.Second)
				var backups []hostBackup
				for _, h := range c.hosts {
					backups = append(backups, hostBackup{h, h.disk.takeImage(), h.table.Encode()})
				}
				former := c.listWitnesses()[0]
				former.setState(protocol.PeerDanger)
				c.waitForCondition(time.Minute, "the former witness is empty", former.node.IsEmpty)
				c.assertResult(c.storeFirstObject(), resultOK)
				c.oracle.hasForked = true
				for _, h := range c.hosts {
					h.cutPower()
				}
				c.RunFor(time.Minute)
				c.restoreWitnesses(backups)
				c.RunFor(time.Minute)
				for range entryCount {
					c.proposeEntry(c.listHosts(isLeader)[0])
				}
				c.assertResult(c.readFirstObject(), resultRefused)
				c.assertResult(c.storeFirstObject(), resultRefused)
			})
		})
	}
}

func TestRecoveryFromOneRestoredWitnessAdoptsTheStoresThatItLacks(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.peerCount, size.objectCount = 14, 20
	runScript(t, size, func(c *cluster) {
		restored, replacement := c.restoreBeforeReplacement(5)
		restored[1].destroyHost()
		replacement.destroyHost()
		c.startRecovery(restored[2], recovery.Options{AcceptsLoss: true}).requireFinish()
		rebuilt := c.listHosts(isLeader)[0].node.Witness.GetLedger(0)
		for _, object := range c.objects {
			_, err := rebuilt.GetRecord(object)
			c.assertTrue(err == nil || c.getHolder(object) == replacement, "object %s has the error %v, expected a record", object, err)
		}
	})
}

// The restored witnesses' own store follows the lost ones, so only the known route casts doubt on their silence.
func TestRecoveryFromASurvivorBehindTheRouteWipesNothingOnSilence(t *testing.T) {
	t.Parallel()
	size := restoreShape
	size.peerCount, size.objectCount = 14, 20
	runScript(t, size, func(c *cluster) {
		restored, replacement := c.restoreBeforeReplacement(5, &protocol.PrepareStore{
			Token: protocol.WriteToken{Request: protocol.RequestID{1}}, Items: []protocol.StoreItem{{Object: protocol.ObjectID{15: 0xff}, Name: []byte("name"), Size: 1}},
		})
		restored[1].destroyHost()
		replacement.destroyHost()
		c.startRecovery(restored[2], recovery.Options{AcceptsLoss: true}).requireFinish()
		c.RunFor(4 * time.Minute) // Every holder sweeps its copies.
		for _, object := range c.objects {
			label := c.oracle.objects[object].record.Label
			c.assertTrue(len(c.listIntactCopies(label)) == 1 || c.getHolder(object) == replacement, "version %+v has no copy", label.GetRef())
		}
	})
}

func TestStatusCountsAForkedReplicaAsDisqualified(t *testing.T) {
	t.Parallel()
	runScript(t, restoreShape, func(c *cluster) {
		restored, _ := c.restoreBeforeReplacement(60)
		for _, h := range restored[1:] {
			status := h.node.Witness.GetStatus()
			c.assertTrue(status.DisqualifiedCount == 1, "peer %s has the status %+v, expected one disqualified replica", h, status)
		}
	})
}
