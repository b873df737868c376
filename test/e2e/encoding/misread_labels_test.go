package encoding

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

const labelSize = 128

// readCopyFiles returns the contents of the named files of a peer's store, by path.
func readCopyFiles(peer *testcluster.Peer, names ...string) map[string][]byte {
	files := map[string][]byte{}
	for _, name := range names {
		path := filepath.Join(peer.DataDirectory, "copies", name)
		files[path] = testassert.RequireValue(os.ReadFile(path))
	}
	return files
}

func (a archive) writeFiles(files map[string][]byte) {
	for path, contents := range files {
		testassert.RequireNoError(a.t, os.WriteFile(path, contents, 0o600))
	}
}

// replaceLabels replaces each slot of a stopped peer's label file for which isReplaced holds.
func (a archive) replaceLabels(peer *testcluster.Peer, replacement []byte, isReplaced func(slot []byte) bool) {
	files := readCopyFiles(peer, "labels.v1")
	for slot := range slices.Chunk(files[harness.GetLabelsPath(peer)], labelSize) {
		if isReplaced(slot) {
			copy(slot, replacement)
		}
	}
	a.writeFiles(files)
}

// makeLabelsStale gives a stopped peer the label pages that it had before it stored any copy.
func (a archive) makeLabelsStale(peer *testcluster.Peer) {
	slots := slices.Collect(slices.Chunk(readCopyFiles(peer, "labels.v1")[harness.GetLabelsPath(peer)], labelSize))
	freeIndex := slices.IndexFunc(slots, func(slot []byte) bool { return bytes.Count(slot, []byte{0}) == labelSize-1 })
	if freeIndex < 0 { // Every slot has a label. Zeros lose the same copies.
		a.replaceLabels(peer, make([]byte, labelSize), func([]byte) bool { return true })
		return
	}
	a.replaceLabels(peer, slots[freeIndex], func([]byte) bool { return true })
}

// killHolder returns the stopped peer that the record of name lists. The spread of a stripe moves documents also while rotation is paused.
func (a archive) killHolder(name string) *testcluster.Peer {
	for {
		holder := a.GetHolder(name)
		holder.Kill()
		a.waitForHandoffsFrom(holder)
		if a.GetHolder(name) == holder {
			return holder
		}
		a.StartPeer(holder)
	}
}

// expectRebuiltDocuments expects that documents are readable at once, and that parity then replaces the erased copies.
func (a archive) expectRebuiltDocuments(documents testcluster.Documents) {
	a.t.Helper()
	a.ExpectDocuments(documents)
	a.waitForRebuild()
	a.ExpectDocuments(documents)
}

// waitForRebuild returns once a document has been rebuilt, and none is damaged or unprotected.
func (a archive) waitForRebuild() {
	a.t.Helper()
	a.WaitUntil("the erased documents are rebuilt", func(ctx context.Context) error {
		status, err := a.getStatus(ctx)
		if err == nil && (status.Parity.RebuiltCount == 0 || status.DamagedCount+status.Parity.UnprotectedCount > 0) {
			err = fmt.Errorf("parity is %+v with %d damaged documents, expected a rebuild and no damage", status.Parity, status.DamagedCount)
		}
		return err
	})
}

func TestParityRebuildsALabelThatAWipeHasOverwritten(t *testing.T) {
	t.Parallel()
	a, documents := startArchive(t, getArchiveOptions()), testcluster.GenerateDocuments("labels", 16, 5000)
	a.PutDocuments(documents)
	a.waitForProtection()
	name := documents.ListNames()[0]
	holder, object := a.killHolder(name), a.Client.GetObjectID(name)
	a.replaceLabels(holder, make([]byte, labelSize), func(slot []byte) bool { return bytes.Contains(slot, object[:]) })
	a.StartPeer(holder)
	a.expectRebuiltDocuments(documents)
}

// No client reads the documents, so their group must find the loss by itself.
func TestParityRebuildsTheUnreadDocumentsOfAStaleLabelPage(t *testing.T) {
	t.Parallel()
	for name, staleFileNames := range map[string][]string{
		"labels":                      {"labels.v1"},
		"labels, checksum and groups": {"labels.v1", "checksum", "groups"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, documents := startArchive(t, getArchiveOptions()), testcluster.GenerateDocuments("labels", 16, 5000)
			a.PutDocuments(documents)
			a.waitForProtection()
			// The overwrites end every document's copy that these files list.
			staleFiles := map[*testcluster.Peer]map[string][]byte{}
			for _, peer := range harness.ListHolders(a.Cluster, documents.ListNames()...) {
				staleFiles[peer] = readCopyFiles(peer, staleFileNames...)
			}
			for index, name := range documents.ListNames() {
				documents[name] = harness.GenerateSeededBytes(byte(index), 5000)
			}
			var holder *testcluster.Peer
			for staleFiles[holder] == nil {
				a.PutDocuments(documents)
				a.waitForProtection()
				if holder = a.killHolder(documents.ListNames()[0]); staleFiles[holder] == nil {
					a.StartPeer(holder)
				}
			}
			a.writeFiles(staleFiles[holder])
			a.StartPeer(holder)
			a.ResumeRotation()
			a.waitForRebuild()
			a.ExpectDocuments(documents)
		})
	}
}

// The recorded holder is gone, and the former one has the last copy, which a stale page hides.
func TestParityRebuildsASpareThatAStaleLabelPageHasLost(t *testing.T) {
	t.Parallel()
	a, documents := startArchive(t, getArchiveOptions()), testcluster.GenerateDocuments("labels", 1, 5000)
	a.PutDocuments(documents)
	a.waitForProtection()
	name := documents.ListNames()[0]
	sender := a.GetHolder(name)
	filesBeforeWipe := readCopyFiles(sender, "labels.v1", "objects.v1", "checksum", "groups")
	harness.RunOnPeerDirectory(a.Cluster, sender, "danger", "--wait").ExpectExitCode(0)
	sender.Kill()
	a.writeFiles(filesBeforeWipe)
	a.makeLabelsStale(sender)
	a.waitForProtection()
	a.StartPeer(sender)
	harness.DestroyPeers(a.Cluster, a.killHolder(name))
	a.expectRebuiltDocuments(documents)
	harness.RunOnPeerDirectory(a.Cluster, sender, "danger", "--wait").ExpectExitCode(0)
}

// One witness has the member keys. Without any, the group has no parity either.
func TestRecoveryFromOneWitnessDecodesTheDocumentsOfAMisreadLabelPage(t *testing.T) {
	t.Parallel()
	for name, isZeroed := range map[string]bool{"stale": false, "zeroed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := getArchiveOptions()
			options.Epoch = time.Minute // The holder's absence must not start a rebuild.
			a, documents := startArchive(t, options), testcluster.GenerateDocuments("labels", 1, 5000)
			a.PutDocuments(documents)
			a.waitForProtection()
			holder := a.killHolder(documents.ListNames()[0])
			harness.DestroyPeers(a.Cluster, a.GetWitnesses(0)[1:]...)
			if isZeroed {
				a.replaceLabels(holder, make([]byte, labelSize), func([]byte) bool { return true })
				harness.RunOnPeerDirectory(a.Cluster, holder, "doctor", "--clear-damage")
			} else {
				a.makeLabelsStale(holder)
			}
			a.StartPeer(holder)
			harness.ExpectOutputText(t, a.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss").ExpectExitCode(4).Stderr, "--accept-decoded")
			a.RunCommand("recover-group", "0", "--accept-lost-writes", "--accept-loss", "--accept-decoded").ExpectExitCode(0)
			a.expectRebuiltDocuments(documents)
		})
	}
}
