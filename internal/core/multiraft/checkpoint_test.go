package multiraft

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"custody/internal/core/ledger"
	"custody/internal/core/reactor"
	"custody/internal/core/timing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

// checkpointFixture is the clock and the log of a host whose replicas commit entries without Raft.
type checkpointFixture struct {
	*Host
	now           reactor.Instant
	records       [][]byte
	rewriteCount  int
	lastRequestID uint64
}

func (f *checkpointFixture) GetMonotonicTime() reactor.Instant { return f.now }
func (f *checkpointFixture) GetWallTime() protocol.Timestamp   { return 0 }

func (*checkpointFixture) NeedsRewrite() bool { return false }

func (f *checkpointFixture) Append(record []byte, done func(error)) {
	f.records = append(f.records, record)
	f.reactor.Defer(func() { done(nil) })
}

func (f *checkpointFixture) Rewrite(records [][]byte, done func(error)) {
	f.records, f.rewriteCount = records, f.rewriteCount+1
	f.reactor.Defer(func() { done(nil) })
}

func (f *checkpointFixture) createReplica(group protocol.GroupID) *Replica {
	replica := newReplica(f.Host, newBootstrapState(1, ledger.New(protocol.GroupConfig{Group: group, Position: BootstrapIndex})))
	f.ordered = append(f.ordered, replica)
	f.writer.enqueueWrite(replica, replica.newCompleteWrite(), func() {})
	return replica
}

func (f *checkpointFixture) commitCommand(replica *Replica, command protocol.Command) {
	replica.commit++
	data := protocol.Encode(&protocol.LogEntry{Caller: protocol.Caller{ID: 1}, Command: protocol.Operation{Message: command}})
	entries := []*raftpb.Entry{{Term: new(replica.term), Index: new(replica.commit), Data: data}}
	assertNoError(replica.entries.Append(entries))
	assertNoError(replica.applyThrough(replica.commit))
	replica.submitWrite(replica.newWrite(entries), nil)
}

// storeObjects stores or overwrites count objects, spread over the range of IDs.
func (f *checkpointFixture) storeObjects(replica *Replica, count uint32) {
	store := &protocol.PrepareStore{Receiver: 1}
	f.lastRequestID++
	binary.BigEndian.PutUint64(store.Token.Request[:], f.lastRequestID)
	for index := range count {
		store.Items = append(store.Items, protocol.StoreItem{Object: protocol.ObjectID{byte(index), byte(index >> 8)}, Attributes: make([]byte, 100)})
	}
	f.commitCommand(replica, store)
	f.commitCommand(replica, &protocol.Commit{Transfer: protocol.TransferID(replica.commit), IsVerified: true})
}

func TestLogRestoresEveryWriteThroughoutACheckpoint(t *testing.T) {
	f := &checkpointFixture{}
	f.Host = &Host{reactor: reactor.New(reactor.Config{Clock: f, Random: rand.New(rand.NewPCG(1, 2))})}
	f.handleLeaderChange = func(*Replica) {}
	f.writer = newLogWriter(f.reactor, f, nil, f.beginCheckpoint)
	f.monitorStore = &monitorStore{}
	for group := range protocol.GroupID(4) {
		f.storeObjects(f.createReplica(group), 2500)
	}
	f.reactor.Flush()
	f.writer.scheduleCheckpoint(true)
	eventCount := 0
	for ; f.rewriteCount == 0; eventCount++ {
		switch eventCount {
		case 1, 7: // The first replica is being encoded, and the second has been.
			f.deleteReplica(f.ordered[0])
		case 4:
			f.createReplica(4)
		}
		for _, replica := range f.ordered {
			f.storeObjects(replica, 200)
		}
		f.now += timing.PartInterval
		f.reactor.Flush()
		states, _, err := restoreStates(f.records, ledger.Decoder{})
		testassert.RequireNoError(t, err)
		if f.rewriteCount > 0 && len(states) != len(f.ordered) {
			t.Fatalf("the checkpoint has %d replicas, expected %d", len(states), len(f.ordered))
		}
		for index, restored := range states[len(states)-len(f.ordered):] {
			if !bytes.Equal(encodeRecord(restored.newCompleteWrite()), encodeRecord(f.ordered[index].newCompleteWrite())) {
				t.Fatalf("after event %d, the log restores another state of group %d", eventCount, restored.group)
			}
		}
	}
	if eventCount < 9 {
		t.Fatalf("the checkpoint took %d events, expected at least 9", eventCount)
	}
}
