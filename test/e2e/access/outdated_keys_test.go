package access

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/access/sealing"
	"custody/internal/network/session"
	"custody/internal/protocol"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// countFilesWithBytes reads every file of the witnesses of a group.
func countFilesWithBytes(t *testing.T, cluster *testcluster.Cluster, group protocol.GroupID, marker []byte) (fileCount int) {
	for _, witness := range cluster.GetWitnesses(group) {
		testassert.RequireNoError(t, filepath.WalkDir(witness.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if contents, _ := os.ReadFile(path); bytes.Contains(contents, marker) { // The peer may have removed the file.
					fileCount++
				}
			}
			return nil
		}))
	}
	return fileCount
}

func TestLateWriterLeavesNothingUnderAnEarlierKey(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	harness.CreateCollection(t, cluster, "letters")
	invited := harness.InviteToCollections(t, cluster, protocol.RoleWriter, "letters")
	keys := testassert.RequireValue(sealing.NewCollectionKeys(testassert.RequireValue(profile.Load(invited.Path)).ListKeyrings()[0]))
	prepareStore := func(name string, expectedCode protocol.Code) (fileCount int) {
		id := keys.GetObjectID(name)
		item := protocol.StoreItem{Object: id, Name: keys.SealName(name), Size: 1}
		item.Attributes = testassert.RequireValue(keys.SealAttributes(id, &client.Attributes{Metadata: map[string]string{"source": "Ada"}}))
		command, group := &protocol.PrepareStore{Token: protocol.WriteToken{Request: protocol.RequestID(id)}, Items: []protocol.StoreItem{item}}, id.GetGroup(cluster.Client.GetGroupCount())
		if prepared := testassert.RequireValue(session.CallGroup[*protocol.Prepared](t.Context(), cluster.Admin.GetSession(), group, command)); prepared.Codes[0] != expectedCode {
			t.Fatalf("the store of %s has code %s, expected %s", name, prepared.Codes[0], expectedCode)
		}
		return countFilesWithBytes(t, cluster, group, item.Attributes)
	}
	if prepareStore("letters/earlier", protocol.CodeOK) == 0 {
		t.Fatal("no file of a witness has the attributes of an accepted store, so the search shows nothing")
	}
	cluster.RunCommand("collection", "rotate-key", "letters").ExpectExitCode(0)
	if fileCount := prepareStore("letters/later", protocol.CodeKeyOutdated); fileCount > 0 {
		t.Errorf("%d files of witnesses have attributes under the earlier key, expected none", fileCount)
	}
}
