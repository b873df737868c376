package release

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"custody/internal/frontend/fixity"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

func TestCommandsOfTheArchivistGuideLeadToAnAttestedCollection(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 2})
	guide, _, _ := strings.Cut(string(testassert.RequireValue(os.ReadFile(harness.RepositoryRoot+"/docs/archivist-guide.md"))), "## Hold")
	script := fmt.Sprintf("export CUSTODY_PROFILE='%s'\nmkdir -p box7/data\necho letter >box7/data/1\necho 'BagIt-Version: 1.0' >box7/bagit.txt\n"+
		"echo '%x data/1' >box7/manifest-sha256.txt\n", cluster.GetAdminProfilePath(), sha256.Sum256([]byte("letter\n")))
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		script += block[1]
	}
	runShellScript(t, t.TempDir(), script+"test -s box7.jsonl\n")
}

func TestPreviousReleaseReadsSignedVersionsAndStoresUnsignedOnes(t *testing.T) {
	t.Parallel()
	binaryPath := harness.BuildPreviousRelease(t)
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1, InitBinary: binaryPath})
	runPrevious := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), binaryPath, append(arguments, "--profile", cluster.GetClientProfilePath())...)
		command.Env = append(os.Environ(), "HOME="+t.TempDir(), "XDG_CACHE_HOME="+t.TempDir())
		return string(testassert.RequireValue(command.Output()))
	}
	signed := testcluster.Documents{"bucket/small": []byte("small"), "bucket/large": []byte(strings.Repeat("large", 100_000))}
	cluster.PutDocuments(signed)
	for name, expected := range signed {
		if actual := runPrevious("get", name, "-"); actual != string(expected) {
			t.Errorf("the previous release reads %d bytes of %s, expected its %d", len(actual), name, len(expected))
		}
	}
	runPrevious("put", "bucket/unsigned", harness.WriteInputFile(t, "unsigned", "unsigned"))
	harness.ExpectOutputText(t, cluster.RunCommand("stat", "bucket/unsigned", "--json").ExpectExitCode(0).Stdout, `"evidence":"none"}`)
	path := filepath.Join(t.TempDir(), "bucket.jsonl")
	cluster.RunCommand("attest", "bucket", "--out", path).ExpectExitCode(0)
	if attestation := testassert.RequireValue(fixity.ReadManifest(path)).Attestation; attestation.DocumentCount != 3 || attestation.UnsignedCount != 1 {
		t.Errorf("the attestation is %+v, expected 3 documents and 1 without evidence", attestation)
	}
	cluster.RunCommand("verify", "--manifest", path).ExpectExitCode(0)
}
