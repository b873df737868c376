package harness

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
	"custody/test/testassert"
	"custody/test/testcluster"
)

// InviteProfile runs "invite" for a client, and returns its profile.
func InviteProfile(t *testing.T, cluster *testcluster.Cluster, role string, flags ...string) admin.Invitation {
	arguments := []string{"invite", "--role", role, "--out", filepath.Join(t.TempDir(), role+".toml")}
	return RunReportCommand[admin.Invitation](t, cluster, 0, append(arguments, flags...)...)
}

// WaitForCredential allows for the time in which gossip spreads an order.
func WaitForCredential(cluster *testcluster.Cluster, profilePath string, id protocol.PeerID, isRevoked bool) (found admin.Credential) {
	cluster.WaitUntil(fmt.Sprintf("credentials lists %s with is_revoked %t", id, isRevoked), func(context.Context) error {
		rows := testcluster.ParseJSONLines[admin.CredentialStatus](cluster.RunCommand("credentials", "--json", "--profile", profilePath).ExpectExitCode(0))
		index := slices.IndexFunc(rows, func(row admin.CredentialStatus) bool { return row.ID == id && row.IsRevoked == isRevoked })
		if index < 0 {
			return fmt.Errorf("the rows are %+v", rows)
		}
		found = rows[index].Credential
		return nil
	})
	return found
}

// JoinWithInvitation returns a stopped peer on a new host.
func JoinWithInvitation(t *testing.T, cluster *testcluster.Cluster, invitation admin.Invitation) *testcluster.Peer {
	dataDirectory, host := filepath.Join(t.TempDir(), "data"), testassert.RequireValue(cluster.AllocateHost())
	cluster.RunCommand("join", "--invite", invitation.Path, "--data-dir", dataDirectory, "--listen", host.Listen.String()).ExpectExitCode(0)
	peer := testassert.RequireValue(cluster.AddPeer(invitation.ID, dataDirectory, host))
	t.Cleanup(peer.Kill) // A running peer would make the removal of dataDirectory fail.
	return peer
}

// CreateForeignIdentity returns a peer's identity from another archive's authority.
func CreateForeignIdentity(t *testing.T) *identity.Identity {
	authority, err := identity.CreateAuthority()
	testassert.RequireNoError(t, err)
	credentials, err := authority.Issue(protocol.Caller{ID: 1, Role: protocol.RolePeer}, time.Now().Add(time.Hour))
	testassert.RequireNoError(t, err)
	foreign, err := identity.Load(credentials)
	testassert.RequireNoError(t, err)
	return foreign
}
