package access

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"custody/client"
	"custody/internal/frontend/filetree"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestCheckAttestationRejectsUnattestedFiles(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, "box/page-1", "text", client.PutOptions{ContentType: "text/plain"}))
	directory := t.TempDir()
	attestationPath := filepath.Join(directory, "box.jsonl")
	cluster.RunCommand("attest", "box", "--out", attestationPath).ExpectExitCode(0)
	cluster.RunCommand("export", "box", directory).ExpectExitCode(0)
	testassert.RequireValue(os.Stat(filepath.Join(directory, filetree.AttributeFileName)))
	fingerprint := harness.RunReportCommand[struct{ Archive string }](t, cluster, 0, "whoami").Archive
	arguments := []string{"check-attestation", attestationPath, "--archive", fingerprint, "--against", directory}
	harness.RunPlainCommand(t, 0, arguments...)

	testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "page-2"), []byte("never deposited"), 0o600))
	testassert.RequireNoError(t, os.Symlink(attestationPath, filepath.Join(directory, "page-3")))
	harness.ExpectOutputText(t, harness.RunPlainCommand(t, 1, arguments...).Stderr, "page-2", "page-3", "2 files there are not attested")
}

func TestAttestOmitsADocumentThatIsDeletedAfterTheListing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{GroupCount: 1, PausesRotation: true, Epoch: testcluster.Timeout})
	cluster.PutDocuments(testcluster.Documents{"box/deleted": []byte("a"), "box/retained": []byte("b")})
	holder := cluster.GetHolder("box/deleted")
	cluster.PausePeer(holder)
	tracker := filetree.NewTracker(func(name string, err error) { t.Errorf("%s has failed: %v", name, err) })
	attestations := make(chan string, 1)
	go func() {
		defer close(attestations)
		if builder, err := filetree.CollectEvidence(t.Context(), cluster.Client, "box/", tracker); builder != nil && err == nil {
			_, contents, _ := builder.SignAttestation(cluster.Client.GetIdentity(), "box/")
			attestations <- string(contents)
		}
	}()
	cluster.WaitUntil("the listing has both documents", func(context.Context) error {
		if count := tracker.GetSummary().FoundCount; count < 2 {
			return fmt.Errorf("it has %d", count)
		}
		return nil
	})
	testassert.RequireNoError(t, cluster.Client.Delete(t.Context(), "box/deleted", client.DeleteOptions{}))
	cluster.ResumePeer(holder)
	if attestation := <-attestations; !strings.Contains(attestation, "box/retained") || strings.Contains(attestation, "box/deleted") {
		t.Errorf("the attestation is %q, expected only box/retained", attestation)
	}
}

func TestCheckAttestationAcceptsOnlyTheAttributesOfAttestedDocuments(t *testing.T) {
	t.Parallel()
	cluster := startCollectionCluster(t)
	for name, contents := range map[string]string{"box/a/page": "text", "box/b/page": "text", "box/empty/": ""} {
		testassert.RequireValue(harness.PutText(t.Context(), cluster.Client, name, contents, client.PutOptions{ContentType: "text/plain"}))
	}
	directory, attestationPath := t.TempDir(), filepath.Join(t.TempDir(), "box.jsonl")
	cluster.RunCommand("attest", "box", "--out", attestationPath).ExpectExitCode(0)
	cluster.RunCommand("export", "box", directory).ExpectExitCode(0)
	fingerprint := harness.RunReportCommand[struct{ Archive string }](t, cluster, 0, "whoami").Archive
	arguments := []string{"check-attestation", attestationPath, "--archive", fingerprint, "--against", directory}
	harness.ExpectOutputText(t, harness.RunPlainCommand(t, 0, arguments...).Stderr, filetree.AttributeFileName, "not signed")

	harness.WriteFileTree(t, directory, testcluster.Documents{
		"a/" + filetree.AttributeFileName: []byte("never deposited"), "b/" + filetree.AttributeFileName: []byte(`{"name":"other","content_type":"text/plain"}`),
	})
	testassert.RequireNoError(t, os.Symlink(filepath.Join(directory, filetree.AttributeFileName), filepath.Join(directory, "empty", filetree.AttributeFileName)))
	harness.ExpectOutputText(t, harness.RunPlainCommand(t, 1, arguments...).Stderr, `"other"`, "3 files there are not attested")
}
