package peers

import (
	"context"
	"fmt"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"custody/internal/peer/allowance"
	"custody/internal/peer/control"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func formatHours(start, end time.Time) string {
	return start.Format(time.TimeOnly) + "-" + end.Format(time.TimeOnly)
}

func waitForPauseState(cluster *testcluster.Cluster, peer *testcluster.Peer, isPaused bool) {
	cluster.WaitUntil(fmt.Sprintf("the peer's pause is %t", isPaused), func(ctx context.Context) error {
		report, err := control.GetReport(ctx, peer.DataDirectory, control.Request{})
		if err == nil && (report.Pause != "") != isPaused {
			return fmt.Errorf("its pause is %q", report.Pause)
		}
		return err
	})
}

func TestPeerHandsOffBeforeItsHoursEndAndReturnsWithTheNext(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 8, PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 80)
	peer := cluster.GetHolder(documents.ListNames()[0])
	// The handoffs begin a minute before the end.
	now := time.Now()
	end, nextStart := now.Add(70*time.Second), now.Add(75*time.Second)
	harness.RestartWithArguments(cluster, peer, "--active-hours", formatHours(now.Add(-time.Hour), end)+", "+formatHours(nextStart, now.Add(time.Hour)))

	waitForPauseState(cluster, peer, true)
	if count := len(harness.ListPeerCopies(t, peer)); count != 0 || time.Now().After(end) {
		t.Errorf("the peer has paused with %d copies, %s before the end of its hours, expected none before that end", count, time.Until(end))
	}
	if conn, err := net.Dial("tcp", peer.Host.Listen.String()); err == nil {
		conn.Close()
		t.Error("the paused peer accepts connections")
	}
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").Stdout, "paused until", "active_hours")
	for _, group := range cluster.Admin.GetArchive().ListGroupIDs() {
		if slices.Contains(cluster.GetWitnesses(group), peer) {
			t.Errorf("the paused peer is a witness of group %d", group)
		}
	}
	cluster.ExpectDocuments(documents)

	waitForPauseState(cluster, peer, false)
	if early := time.Until(nextStart.Truncate(time.Second)); early > 0 {
		t.Errorf("the peer has started %s before its hours", early)
	}
	cluster.WaitUntil("the peer is a witness again", func(ctx context.Context) error {
		report, err := control.GetReport(ctx, peer.DataDirectory, control.Request{})
		if err == nil && report.Status.Witness.ReplicaCount == 0 {
			return fmt.Errorf("peer %d has no replica", peer.Index)
		}
		return err
	})
}

func TestDangerLiftsTheActiveHours(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	documents := harness.StoreGeneratedDocuments(cluster, 40)
	peer := cluster.GetHolder(documents.ListNames()[0])
	peer.Kill()
	hours := formatHours(time.Now().Add(2*time.Hour), time.Now().Add(3*time.Hour))
	command := cluster.NewCommand(slices.Concat([]string{"peer", "--data-dir", peer.DataDirectory, "--active-hours", hours}, peer.Arguments)...)
	testassert.RequireNoError(t, command.Start())
	waitForPauseState(cluster, peer, true)
	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "doctor").Stdout, "WARNING", "stay on this disk")

	harness.ExpectOutputText(t, harness.RunOnPeerDirectory(cluster, peer, "danger", "--wait").ExpectExitCode(0).Stdout, "SAFE")
	cluster.ExpectDocuments(documents)
	harness.RunOnPeerDirectory(cluster, peer, "danger", "--clear").ExpectExitCode(0)
	waitForPauseState(cluster, peer, true)
	testassert.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	harness.ExpectOutputText(t, command.WaitForOutput().ExpectExitCode(0).Stdout, "paused until", "ready")
}

func TestPeerHoldsOnlyWhatItsMonthlyTrafficCanRotate(t *testing.T) {
	t.Parallel()
	const epoch, loadLimit, referenceTraffic = 2 * time.Second, 60_000, 1e12
	cluster := testcluster.Start(t, testcluster.Options{Epoch: epoch})
	peer := cluster.GetPeers()[0]
	// The traffic that carries loadLimit depends on the day of the month.
	referenceLoad := allowance.Limits{MonthlyTraffic: referenceTraffic}.GetLoadLimit(time.Now(), allowance.Usage{}, epoch)
	harness.RestartWithArguments(cluster, peer, "--max-monthly-traffic", fmt.Sprintf("%.0f B", referenceTraffic*loadLimit/float64(referenceLoad)))
	documents := testcluster.GenerateDocuments("b", 200, 10_000)
	cluster.PutDocuments(documents)
	cluster.WaitUntil("the peer has received documents in several epochs", func(ctx context.Context) error {
		report, err := control.GetReport(ctx, peer.DataDirectory, control.Request{})
		if err != nil {
			return err
		}
		counters := report.Status.Holder
		if counters.ByteCount > loadLimit {
			t.Fatalf("the peer holds %d bytes, expected at most %d", counters.ByteCount, loadLimit)
		}
		if counters.ReceivedCount < 10 {
			return fmt.Errorf("it has received %d", counters.ReceivedCount)
		}
		return nil
	})
	cluster.ExpectDocuments(documents)
}
