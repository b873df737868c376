package handoff

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"custody/client"
	"custody/internal/bench/testbed"
	"custody/test/history"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestReturningHolderWipesReplacedCopies(t *testing.T) {
	t.Parallel()
	const name = "stale/document"
	writes := map[string]struct {
		apply       func(context.Context, *history.Recorder, *client.Client) error
		objectCount int
	}{
		"overwrite": {func(ctx context.Context, r *history.Recorder, c *client.Client) error {
			return r.Put(ctx, c, name, "new")
		}, 1},
		"delete": {func(ctx context.Context, r *history.Recorder, c *client.Client) error { return r.Delete(ctx, c, name) }, 0},
	}
	for writeName, write := range writes {
		for _, fault := range peerFaults {
			t.Run(writeName+"/"+fault.name, func(t *testing.T) {
				t.Parallel()
				c := testcluster.Start(t, testcluster.Options{PeerCount: 6, GroupCount: 1, Epoch: time.Hour, PausesRotation: true, UsesProxy: true})
				recorder := history.NewRecorder()
				testassert.RequireNoError(t, recorder.Put(t.Context(), c.Client, name, "old"))
				c.WaitForSingleCopies(1)
				holder := c.GetHolder(name)
				stopReads := startRecordedReads(c, recorder, name, holder)

				fault.inject(c, holder)
				testassert.RequireNoError(t, write.apply(t.Context(), recorder, c.Client))
				// Without its witnesses, the returning holder cannot learn that its copy is obsolete.
				witnesses := c.GetWitnesses(0)
				c.PausePeers(witnesses...)
				fault.revert(c, holder)
				reader := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: 5 * time.Second})
				if err := recorder.Get(t.Context(), reader, name, client.GetOptions{ViaPeer: holder.ID}); !errors.Is(err, client.ErrRefused) {
					t.Fatalf("the former holder answered without its witnesses: error is %v, expected a refusal", err)
				}
				for _, witness := range witnesses {
					c.ResumePeer(witness)
				}

				c.WaitForSingleCopies(write.objectCount)
				waitForAnswer(c, recorder, name)
				stopReads()
				testassert.RequireNoError(t, recorder.Check())
			})
		}
	}
}

// diskLoss prepares a disk fault for a peer, and returns the function that kills the peer and causes it.
type diskLoss func(*testcluster.Cluster, *testcluster.Peer) (lose func())

var diskLosses = map[string]diskLoss{
	"old after a reboot": func(c *testcluster.Cluster, peer *testcluster.Peer) func() {
		peer.Kill()
		backupPath := c.CopyDataDirectory(peer)
		c.StartPeer(peer)
		return func() {
			c.CutPower(peer)
			c.RestoreDataDirectory(peer, backupPath)
		}
	},
	"old": func(c *testcluster.Cluster, peer *testcluster.Peer) func() {
		peer.Kill()
		backupPath := c.CopyDataDirectory(peer)
		c.StartPeer(peer)
		return func() { c.RestoreDataDirectory(peer, backupPath) }
	},
	"empty": func(c *testcluster.Cluster, peer *testcluster.Peer) func() {
		return func() { c.EmptyDisk(peer) }
	},
}

func runForEachDiskLoss(t *testing.T, test func(*testing.T, *testcluster.Cluster, diskLoss)) {
	t.Parallel()
	for name, prepareLoss := range diskLosses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, testcluster.Start(t, testcluster.Options{PeerCount: 7, GroupCount: 1, Epoch: time.Hour, PausesRotation: true}), prepareLoss)
		})
	}
}

// Of three witnesses, one misses a write and another forgets it. Together they are a majority, which must not answer.
func TestWitnessWithLostDiskDoesNotVote(t *testing.T) {
	// Earlier releases stopped waiting for all voters after 20 s.
	const name, refusalPeriod = "stale/document", 30 * time.Second
	runForEachDiskLoss(t, func(t *testing.T, c *testcluster.Cluster, prepareLoss diskLoss) {
		recorder := history.NewRecorder()
		testassert.RequireNoError(t, recorder.Put(t.Context(), c.Client, name, "old"))
		witnesses := c.GetWitnesses(0)
		rolledBack, lagging, current := witnesses[0], witnesses[1], witnesses[2]
		loseDisk := prepareLoss(c, rolledBack)
		c.WaitForFullStrength()
		stopReads := startRecordedReads(c, recorder, name)

		lagging.Kill()
		c.WaitUntil("a put is acknowledged", func(ctx context.Context) error { return recorder.Put(ctx, c.Client, name, "new") })
		current.Kill()
		loseDisk()
		c.StartPeer(lagging)
		c.StartPeer(rolledBack)
		reader := c.OpenClient(c.GetClientProfilePath(), client.Options{Timeout: refusalPeriod})
		if record, err := reader.Stat(t.Context(), name); client.GetCode(err) != client.CodeNoMajority {
			t.Errorf("stat without the only current witness returned version %d and error %v, expected no_majority", record.Version, err)
		}

		c.StartPeer(current)
		waitForAnswer(c, recorder, name)
		c.WaitForFullStrength()
		c.WaitForSingleCopies(1)
		stopReads()
		testassert.RequireNoError(t, recorder.Check())
	})
}

func TestHolderWithLostDiskRefusesAndListsWhatItLost(t *testing.T) {
	runForEachDiskLoss(t, func(t *testing.T, c *testcluster.Cluster, prepareLoss diskLoss) {
		documents := testcluster.GenerateDocuments("earlier", 20, 1000)
		c.PutDocuments(documents)
		c.WaitForSingleCopies(len(documents))
		holder := c.GetHolder("earlier/0")
		loseDisk := prepareLoss(c, holder)
		// The overwrite makes a copy on the old disk obsolete. The later documents are newer than that disk.
		documents["earlier/0"] = []byte("overwritten")
		c.PutDocuments(testcluster.Documents{"earlier/0": documents["earlier/0"]})
		c.WaitUntil("the holder receives a later document", func(context.Context) error {
			name := fmt.Sprintf("later/%d", len(documents))
			documents[name] = []byte(name)
			if c.PutDocuments(testcluster.Documents{name: documents[name]}); c.GetHolder(name) != holder {
				return fmt.Errorf("%s went to another peer", name)
			}
			return nil
		})
		objectCount := len(documents)

		loseDisk()
		lostNames := findLostNames(t, c, holder)
		c.StartPeer(holder)

		c.WaitUntil("the witnesses record each loss without a read", func(context.Context) error {
			for _, name := range lostNames {
				if damage := c.StatDocument(name).Damage; damage != client.CodeMissing {
					return fmt.Errorf("%s has damage %s", name, damage)
				}
			}
			return nil
		})
		c.WaitUntil("ls --stranded lists the lost documents", func(context.Context) error {
			var listed []string
			for _, row := range testcluster.ParseJSONLines[struct{ Name string }](c.RunCommand("ls", "--stranded", "--json").ExpectExitCode(0)) {
				listed = append(listed, row.Name)
			}
			if slices.Sort(listed); !slices.Equal(listed, lostNames) {
				return fmt.Errorf("it lists %q, expected %q", listed, lostNames)
			}
			return nil
		})
		replacements := testcluster.Documents{}
		for _, name := range lostNames {
			if code := c.RunCommand("get", name, os.DevNull, "--json").ExpectExitCode(4).GetErrorCode(); code != "missing" {
				t.Errorf("get %s failed with code %q, expected missing", name, code)
			}
			replacements[name] = documents[name]
			delete(documents, name)
		}
		c.ExpectDocuments(documents)
		c.RunCommand("audit").ExpectExitCode(1)

		c.PutDocuments(replacements)
		c.ExpectDocuments(replacements)
		c.WaitForSingleCopies(objectCount)
	})
}

// findLostNames returns the sorted names that are recorded on holder and absent from its files.
func findLostNames(t *testing.T, c *testcluster.Cluster, holder *testcluster.Peer) (names []string) {
	stored, err := testbed.ScanDisks(holder)
	if !errors.Is(err, fs.ErrNotExist) {
		testassert.RequireNoError(t, err)
	}
	for record, err := range c.Client.List(t.Context(), client.ListOptions{Holder: holder.ID}) {
		testassert.RequireNoError(t, err)
		if !stored[testbed.Copy{Peer: holder.ID, Group: record.Group, Object: record.ObjectID, Transfer: record.TransferID}] {
			names = append(names, record.Name)
		}
	}
	if len(names) == 0 {
		t.Fatal("the disk fault lost no document")
	}
	slices.Sort(names)
	return names
}
