package client

import (
	"bytes"
	"io"
	"os"
	"testing"

	"custody/internal/access/sealing"
	"custody/test/testassert"
)

// Release ba9d0474 writes the contents, and then only the sealed evidence.
func TestLocalCopyWithoutASourceYieldsItsContentsAndEvidence(t *testing.T) {
	const contents, evidence = "contents", "evidence"
	c := &Client{keys: testassert.RequireValue(sealing.NewKeychain(bytes.Repeat([]byte{1}, sealing.KeySize), &sealing.Collections{}))}
	copies := &copyDirectory{client: c, path: t.TempDir()}
	info := Info{ObjectID: c.GetObjectID("letters/a"), Attributes: Attributes{Size: int64(len(contents)), Fingerprint: sealing.Fingerprint{1}}}
	written, encrypted := copies.newCopy(info, copies.getPath(info, protectedExtension)), make([]byte, len(contents))
	written.newKeyStream().XORKeyStream(encrypted, []byte(contents))
	testassert.RequireNoError(t, os.WriteFile(written.path, append(encrypted, written.trailerCipher.Seal(nil, nil, []byte(evidence), nil)...), 0o600))

	saved, source, err := copies.openCopy(written.path)
	if err != nil || source.ObjectID != info.ObjectID || source.Name != "" {
		t.Fatalf("the source is %+v with error %v, expected object %s without a name", source, err, info.ObjectID)
	}
	file := testassert.RequireValue(os.Open(saved.path))
	defer file.Close()
	stored, actual := testassert.RequireValue(saved.readEvidence(file, info)), testassert.RequireValue(io.ReadAll(saved.newReader(file, info.Size)))
	if string(actual) != contents || string(stored.encoded) != evidence {
		t.Errorf("the copy has %q and %q, expected %q and %q", actual, stored.encoded, contents, evidence)
	}
}
