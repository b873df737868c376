package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"custody/internal/operator/admin"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// An archive of release 0.1.0 has no register, and its used invitations may have been deleted.
func TestVolunteerOfAnUnnamedPeerIsNotRevokedByASecondID(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	testassert.RequireNoError(t, os.Remove(filepath.Join(string(cluster.Layout), "credentials.jsonl")))
	cluster.RunCommand("renew").ExpectExitCode(0)
	outputDirectory := t.TempDir()
	arguments := []string{"invite", "--role", "peer", "--roster", harness.WriteInputFile(t, "roster.csv", "name\nAna\n"), "--out-dir", outputDirectory}
	cluster.RunCommand(arguments...).ExpectExitCode(2)
	if entries := testassert.RequireValue(os.ReadDir(outputDirectory)); len(entries) > 0 {
		t.Errorf("the refused command wrote %v", entries)
	}

	invitation := testcluster.ParseJSON[admin.Invitation](cluster.RunCommand(append(arguments, "--new-names", "--json")...).ExpectExitCode(0))
	cluster.RunCommand("revoke", invitation.ID.String()).ExpectExitCode(2)
	if output := cluster.RunCommand("revoke", "--force", invitation.ID.String()).ExpectExitCode(0); !strings.Contains(output.Stdout, "No known peer uses it") {
		t.Errorf("revoke printed %q, expected that no peer uses the invitation", output.Stdout)
	}
}
