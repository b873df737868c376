package cli

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPassphraseFilesThatLookAlikeAreEqual(t *testing.T) {
	const expected = "é b"
	path := filepath.Join(t.TempDir(), "passphrase")
	for _, contents := range []string{"é b", "é b \r\nsecond line", "\ufeffe\u0301 b\n", "\xff\xfe\xe9\x00 \x00b\x00\r\x00\n\x00"} {
		if err := os.WriteFile(path, []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
		if passphrase, err := new(application).readPassphrase(path); passphrase != expected || err != nil {
			t.Errorf("%q gives %q and error %v, expected %q", contents, passphrase, err, expected)
		}
	}
}
