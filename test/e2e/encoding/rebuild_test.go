package encoding

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/homenet"
	"custody/internal/protocol"
	"custody/test/breakpoint"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func (a archive) getRebuiltCount() uint64 {
	_, status := a.WaitForGroup(0)
	return status.Parity.RebuiltCount
}

// waitForHandoffsFrom returns once no transfer from holder is pending.
func (a archive) waitForHandoffsFrom(holder *testcluster.Peer) {
	a.t.Helper()
	a.WaitUntil("the holder has no pending handoff", func(ctx context.Context) error {
		status, err := a.getStatus(ctx)
		if err == nil && slices.ContainsFunc(status.Transfers, func(pending protocol.TransferStatus) bool { return pending.Sender == holder.ID }) {
			return fmt.Errorf("the transfers are %+v", status.Transfers)
		}
		return err
	})
}

// destroyLargestHolder returns once the holder's documents are rebuilt on other peers.
func (a archive) destroyLargestHolder(documents testcluster.Documents) {
	a.t.Helper()
	holder, _ := harness.FindLargestHolder(a.Cluster, documents)
	previousCount := a.getRebuiltCount()
	// The spread of a stripe moves documents also while rotation is paused, so they are counted once the holder can send none.
	holder.Kill()
	a.waitForHandoffsFrom(holder)
	names := slices.DeleteFunc(documents.ListNames(), func(name string) bool { return a.GetHolder(name) != holder })
	harness.DestroyPeers(a.Cluster, holder)
	a.waitForProtection()
	if actual := a.getRebuiltCount() - previousCount; actual != uint64(len(names)) {
		a.t.Errorf("%d documents were rebuilt, expected the %d of the destroyed holder", actual, len(names))
	}
	a.ExpectDocuments(documents)
}

// The lengths lie around those of a cipher block, a page, a chunk and a range of the encoder. Later rebuilds read what earlier ones wrote.
func TestDocumentsOfEverySizeSurviveRepeatedRebuilds(t *testing.T) {
	t.Parallel()
	a := startArchive(t, getArchiveOptions())
	documents := testcluster.Documents{}
	for _, size := range []int64{0, 4000, 64 << 10, 1<<20 - 600, 2<<20 + 1} {
		for extra := range int64(9) {
			documents[fmt.Sprint("sizes/", size+extra*61)] = harness.GenerateSeededBytes(byte(len(documents)), size+extra*61)
		}
	}
	a.PutDocuments(documents)
	a.waitForProtection()
	for range 3 {
		a.destroyLargestHolder(documents)
	}
}

func TestOutboundOnlyPeersServeAsSources(t *testing.T) {
	t.Parallel()
	homes := homenet.Population{Profile: homenet.ProfileHome, OutboundOnlyShare: 0.6, SymmetricShare: 0.5}
	options := getArchiveOptions()
	options.Epoch = 10 * time.Second // With a shorter one, a handoff on a home link has one object.
	testcluster.RunInHomes(t, options, homes, func(c *testcluster.Cluster) {
		a, documents := archive{c, t}, testcluster.GenerateDocuments("nat", 60, 20_000)
		for _, peer := range c.GetPeers() {
			if !peer.Host.Home.GetSpec().ForwardsPort {
				harness.WaitForRecord(c, peer, func(reachability protocol.Reachability) bool { return reachability.Relays[0] != 0 })
			}
		}
		a.PutDocuments(documents)
		a.waitForProtection()
		if !slices.ContainsFunc(documents.ListNames(), func(name string) bool { return !c.GetHolder(name).Host.Home.GetSpec().ForwardsPort }) {
			t.Fatal("no outbound-only peer holds a document")
		}
		a.destroyLargestHolder(documents)
	})
}

func TestSourceReportsTheDamageThatAnEncoderMeets(t *testing.T) {
	t.Parallel()
	options := getArchiveOptions()
	options.Parity = false
	a, documents := startArchive(t, options), testcluster.GenerateDocuments("damage", 16, 100_000)
	a.PutDocuments(documents)
	damaged := documents.ListNames()[0]
	harness.CorruptCurrentCopy(t, a.Cluster, damaged, 70_000)
	a.RunCommand("settings", "set", "parity=on").ExpectExitCode(0)
	a.WaitUntil("only the damaged document is unprotected, and its record has the damage", func(ctx context.Context) error {
		status, err := a.getStatus(ctx)
		if err == nil && (status.Parity.UnprotectedCount != 1 || status.DamagedCount != 1) {
			err = fmt.Errorf("parity is %+v, with %d damaged documents", status.Parity, status.DamagedCount)
		}
		return err
	})
}

// waitForStoppedPeer returns the peer that has reached the armed step.
func (a archive) waitForStoppedPeer() *testcluster.Peer {
	var processID int
	a.WaitUntil("a peer reaches the armed step", func(context.Context) (err error) {
		processID, err = a.Breakpoints.GetStoppedProcessID()
		return err
	})
	peers := a.GetPeers()
	return peers[slices.IndexFunc(peers, func(peer *testcluster.Peer) bool { return peer.GetProcessID() == processID })]
}

// While the encoder is away, another one rebuilds the documents, and clients overwrite one of them and delete another.
func TestEncoderThatReturnsNeitherCommitsNorWipes(t *testing.T) {
	t.Parallel()
	for _, step := range []breakpoint.Step{breakpoint.EncoderComputes, breakpoint.ReceiverWritesKeys, breakpoint.ReceiverCommits} {
		for _, isKilled := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, killed %t", step, isKilled), func(t *testing.T) {
				t.Parallel()
				options := getArchiveOptions()
				// Two peers are away at once. Among the default's 10 holders, they could have more than 8 shards of a stripe.
				options.UsesBreakpoints, options.PeerCount = true, 20
				a, documents := startArchive(t, options), testcluster.GenerateDocuments("return", 40, 30_000)
				a.PutDocuments(documents)
				a.waitForProtection()
				holder, names := harness.FindLargestHolder(a.Cluster, documents)
				testassert.RequireNoError(t, a.Breakpoints.Arm(step))
				harness.DestroyPeers(a.Cluster, holder)
				encoder := a.waitForStoppedPeer()
				if a.PausePeer(encoder); isKilled {
					encoder.Kill()
				}
				testassert.RequireNoError(t, a.Breakpoints.Release())

				documents[names[0]] = harness.GenerateSeededBytes(1, 30_000)
				a.PutDocuments(testcluster.Documents{names[0]: documents[names[0]]})
				testassert.RequireNoError(t, a.Client.Delete(t.Context(), names[1], client.DeleteOptions{}))
				delete(documents, names[1])
				a.waitForOtherHolders(names[2:], holder, encoder)
				if isKilled {
					a.StartPeer(encoder)
				} else {
					a.ResumePeer(encoder)
				}
				a.waitForProtection()
				a.ExpectDocuments(documents)
				harness.ExpectListedNames(t, a.Client, client.ListOptions{}, documents.ListNames()...)
			})
		}
	}
}

func (a archive) waitForOtherHolders(names []string, excluded ...*testcluster.Peer) {
	a.WaitUntil("another encoder rebuilds the documents", func(context.Context) error {
		for _, name := range names {
			if holder := a.GetHolder(name); slices.Contains(excluded, holder) {
				return fmt.Errorf("peer %s holds %s", holder.ID, name)
			}
		}
		return nil
	})
}
