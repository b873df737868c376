package profile

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func createProfile() *Profile {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	subject := protocol.Caller{ID: 7, Role: protocol.RoleAdministrator}
	return &Profile{
		SealingKey: bytes.Repeat([]byte{0xab}, 32), S3AccessKey: "access", S3SecretKey: "secret", OrderSigningKey: Key(key),
		Membership: Membership{
			Archive: ConvertArchive(directory.Archive{
				GroupCount: 64, WitnessCount: 5, Epoch: time.Minute, OrderKey: key.Public().(ed25519.PublicKey),
			}),
			Credentials: testassert.RequireValue(testassert.RequireValue(identity.CreateAuthority()).Issue(subject, time.Now())),
			Contacts:    []Contact{{ID: 1<<63 + 1, Address: "127.0.0.1:7100"}},
		},
	}
}

func TestSavedProfileIsPrivateAndComplete(t *testing.T) {
	expected, path := createProfile(), filepath.Join(t.TempDir(), "admin.toml")
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	if actual := testassert.RequireValue(Load(path)); !reflect.DeepEqual(actual, expected) {
		t.Errorf("loaded %+v, expected %+v", actual, expected)
	}
	if mode := testassert.RequireValue(os.Stat(path)).Mode().Perm(); mode != 0o600 && runtime.GOOS != "windows" {
		t.Errorf("mode is %o, expected 600", mode)
	}
}

func TestParseAcceptsWindowsText(t *testing.T) {
	text := string(testassert.RequireValue(createProfile().Encode()))
	if _, err := Parse([]byte("\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"))); err != nil {
		t.Error(err)
	}
}

func TestParseNamesTheCause(t *testing.T) {
	text := string(testassert.RequireValue(createProfile().Encode()))
	for _, test := range []struct{ original, replacement, expected string }{
		{"s3_access_key", "s3_key", `unknown key "s3_key" on line 3`},
		{"group_count", "groups", `"archive.groups"`},
		{"version = 1", "version = 2\nfuture = 1", "version is 2"},
		{"version = 1", "", `"version" is missing`},
		{"group_count = 64", "group_count = 0", "group_count is 0"},
		{"sealing_key = 'ab", "sealing_key = '", "sealing_key has 31 bytes"},
		{"sealing_key = 'ab", "sealing_key = 'zz", "line 2"},
		{"order_signing_key = '00", "order_signing_key = '01", "does not match"},
		{":7100", "", "contact 1"},
	} {
		_, err := Parse([]byte(strings.Replace(text, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "abab") {
			t.Errorf("error for %q is %v, expected %q and no key", test.replacement, err, test.expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(testassert.RequireValue(createProfile().Encode()))
	f.Add([]byte("version = 1\n[[contacts]]\nid = 5"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if parsed, err := Parse(text); err == nil {
			if _, err := Parse(testassert.RequireValue(parsed.Encode())); err != nil {
				t.Errorf("the encoding of a parsed profile is invalid: %v", err)
			}
		}
	})
}

func TestParseRefusesAChangedSealingKeyOrGroupCount(t *testing.T) {
	text := string(testassert.RequireValue(createProfile().Encode()))
	for original, changed := range map[string]string{"'abababab": "'bbababab", "group_count = 64": "group_count = 65"} {
		_, err := Parse([]byte(strings.Replace(text, original, changed, 1)))
		testassert.RequireErrorText(t, err, "sealing_key_check")
	}
}
