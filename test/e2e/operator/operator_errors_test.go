package operator

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/operator/admin"
	"custody/internal/storage/datadir"
	"custody/test/e2e/harness"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// Certificates with a long lifetime stand for a local clock that is behind.
func TestRenewWithoutALifetimeShortensNoCertificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	expected := time.Now().Add(2 * identity.DefaultLifetime)
	cluster.RunCommand("renew", "--lifetime", (3 * identity.DefaultLifetime).String()).ExpectExitCode(0)
	reportedExpiry := testcluster.ParseJSON[struct{ Expiry time.Time }](cluster.RunCommand("renew", "--json").ExpectExitCode(0)).Expiry
	profileExpiry := harness.RunReportCommand[admin.Credential](t, cluster, 0, "whoami").Expiry
	peerExpiry := testassert.RequireValue(datadir.Open(cluster.GetPeers()[0].DataDirectory)).Identity.GetExpiry()
	if profileExpiry.Before(expected) || peerExpiry.Before(expected) {
		t.Errorf("the profile expires at %s and a peer at %s, expected both after %s", profileExpiry, peerExpiry, expected)
	}
	if !reportedExpiry.Equal(profileExpiry) {
		t.Errorf("the reported expiry is %s, expected %s", reportedExpiry, profileExpiry)
	}
}

func TestJoinExplainsTheFilesOfAnInterruptedJoin(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	path := t.TempDir()
	testassert.RequireNoError(t, os.Mkdir(filepath.Join(path, "copies"), 0o700))
	output := cluster.RunCommand("join", "--invite", harness.InviteProfile(t, cluster, "peer").Path, "--data-dir", path, "--json").ExpectExitCode(1)
	harness.ExpectOutputText(t, output.Stdout, "was interrupted", `"next_step":`)
}

func TestVerdictFollowsTheRenewedCertificateOfASession(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	for _, lifetime := range []string{"24h", "30d", "9000h"} {
		cluster.RunCommand("renew", cluster.GetAdminProfilePath(), "--lifetime", lifetime).ExpectExitCode(0)
		renewed := testassert.RequireValue(profile.Load(cluster.GetAdminProfilePath()))
		testassert.RequireNoError(t, cluster.Admin.GetSession().RenewCertificate(renewed.Credentials.Certificate))
		warnings := cluster.WaitForSurvey("a survey completes", func(*admin.Survey) bool { return true }).Status.Warnings
		if (len(warnings) > 0) != (lifetime == "24h") {
			t.Errorf("the warnings are %q with a lifetime of %s", warnings, lifetime)
		}
	}
}

func TestFailedRenewalRecordsNoLaterExpiry(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	expected := cluster.RunCommand("credentials").ExpectExitCode(0).Stdout
	cluster.RunCommand("renew", cluster.GetPeers()[0].DataDirectory, "--lifetime", "90000h").ExpectExitCode(1)
	if actual := cluster.RunCommand("credentials").ExpectExitCode(0).Stdout; actual != expected {
		t.Errorf("the credentials are\n%s, expected\n%s", actual, expected)
	}
}

func TestDamagedProfileStopsNoOtherRenewal(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{PeerCount: 5, GroupCount: 1})
	testassert.RequireNoError(t, os.WriteFile(cluster.GetClientProfilePath(), nil, 0o600))
	output := cluster.RunCommand("renew", "--lifetime", (3 * identity.DefaultLifetime).String())
	if actual := testassert.RequireValue(datadir.Open(cluster.GetPeers()[0].DataDirectory)).Identity.GetExpiry(); time.Until(actual) < 2*identity.DefaultLifetime {
		t.Errorf("a peer expires at %s, expected a renewal", actual)
	}
	harness.ExpectOutputText(t, output.ExpectExitCode(1).Stderr, "client.toml")
}
