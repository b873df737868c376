package admin

import (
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
	for index := range bundle.contents.BootstrapMembers {
		encodedKey := strings.Split(testassert.RequireValue(bundle.loadMemberships([]int{index}))[index].Credentials.PrivateKey, "\n")[1]
		if actual, expected := strings.Contains(string(contents), encodedKey), slices.Contains(indexes, index); actual != expected {
			t.Errorf("the directory of host0 has the key of bootstrap member %d: %t, expected %t", index, actual, expected)
		}
	}
}

func TestMachineNeedsOnlyTheBundleAndItsOwnKeyFile(t *testing.T) {
	source, original := createTestBundle(t)
	machine := Layout(t.TempDir())
	testassert.RequireNoError(t, os.Link(source.GetBundlePath(), machine.GetBundlePath()))
	bundle := testassert.RequireValue(ReadBundle(machine.GetBundlePath()))
	if slices.ContainsFunc(bundle.contents.BootstrapMembers, func(member bundledBootstrapMember) bool { return member.PrivateKey != "" }) {
		t.Error("the bundle has a private key")
	}
	createDirectories := func(indexes []int) error {
		return bundle.ProvideDataDirectories(t.Context(), machine, indexes, CreateWithReplicas)
	}
	indexes, keyPath := bundle.ListIndexesOnHost("host0"), bundle.getKeyPath(0)
	_, foreign := createTestBundle(t)
	testassert.RequireNoError(t, os.Mkdir(filepath.Dir(keyPath), secretDirectoryMode))
	for _, wrongPath := range []string{foreign.getKeyPath(0), original.getKeyPath(2), source.GetBundlePath()} {
		testassert.RequireNoError(t, os.Link(wrongPath, keyPath))
		testassert.RequireErrorText(t, createDirectories(indexes), keyPath)
		testassert.RequireNoError(t, os.Remove(keyPath))
	}
	testassert.RequireNoError(t, os.Link(original.getKeyPath(0), keyPath))
	if count := strings.Count(string(testassert.RequireValue(os.ReadFile(keyPath))), "BEGIN PRIVATE KEY"); count != len(indexes) {
		t.Errorf("the key file of host0 has %d keys, expected %d", count, len(indexes))
	}
	testassert.RequireErrorText(t, createDirectories(bundle.ListIndexes()), "host1")
	requireArchiveFiles(t, machine, "founders.bundle", "founders.keys")
	testassert.RequireNoError(t, createDirectories(indexes))
	// Existing data directories need no key file.
	testassert.RequireNoError(t, os.Remove(keyPath))
	testassert.RequireNoError(t, bundle.ProvideDataDirectories(t.Context(), machine, indexes, CreateNothing))
}

func TestVersion2BundleOpens(t *testing.T) {
	bundle := testassert.RequireValue(ReadBundle(Layout("testdata/bundle_v2").GetBundlePath()))
	testassert.RequireNoError(t, bundle.ProvideDataDirectories(t.Context(), Layout(t.TempDir()), []int{0}, CreateWithReplicas))
}
