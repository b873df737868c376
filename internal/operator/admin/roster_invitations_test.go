package admin

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"custody/internal/operator/roster"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestRosterRefusesToGuessTheOwnerOfAnUnrecordedFile(t *testing.T) {
	issuer, outputDirectory, prefix := createTestIssuer(t), t.TempDir(), strings.Repeat("a", maxFileStemLength)
	volunteers := []roster.Volunteer{{Name: prefix + " Roe"}, {Name: prefix + " Ng"}}
	testassert.RequireValue(testassert.RequireValue(issuer.NewRosterInviter(outputDirectory)).InviteVolunteer(1, volunteers[1]))
	inviter := testassert.RequireValue(issuer.NewRosterInviter(outputDirectory))
	testassert.RequireCode(t, inviter.CheckAdoptions(volunteers), protocol.CodeInvalid)
	testassert.RequireNoError(t, inviter.CheckAdoptions(volunteers[1:]))
}

func TestRosterKnowsTheDomainOfAMovedInvitation(t *testing.T) {
	issuer, outputDirectory := createTestIssuer(t), t.TempDir()
	issuer.Register = Layout(t.TempDir()).GetRegister(issuer.operator)
	inviteWithDomain := func(domain string) Invitation {
		return testassert.RequireValue(testassert.RequireValue(issuer.NewRosterInviter(outputDirectory)).InviteVolunteer(1, roster.Volunteer{Name: "Ada", Domain: domain}))
	}
	testassert.RequireNoError(t, os.Remove(inviteWithDomain("north").Path))
	if repeated := inviteWithDomain("south"); !repeated.IsDomainKnown || repeated.Domain != "north" {
		t.Errorf("the repeated invitation is %+v, expected the earlier domain", repeated)
	}
}

func TestMachineDirectoryHasOnlyTheKeysOfItsPeers(t *testing.T) {
	_, bundle := createTestBundle(t)
	layout, indexes := Layout(t.TempDir()), bundle.ListIndexesOnHost("host0")
	testassert.RequireNoError(t, bundle.ProvideDataDirectories(t.Context(), layout, indexes, CreateWithReplicas))
	var contents []byte
	testassert.RequireNoError(t, filepath.WalkDir(string(layout), func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents = append(contents, testassert.RequireValue(os.ReadFile(path))...)
		}
		return err
	}))
	for index, member := range bundle.contents.BootstrapMembers {
		encodedKey := strings.Split(member.PrivateKey, "\n")[1]
		if actual, expected := strings.Contains(string(contents), encodedKey), slices.Contains(indexes, index); actual != expected {
			t.Errorf("the directory of host0 has the key of bootstrap member %d: %t, expected %t", index, actual, expected)
		}
	}
}

// Each machine needs only the keys of its own peers, but they all get one bundle.
func TestKnownIssueBundleHasTheKeysOfOtherMachines(t *testing.T) {
	_, bundle := createTestBundle(t)
	var violation error
	for _, member := range bundle.contents.BootstrapMembers {
		if record, _ := bundle.table.GetPeer(member.ID); !strings.HasPrefix(record.Address, "host0:") && member.PrivateKey != "" {
			violation = fmt.Errorf("the bundle that host0 gets has the private key of the peer at %s", record.Address)
		}
	}
	testassert.ExpectKnownIssue(t, violation)
}
