package handoff

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// restoreToPendingTransfer runs begin, and backs up the witnesses before the receiver sends its Commit. Once the former holder has
// wiped its copy, it switches that peer off, restarts the receiver, and restores the witnesses.
func (i *interruption) restoreToPendingTransfer(begin func()) {
	i.stopReads()
	witnesses, formerHolder := i.GetWitnesses(0), i.parties[partyHolder]
	i.stopAt(breakpoint.ReceiverCommits, begin)
	i.PausePeers(witnesses...)
	var backupPaths []string
	for _, witness := range witnesses {
		backupPaths = append(backupPaths, i.CopyDataDirectory(witness))
	}
	for _, witness := range witnesses {
		i.ResumePeer(witness)
	}
	i.releaseStep()
	i.WaitUntil("the former holder has wiped its copy", func(context.Context) error {
		if count := len(harness.ListPeerCopies(i.t, formerHolder)); count > 0 {
			return fmt.Errorf("it has %d copies", count)
		}
		return nil
	})
	harness.KillEachPeer([]*testcluster.Peer{formerHolder, i.parties[partyReceiver]})
	for index, witness := range witnesses {
		i.CutPower(witness)
		i.RestoreDataDirectory(witness, backupPaths[index])
	}
	harness.EraseMonitorRecords(i.t, i.Cluster, witnesses)
	harness.StartEachPeer(i.Cluster, append(witnesses, i.parties[partyReceiver]))
}

func TestRestoreDuringAHandoffLosesNoDocument(t *testing.T) {
	t.Parallel()
	i := startInterruption(t)
	i.restoreToPendingTransfer(func() { harness.RunOnPeerDirectory(i.Cluster, i.parties[partyHolder], "danger").ExpectExitCode(0) })
	i.waitForContents("first")
}

func TestRestoreDuringAStoreLosesNoDocument(t *testing.T) {
	t.Parallel()
	i := startInterruption(t)
	command := i.NewCommand("put", interruptedName, "-")
	command.Stdin = strings.NewReader(makeValue("second"))
	i.restoreToPendingTransfer(func() { testassert.RequireNoError(t, command.Start()) })
	command.WaitForOutput().ExpectExitCode(0)
	i.waitForContents("second")
}

func (i *interruption) waitForContents(label string) {
	if actual := harness.WaitForExitCode(i.t, i.Cluster, 0, "get", interruptedName, "-").Stdout; actual != makeValue(label) {
		i.t.Errorf("the document has %d bytes that begin with %.20q, expected the value %q", len(actual), actual, label)
	}
}
