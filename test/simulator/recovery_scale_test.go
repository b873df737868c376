package simulator

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"custody/internal/core/directory"
	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/core/recovery"
	"custody/internal/core/routing"
	"custody/internal/core/witness"
	"custody/internal/protocol"
	"custody/test/simulator/simnet"
	"custody/test/testassert"
)

const fullPeerCount, fullGroupCount = 12_000, 1024

// mockArchive answers the driver for more peers than could run as nodes. Each has one copy in every group, and a rebuilt group is one ledger without Raft.
type mockArchive struct {
	*simnet.World
	table         *directory.Table
	isLost        map[protocol.GroupID]bool
	ledgers       map[protocol.GroupID]*ledger.Ledger
	requestCounts map[string]int
}

func (a *mockArchive) startPeer(id protocol.PeerID) {
	r := a.StartProcess(protocol.Caller{ID: id, Role: protocol.RolePeer}, "").Reactor
	reactor.Handle(r, func(request reactor.Request, _ *protocol.CompareDirectory) {
		request.Reply(&protocol.DirectoryDigests{})
	})
	reactor.Handle(r, func(request reactor.Request, _ *protocol.PollGroups) {
		request.Reply(&protocol.GroupStates{})
	})
	reactor.Handle(r, func(request reactor.Request, _ *protocol.PollReplica) { request.Reply(&protocol.ReplicaState{}) })
	reactor.Handle(r, func(request reactor.Request, message *protocol.ClaimGenerations) {
		request.Reply(&protocol.ClaimGrants{Codes: make([]protocol.Code, len(message.Claims))})
	})
	reactor.Handle(r, func(request reactor.Request, message *protocol.RecoverGroup) {
		route := protocol.GroupConfig{Group: message.Group, Position: protocol.NewPosition(message.Generation, 1), Members: []protocol.Member{{Peer: id, Replica: 1}}}
		a.ledgers[route.Group] = ledger.New(protocol.GroupConfig{})
		a.ledgers[route.Group].BeginGeneration(route, 0, ledger.UnconfirmedLog{})
		request.Reply(&route)
	})
	reactor.Handle(r, func(request reactor.Request, query *protocol.ListCopies) {
		page := &protocol.CopyPage{}
		for _, group := range query.Groups {
			label := protocol.Label{Transfer: 2, Version: 2}
			binary.BigEndian.PutUint32(label.Object[:], uint32(group)*(1<<32/fullGroupCount))
			binary.BigEndian.PutUint64(label.Object[8:], uint64(id))
			page.Copies = append(page.Copies, protocol.ListedCopy{Label: label, HasBytes: true})
		}
		request.Reply(page)
	})
	reactor.Handle(r, func(request reactor.Request, message *protocol.GroupRequest) {
		response := &protocol.GroupResponse{Body: protocol.Operation{Message: &protocol.GroupStatus{}}}
		if rebuilt := a.ledgers[message.Group]; rebuilt != nil {
			if _, isCommand := message.Body.Message.(protocol.Command); isCommand {
				response.Body.Message = rebuilt.Apply(rebuilt.GetApplied().GetIndex()+1, &protocol.LogEntry{Command: message.Body})
			}
			response.Applied = rebuilt.GetApplied()
		} else if a.isLost[message.Group] {
			response.Body.Message = protocol.NewError(protocol.CodeNoMajority, "group %d has no leader", message.Group)
		}
		request.Reply(response)
	})
}

// startMockArchive revokes a sixth of the peers, and starts two thirds of the others.
func startMockArchive(t *testing.T) (a *mockArchive, awakeCount int) {
	a = &mockArchive{
		World: simnet.NewWorld(1), isLost: map[protocol.GroupID]bool{}, ledgers: map[protocol.GroupID]*ledger.Ledger{}, requestCounts: map[string]int{},
	}
	a.Conditions.MaxLatency = 80 * time.Millisecond
	a.ObserveSend = func(_ *simnet.Process, _ protocol.PeerID, envelope protocol.Envelope, _ int) {
		a.requestCounts[protocol.GetMessageName(envelope.Body.Message)]++
	}
	signer := newCluster(simnet.NewWorld(1), shape{unusedGroupCount: fullGroupCount})
	a.table = directory.NewTable(signer.archive)
	records, revocation, isAwake := make([]protocol.PeerRecord, fullPeerCount), protocol.Order{Kind: protocol.OrderRevoke}, map[protocol.PeerID]bool{}
	for index := range records {
		id := protocol.PeerID(a.Random.Uint64())
		records[index].ID = id
		a.table.Peers.MergePeer(records[index])
		if index < fullPeerCount/6 {
			revocation.Peers = append(revocation.Peers, id)
		} else if index%3 != 0 {
			isAwake[id] = true
			a.startPeer(id)
		}
	}
	_, err := a.table.MergeOrder(signer.signOrder(revocation))
	testassert.RequireNoError(t, err)
	for _, route := range witness.PlanBootstrapRoutes(records, fullGroupCount, 5, a.Random) {
		a.table.Routes.MergeGroupConfig(route)
		a.isLost[route.Group] = len(slices.DeleteFunc(route.Members, func(member protocol.Member) bool { return isAwake[member.Peer] })) >= 3
	}
	return a, len(isAwake)
}

func TestRecoveryOfAllGroupsAsksEachPeerOnce(t *testing.T) {
	t.Parallel()
	archive, awakeCount := startMockArchive(t)
	process := archive.StartProcess(protocol.Caller{ID: firstClientID, Role: protocol.RoleAdministrator}, "")
	run := recovery.NewRun(recovery.Config{
		Reactor: process.Reactor, Table: archive.table, Router: routing.New(process.Reactor, archive.table), ReplyTimeout: 6 * time.Second,
	}, archive.table.GetArchive().ListGroupIDs(), recovery.Options{AcceptsLostWrites: true})
	for next := run.GetNextStep(); next != recovery.StepDone; next++ {
		process.Run(func() { run.RunStep(func() {}) })
		if !archive.RunUntil(maxStepDuration, func() bool { return run.GetNextStep() > next }) {
			t.Fatalf("step %d never ended", next)
		}
		t.Logf("step %d ended at the simulated time %s", next, archive.GetNow().Round(100*time.Millisecond))
	}
	blockedCount := 0
	for _, result := range run.ListResults() {
		isBlocked := len(result.UnreachableWitnesses) > 0
		if isBlocked {
			blockedCount++
		}
		if isRebuilt := archive.isLost[result.Group] && !isBlocked; isRebuilt != (result.Err == nil) || isRebuilt && result.AdoptedCount != awakeCount || result.IsOpen {
			t.Errorf("group %d adopted %d copies, with the error %v; expected a closed, rebuilt group: %t", result.Group, result.AdoptedCount, result.Err, isRebuilt)
		}
	}
	t.Logf("%d groups are rebuilt, and %d wait for a witness", len(archive.ledgers), blockedCount)
	for _, name := range []string{"CompareDirectory", "PollGroups", "ClaimGenerations", "ListCopies"} {
		if count := archive.requestCounts[name]; count != awakeCount {
			t.Errorf("the run sent %s %d times, expected once to each of %d peers", name, count, awakeCount)
		}
	}
}
