package handoff

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/history"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// party is a participant of a handoff, store or delete.
type party string

const (
	partyHolder   party = "holder" // The sender of a handoff, or the peer whose copy a write replaces.
	partyReceiver party = "receiver"
	partyLeader   party = "leader"
	partyClient   party = "client" // The sender of a store or delete.
)

const interruptedName = "interrupted/document"

// interruption is an archive of one group and one document, with three witnesses and three other peers, or the four that parity needs.
// It stops one operation at a breakpoint while readers run.
type interruption struct {
	*testcluster.Cluster
	t          *testing.T
	recorder   *history.Recorder
	stopReads  func()
	usesParity bool
	parties    map[party]*testcluster.Peer
}

// startInterruption has no parity, for the tests whose premise is a single copy.
func startInterruption(t *testing.T) *interruption {
	return startInterruptionWith(t, testcluster.Options{PeerCount: 6})
}

func startInterruptionWith(t *testing.T, options testcluster.Options) *interruption {
	options.GroupCount, options.Epoch, options.PausesRotation, options.UsesProxy, options.UsesBreakpoints = 1, time.Second, true, true, true
	c := testcluster.Start(t, options)
	i := &interruption{Cluster: c, t: t, recorder: history.NewRecorder(), usesParity: options.Parity}
	testassert.RequireNoError(t, i.recorder.Put(t.Context(), c.Client, interruptedName, makeValue("first")))
	if i.usesParity {
		// A breakpoint stops any transfer, so parity must not rotate before the document does.
		c.RunCommand("settings", "set", "parity_epoch=1h").ExpectExitCode(0)
		c.WaitForProtection()
	}
	c.WaitForSingleCopies(1)
	i.parties = map[party]*testcluster.Peer{partyHolder: c.GetHolder(interruptedName), partyLeader: c.GetLeader(0)}
	witnesses := c.GetWitnesses(0)
	holders := slices.DeleteFunc(c.GetPeers(), func(peer *testcluster.Peer) bool { return slices.Contains(witnesses, peer) })
	i.stopReads = startRecordedReads(c, i.recorder, interruptedName, holders...)
	return i
}

// makeValue returns contents that span several chunks of a stream.
func makeValue(label string) string { return strings.Repeat(label, 150_000/len(label)) }

// stopAt runs begin, and returns once a peer is stopped at step.
func (i *interruption) stopAt(step breakpoint.Step, begin func()) {
	testassert.RequireNoError(i.t, i.Breakpoints.Arm(step))
	begin()
	i.WaitUntil(fmt.Sprintf("a peer reaches step %q", step), func(context.Context) error { return i.Breakpoints.CheckStopped() })
	receiver, err := i.Breakpoints.GetReceiver()
	testassert.RequireNoError(i.t, err)
	i.parties[partyReceiver] = i.GetPeer(receiver)
}

func (i *interruption) releaseStep() { testassert.RequireNoError(i.t, i.Breakpoints.Release()) }

// waitForTransfersWithout waits until the group answers and has no pending transfer from or to peer.
// If peer is nil, it waits until no store is pending.
func (i *interruption) waitForTransfersWithout(peer *testcluster.Peer) {
	i.WaitUntil("the group resolves the interrupted transfer", func(ctx context.Context) error {
		_, status, err := i.Admin.GetGroupStatus(ctx, 0, protocol.GetGroupStatus{IncludeTransfers: true})
		if err != nil {
			return err
		}
		for _, transfer := range status.Transfers {
			if peer == nil && transfer.IsStore || peer != nil && (transfer.Sender == peer.ID || transfer.Receiver == peer.ID) {
				return fmt.Errorf("transfer %+v is pending", transfer)
			}
		}
		return nil
	})
}

// expectRecovery checks, after the fault has ended, the history, the disks, and that rotation goes on.
func (i *interruption) expectRecovery() {
	i.WaitForFullStrength()
	i.PauseRotation()
	waitForAnswer(i.Cluster, i.recorder, interruptedName)
	i.waitForTransfersWithout(nil)
	objectCount := 0
	if waitForAnswer(i.Cluster, i.recorder, interruptedName) {
		objectCount = 1
	}
	i.WaitForSingleCopies(objectCount)
	i.ResumeRotation()
	if objectCount > 0 {
		i.WaitForHandoffs(1, interruptedName)
		if i.usesParity {
			i.WaitForProtection()
		}
	}
	waitForAnswer(i.Cluster, i.recorder, interruptedName)
	i.stopReads()
	testassert.RequireNoError(i.t, i.recorder.Check())
}

// runMatrix runs test for each combination of a step, a party and a fault.
func runMatrix(t *testing.T, steps []breakpoint.Step, parties []party, test func(*interruption, breakpoint.Step, party, peerFault)) {
	t.Parallel()
	for _, step := range steps {
		for _, target := range parties {
			for _, fault := range peerFaults {
				t.Run(fmt.Sprintf("%s/%s/%s", step, target, fault.name), func(t *testing.T) {
					t.Parallel()
					test(startInterruptionWith(t, testcluster.Options{Parity: true, PeerCount: 7}), step, target, fault)
				})
			}
		}
	}
}

func TestInterruptedHandoff(t *testing.T) {
	steps := []breakpoint.Step{
		breakpoint.SenderPrepares, breakpoint.LeaderReportsPrepared, breakpoint.SenderStreams, breakpoint.ReceiverWritesKeys,
		breakpoint.ReceiverCommits, breakpoint.LeaderReportsOutcome, breakpoint.ReceiverReplies, breakpoint.HolderWipes,
	}
	runMatrix(t, steps, []party{partyHolder, partyReceiver, partyLeader}, func(i *interruption, step breakpoint.Step, target party, fault peerFault) {
		i.stopAt(step, i.ResumeRotation)
		peer := i.parties[target]
		fault.inject(i.Cluster, peer)
		i.releaseStep()
		i.waitForProgressWithout(peer)
		fault.revert(i.Cluster, peer)
		i.expectRecovery()
	})
}

// waitForProgressWithout waits until the archive has done all that it can while peer is out of service:
// the interrupted transfer is resolved, and the document either is on peer or rotates among the others.
func (i *interruption) waitForProgressWithout(peer *testcluster.Peer) {
	i.waitForTransfersWithout(peer)
	expectedEpoch := i.StatDocument(interruptedName).Epoch + 2
	i.WaitUntil("the document rotates or is stranded", func(ctx context.Context) error {
		record, err := i.Client.StatRecord(ctx, interruptedName)
		if err == nil && record.Holder != peer.ID && record.Epoch < expectedEpoch {
			return fmt.Errorf("it has epoch %d on peer %s, expected %d", record.Epoch, record.Holder, expectedEpoch)
		}
		return err
	})
	i.waitForTransfersWithout(peer)
}

func TestInterruptedStore(t *testing.T) {
	steps := []breakpoint.Step{
		breakpoint.LeaderProposesStore, breakpoint.LeaderReportsPrepared, breakpoint.ReceiverWritesKeys,
		breakpoint.ReceiverCommits, breakpoint.LeaderReportsOutcome, breakpoint.ReceiverReplies,
	}
	runMatrix(t, steps, []party{partyClient, partyReceiver, partyLeader}, func(i *interruption, step breakpoint.Step, target party, fault peerFault) {
		command := i.NewCommand("put", interruptedName, "-", "--timeout", writeTimeout)
		command.Stdin = strings.NewReader(makeValue("second"))
		i.interruptWrite(command, i.recorder.BeginPut(interruptedName, makeValue("second")), step, target, fault)
	})
}

func TestInterruptedDelete(t *testing.T) {
	steps := []breakpoint.Step{breakpoint.LeaderProposesDelete, breakpoint.LeaderReportsOutcome, breakpoint.HolderWipes}
	runMatrix(t, steps, []party{partyClient, partyHolder, partyLeader}, func(i *interruption, step breakpoint.Step, target party, fault peerFault) {
		i.interruptWrite(i.NewCommand("rm", interruptedName, "--timeout", writeTimeout), i.recorder.BeginDelete(interruptedName), step, target, fault)
	})
}

// writeTimeout is short enough that a client that is cut off gives up during the test.
const writeTimeout = "8s"

// interruptWrite injects a fault at a step of the write that command makes, until the write has ended.
func (i *interruption) interruptWrite(command *testcluster.Command, recordResult func(error), step breakpoint.Step, target party, fault peerFault) {
	i.stopAt(step, func() { testassert.RequireNoError(i.t, command.Start()) })
	if target == partyClient {
		recordResult(getWriteError(i.interruptClient(command, fault)))
	} else {
		fault.inject(i.Cluster, i.parties[target])
		i.releaseStep()
		recordResult(getWriteError(command.WaitForOutput()))
		i.waitForTransfersWithout(i.parties[target])
		fault.revert(i.Cluster, i.parties[target])
	}
	i.expectRecovery()
}

// interruptClient ignores a signal that fails, because the command may have ended before a late step.
func (i *interruption) interruptClient(command *testcluster.Command, fault peerFault) testcluster.Output {
	switch fault.name {
	case killFault.name:
		_ = command.Process.Kill()
		i.releaseStep()
	case pauseFault.name:
		_ = command.Process.Signal(testbed.PauseSignal)
		i.WaitForStoppedProcess(command.Process.Pid)
		i.releaseStep()
		i.waitForTransfersWithout(nil)
		_ = command.Process.Signal(testbed.ResumeSignal)
	case cutFault.name:
		i.CutOffClients()
		i.releaseStep()
		defer i.Heal()
	}
	return command.WaitForOutput()
}

// getWriteError converts the exit code of "put" or "rm" to the error class that it stands for.
func getWriteError(output testcluster.Output) error {
	classes := map[int]error{0: nil, 3: client.ErrNotFound, 4: client.ErrRefused, 5: client.ErrOutcomeUnknown, -1: client.ErrOutcomeUnknown}
	if class, found := classes[output.ExitCode]; found {
		return class
	}
	return fmt.Errorf("the write exited with %d: %s", output.ExitCode, output.Stderr)
}

// A receiver whose commit landed must keep its copy however long it hears nothing: it is the only one.
func TestReceiverCutOffAfterCommitKeepsItsCopy(t *testing.T) {
	t.Parallel()
	i := startInterruption(t)
	i.stopAt(breakpoint.LeaderProposesCommit, i.ResumeRotation)
	sender, receiver := i.parties[partyHolder], i.parties[partyReceiver]
	i.CutOff(receiver)
	i.releaseStep()

	// An object becomes overdue after a longer time than any timeout of the protocol.
	i.WaitUntil("the document is overdue", func(context.Context) error {
		if copies, err := testbed.ScanDisks(receiver); err != nil || len(copies) != 1 {
			t.Fatalf("the receiver has %d copies, expected 1; error %v", len(copies), err)
		}
		if _, status := i.WaitForGroup(0); status.OverdueCount == 0 {
			return fmt.Errorf("status is %+v", status)
		}
		return nil
	})
	if holder := i.GetHolder(interruptedName); holder != receiver {
		t.Fatalf("the holder is peer %d, expected the receiver, peer %d", holder.Index, receiver.Index)
	}
	if copies, err := testbed.ScanDisks(sender); err != nil || len(copies) != 0 {
		t.Fatalf("the sender has %d copies, expected none; error %v", len(copies), err)
	}
	i.Heal()
	i.expectRecovery()
}
