package peers

import (
	"context"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestVolunteerJoinsRunsAndLeaves(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 6})
	documents := testcluster.GenerateDocuments("b", 100, 100)
	cluster.PutDocuments(documents)
	home := t.TempDir()
	runAsVolunteer := func(arguments ...string) testcluster.Output {
		command := testcluster.NewCommand(t, arguments...)
		command.Env = append(command.Env, "HOME="+home)
		return command.WaitForOutput()
	}
	invitation := filepath.Join(t.TempDir(), "invitation.toml")
	invited := cluster.RunCommand("invite", "--role", "peer", "--out", invitation, "--json").ExpectExitCode(0)
	host, err := cluster.AllocateHost()
	testassert.RequireNoError(t, err)

	harness.ExpectOutputText(t, runAsVolunteer("join", "--invite", cluster.GetClientProfilePath()).ExpectExitCode(1).Stderr, "--role peer")
	join := []string{"join", "--invite", invitation, "--listen", host.Listen.String(), "--max-storage", "1 GB", "--max-upload", "20Mbit/s"}
	harness.ExpectOutputText(t, runAsVolunteer(join...).ExpectExitCode(0).Stdout, "at most 5.0 MB", "20 Mbit/s up", "216 GB written a day")
	harness.ExpectOutputText(t, runAsVolunteer(join...).ExpectExitCode(1).Stderr, "not empty")
	harness.ExpectOutputText(t, runAsVolunteer("doctor").ExpectExitCode(1).Stdout, "not running")

	peer, err := cluster.AddPeer(testcluster.ParseJSON[struct{ ID protocol.PeerID }](invited).ID, filepath.Join(home, ".custody"), host)
	testassert.RequireNoError(t, err)
	cluster.StartPeer(peer)
	cluster.WaitUntil("the new peer is healthy and holds documents", func(context.Context) error {
		output := runAsVolunteer("doctor", "--json")
		if output.ExitCode != 0 || testcluster.ParseJSON[harness.VolunteerReport](output).ObjectCount == 0 {
			return fmt.Errorf("doctor printed %s", output.Stdout)
		}
		return nil
	})

	harness.ExpectOutputText(t, runAsVolunteer("leave").ExpectExitCode(0).Stdout, "SAFE", "has left")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	testassert.RequireNoError(t, peer.Wait(ctx))
	harness.ExpectEmptyDisk(t, peer)
	harness.ExpectOutputText(t, runAsVolunteer("peer").ExpectExitCode(1).Stderr, "has left")
	cluster.ExpectDocuments(documents)
}

func TestJoinStatesTheCostAtTheCurrentEpoch(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	cluster.RunCommand("settings", "set", "epoch=1h").ExpectExitCode(0)
	invitation := filepath.Join(t.TempDir(), "invitation.toml")
	cluster.RunCommand("invite", "--role", "peer", "--out", invitation).ExpectExitCode(0)
	output := cluster.RunCommand("join", "--invite", invitation, "--data-dir", t.TempDir(), "--max-storage", "1GB").ExpectExitCode(0)
	harness.ExpectOutputText(t, output.Stdout, "after 1h", "24 GB written a day")
}

func TestDoctorReportsAnUnreachablePort(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5})
	peer, err := cluster.InvitePeer()
	testassert.RequireNoError(t, err)
	unused, err := cluster.AllocateHost()
	testassert.RequireNoError(t, err)
	// The peer's own host has no listener on the next port.
	closed := netip.AddrPortFrom(unused.Listen.Addr(), unused.Listen.Port()+1)
	peer.Arguments = []string{"--listen", unused.Listen.String(), "--advertise", closed.String()}
	cluster.StartPeer(peer)
	output := cluster.RunCommand("doctor", "--data-dir", peer.DataDirectory).ExpectExitCode(1)
	harness.ExpectOutputText(t, output.Stdout, fmt.Sprintf("forward TCP port %d", closed.Port()))
}

func TestDangerIsRecordedWhileStoppedAndLiftsTheUploadLimit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true})
	peer := cluster.GetLeader(0)
	documents, _ := harness.FillPeer(t, cluster, peer, 5, 1<<20)
	peer.Kill()
	danger := []string{"danger", "--data-dir", peer.DataDirectory}
	harness.ExpectOutputText(t, cluster.RunCommand(danger...).ExpectExitCode(0).Stdout, "Danger is recorded", "5 documents", "NOT RUNNING")
	harness.ExpectOutputText(t, cluster.RunCommand(append(danger, "--wait")...).ExpectExitCode(4).Stderr, "custody peer --data-dir")

	// At this limit the copies would need 11 minutes, which exceeds the command's timeout.
	peer.Arguments = append(peer.Arguments, "--max-upload", "64kbit/s")
	cluster.StartPeer(peer)
	harness.ExpectOutputText(t, cluster.RunCommand(append(danger, "--wait")...).ExpectExitCode(0).Stdout, "SAFE")
	peer.Kill()
	harness.ExpectEmptyDisk(t, peer)
	cluster.ExpectDocuments(documents)

	cluster.RunCommand(append(danger, "--clear")...).ExpectExitCode(0)
	peer.Arguments = nil
	cluster.StartPeer(peer)
	cluster.ResumeRotation()
	cluster.WaitUntil("the cleared peer holds a copy", func(context.Context) error {
		if len(harness.ListPeerCopies(t, peer)) == 0 {
			return fs.ErrNotExist
		}
		return nil
	})
}

func TestDangerReportsWhenNoReceiverIsEligible(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, PausesRotation: true})
	documents := testcluster.GenerateDocuments("b", 1, 100)
	cluster.PutDocuments(documents)
	holder, witnesses := cluster.GetHolder("b/0"), cluster.GetWitnesses(0)
	index := slices.IndexFunc(cluster.GetPeers(), func(peer *testcluster.Peer) bool { return peer != holder && !slices.Contains(witnesses, peer) })
	receiver := cluster.GetPeers()[index]
	receiver.Kill()
	cluster.WaitUntil("danger names the obstacle", func(context.Context) error {
		output := cluster.RunCommand("danger", "--data-dir", holder.DataDirectory, "--wait", "--timeout", "500ms", "--json").ExpectExitCode(4)
		if report := testcluster.ParseJSON[harness.VolunteerReport](output); report.Obstacle != "no_receiver" || report.ObjectCount != 1 {
			return fmt.Errorf("the report is %+v", report)
		}
		return nil
	})
	cluster.StartPeer(receiver)
	cluster.RunCommand("danger", "--data-dir", holder.DataDirectory, "--wait").ExpectExitCode(0)
	holder.Kill()
	cluster.ExpectDocuments(documents)
}

func TestSIGTERMHandsOffAndRecordsNoState(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PausesRotation: true, ConfigurePeers: func(peers []*testcluster.Peer) {
		peers[0].Arguments = append(peers[0].Arguments, "--stop-timeout", testcluster.Timeout.String())
	}})
	peer := cluster.GetPeers()[0]
	documents, _ := harness.FillPeer(t, cluster, peer, 5, 100)
	cluster.StopPeer(peer)
	cluster.ExpectDocuments(documents)
	cluster.StartPeer(peer)
	output := cluster.RunCommand("doctor", "--data-dir", peer.DataDirectory, "--json").ExpectExitCode(0)
	if report := testcluster.ParseJSON[harness.VolunteerReport](output); report.State != "active" || report.ObjectCount != 0 {
		t.Errorf("the restarted peer reports %+v, expected it to be active and without copies", report)
	}
}
