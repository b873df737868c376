package testcluster

import (
	"os"
	"os/exec"
	"path/filepath"

	"custody/internal/bench/testbed"
	"custody/internal/protocol"
	"custody/internal/storage/datadir"
	"custody/test/testassert"
)

// StartAllPeers starts every peer that is not running, and waits until every group answers.
func (c *Cluster) StartAllPeers() {
	c.t.Helper()
	c.runWithTimeout(c.Start)
}

// StartPeer starts a peer and waits until it is ready. Peer.Kill ends it without warning.
func (c *Cluster) StartPeer(peer *Peer) {
	c.t.Helper()
	c.runWithTimeout(peer.Start)
}

// StopPeer sends SIGTERM and expects exit code 0.
func (c *Cluster) StopPeer(peer *Peer) {
	c.t.Helper()
	c.runWithTimeout(peer.Stop)
}

// RestartPeer kills a peer if it is running, and starts it.
func (c *Cluster) RestartPeer(peer *Peer) {
	c.t.Helper()
	c.runWithTimeout(peer.Restart)
}

// PausePeer is PausePeers for one peer.
func (c *Cluster) PausePeer(peer *Peer) {
	c.t.Helper()
	c.PausePeers(peer)
}

// PausePeers stops the processes of peers together, and waits until none of their threads runs. Their connections stay open.
func (c *Cluster) PausePeers(peers ...*Peer) {
	c.t.Helper()
	for _, peer := range peers {
		testassert.RequireNoError(c.t, peer.SendSignal(testbed.PauseSignal))
	}
	for _, peer := range peers {
		c.WaitForStoppedProcess(peer.GetProcessID())
	}
}

// ResumePeer lets a paused peer continue.
func (c *Cluster) ResumePeer(peer *Peer) {
	c.t.Helper()
	testassert.RequireNoError(c.t, peer.SendSignal(testbed.ResumeSignal))
}

// JoinPeer invites a new peer and starts it with additional arguments.
func (c *Cluster) JoinPeer(arguments ...string) *Peer {
	c.t.Helper()
	peer, err := c.InvitePeer()
	testassert.RequireNoError(c.t, err)
	peer.Arguments = arguments
	c.StartPeer(peer)
	return peer
}

// CopyDataDirectory returns the path of a copy of a peer's files. The peer must not be running, or must be paused.
func (c *Cluster) CopyDataDirectory(peer *Peer) string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "backup")
	c.copyTree(peer.DataDirectory, path)
	return path
}

// copyTree keeps permissions and holes, and accepts the peer's control socket, unlike os.CopyFS.
func (c *Cluster) copyTree(source, destination string) {
	c.t.Helper()
	if output, err := exec.Command("cp", "-a", source, destination).CombinedOutput(); err != nil {
		c.t.Fatalf("copy %s: %v: %s", source, err, output)
	}
}

// RestoreDataDirectory kills a peer and replaces its files by the result of CopyDataDirectory.
func (c *Cluster) RestoreDataDirectory(peer *Peer, backupPath string) {
	c.t.Helper()
	peer.Kill()
	testassert.RequireNoError(c.t, os.RemoveAll(peer.DataDirectory))
	c.copyTree(backupPath, peer.DataDirectory)
}

// EmptyDisk kills a peer and removes its copies and its witness log. It keeps its identity and settings.
func (c *Cluster) EmptyDisk(peer *Peer) {
	c.t.Helper()
	peer.Kill()
	directory, err := datadir.Open(peer.DataDirectory)
	testassert.RequireNoError(c.t, err)
	testassert.RequireNoError(c.t, os.RemoveAll(directory.GetCopiesPath()))
	testassert.RequireNoError(c.t, os.RemoveAll(directory.GetWitnessPath()))
}

// GetPeer returns the peer with an ID.
func (c *Cluster) GetPeer(id protocol.PeerID) *Peer {
	c.t.Helper()
	peer := c.FindPeer(id)
	if peer == nil {
		c.t.Fatalf("the cluster has no peer %s", id)
	}
	return peer
}

// GetHolder returns the recognized holder of a document.
func (c *Cluster) GetHolder(name string) *Peer {
	c.t.Helper()
	return c.GetPeer(c.StatDocument(name).Holder)
}

// GetLeader waits until a group answers, and returns its leader.
func (c *Cluster) GetLeader(group protocol.GroupID) *Peer {
	c.t.Helper()
	described, _ := c.WaitForGroup(group)
	return c.GetPeer(*described.Leader)
}

// GetWitnesses waits until a group answers, and returns its voters.
func (c *Cluster) GetWitnesses(group protocol.GroupID) (witnesses []*Peer) {
	c.t.Helper()
	described, _ := c.WaitForGroup(group)
	for _, id := range described.Witnesses {
		witnesses = append(witnesses, c.GetPeer(id))
	}
	return witnesses
}

// CutPower kills a peer, and makes its next start count as a reboot.
func (c *Cluster) CutPower(peer *Peer) {
	c.t.Helper()
	testassert.RequireNoError(c.t, c.SimulateReboot(peer))
}
