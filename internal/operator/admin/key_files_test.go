package admin

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"custody/internal/access/profile"
	"custody/internal/protocol"
	"custody/test/testassert"
)

const testPassphrase = "a passphrase of some length"

func createTestIssuer(t *testing.T) *Issuer {
	layout, _ := createTestBundle(t)
	return testassert.RequireValue(LoadIssuer(testassert.RequireValue(profile.Load(layout.GetAdminProfilePath())), layout.GetAuthorityPath()))
}

func TestOnlyOneConcurrentWriterOfAKeyFileSucceeds(t *testing.T) {
	issuer := createTestIssuer(t)
	for name, writeFile := range map[string]func(path string) error{
		"backup":     func(path string) error { return issuer.WriteKeyBackup(path, testPassphrase) },
		"profile":    func(path string) error { _, err := issuer.InviteClient(path, protocol.RoleReader); return err },
		"invitation": func(path string) error { _, err := issuer.InvitePeer(path, ""); return err },
	} {
		path, errs := filepath.Join(t.TempDir(), name), make([]error, 3)
		var writers sync.WaitGroup
		for index := range errs {
			writers.Go(func() { errs[index] = writeFile(path) })
		}
		writers.Wait()
		if countMatches(errs, func(err *error) bool { return *err == nil }) != 1 {
			t.Errorf("the writers of one %s returned %v, expected exactly one success", name, errs)
		}
	}
}

func TestCreateArchiveRefusesACAKeyPathOfAnotherFile(t *testing.T) {
	for _, name := range []string{"admin.toml", "client.toml", "credentials.jsonl", "founders.bundle"} {
		layout, spec := Layout(t.TempDir()), newTestSpec()
		spec.WritesBundle, spec.AuthorityPath = true, fmt.Sprintf("%s/./%s", layout, name)
		if _, err := CreateArchive(t.Context(), layout, spec); err == nil || IsPathUsed(spec.AuthorityPath) {
			t.Errorf("with the CA key in %s the error is %v, expected a failure that leaves no file", name, err)
		}
	}
}

func TestKeyBackupRefusesWhatCannotBeRestored(t *testing.T) {
	issuer := createTestIssuer(t)
	t.Chdir(t.TempDir())
	testassert.RequireCode(t, issuer.WriteKeyBackup("-", testPassphrase), protocol.CodeInvalid)
	for _, passphrase := range []string{"Gr\xfc\xdfe aus K\xf6ln 2027", "U\x00T\x00F\x00-\x001\x006\x00 \x00"} {
		testassert.RequireCode(t, issuer.WriteKeyBackup("keys.age", passphrase), protocol.CodeInvalid)
	}
	issuer.authority = createTestIssuer(t).authority
	testassert.RequireErrorText(t, issuer.WriteKeyBackup("keys.age", testPassphrase), "cannot be restored")
	if IsPathUsed("keys.age") {
		t.Error("the failed backup has left its file")
	}
}

func TestOfflineRenewalKeepsTheContactsOfAProfile(t *testing.T) {
	issuer, path := createTestIssuer(t), filepath.Join(t.TempDir(), "reader.toml")
	testassert.RequireValue(issuer.InviteClient(path, protocol.RoleReader))
	expected := issuer.Contacts
	issuer.Contacts = []profile.Contact{{ID: 1, Address: "departed:1"}}
	testassert.RequireNoError(t, issuer.RenewPath(path))
	if actual := testassert.RequireValue(profile.Load(path)).Contacts; !slices.Equal(actual, expected) {
		t.Errorf("the contacts are %v, expected %v", actual, expected)
	}
}
