package recovery

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/internal/storage/blobstore"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// writeSecondContent gives a stopped peer another content of the version of label. A recovery prefers it, because its transfer is higher.
func writeSecondContent(t *testing.T, peer *testcluster.Peer, label protocol.Label) {
	contents := make([]byte, label.Size)
	label.Transfer, label.Digest = label.Transfer+1000, sha256.Sum256(contents)
	store, _, err := blobstore.Open(filepath.Join(peer.DataDirectory, "copies"), blobstore.Options{})
	testassert.RequireNoError(t, err)
	writer := testassert.RequireValue(store.CreateBatch(0, label.Transfer, []protocol.Label{label}))
	testassert.RequireNoError(t, writer.WriteObject(0, bytes.NewReader(contents)))
	testassert.RequireValue(writer.SyncBytes())
	testassert.RequireNoError(t, errors.Join(writer.WriteKeys(protocol.NewTimestamp(time.Now())), store.Close()))
}

func TestSecondContentOfAVersionIsSaved(t *testing.T) {
	t.Parallel()
	cluster, _ := startPausedGroup(t, 1)
	holder, witnesses := cluster.GetHolder("papers/0"), cluster.GetWitnesses(0)
	label := harness.ListPeerCopies(t, holder)[0].Label
	other := slices.DeleteFunc(slices.Clone(cluster.GetPeers()), func(peer *testcluster.Peer) bool { return peer == holder || slices.Contains(witnesses, peer) })[0]
	harness.DestroyPeers(cluster, witnesses...)
	other.Kill()
	writeSecondContent(t, other, label)
	cluster.StartPeer(other)
	harness.WaitForExitCode(t, cluster, 0, "recover-group", "0", "--accept-lost-writes", "--accept-loss")
	kept := testassert.RequireValue(cluster.Admin.ListKeptCopies(t.Context(), 0))
	id := fmt.Sprintf("%s.%d", label.Object, label.GetAlias())
	// A holder that the rebuilt group has recruited hands its copy on, even in a pause.
	cluster.WaitForFullStrength()
	isRecruited := slices.Contains(cluster.GetWitnesses(0), holder)
	if !slices.ContainsFunc(kept, func(listed admin.RecordedCopy) bool {
		return listed.ID == id && (listed.Holder == holder.ID || isRecruited)
	}) {
		t.Fatalf("the recovery keeps %+v, expected %s on peer %s", kept, id, holder.ID)
	}
	harness.WaitForExitCode(t, cluster, 0, "recover-group", "0", "--save", id, "--output", filepath.Join(t.TempDir(), "saved"))
}
