package evidence

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"io"
	"os"
	"testing"

	"custody/internal/access/identity"
	"custody/internal/access/sealing"
	"custody/test/testassert"
)

// formatFixture has an object that is sealed under the key of zeros, and signed in a batch. Every later release must verify it.
type formatFixture struct {
	Name              string
	Authority, Object []byte
}

func TestStoredEvidenceOfVersion1Verifies(t *testing.T) {
	var fixture formatFixture
	testassert.RequireNoError(t, json.Unmarshal(testassert.RequireValue(os.ReadFile("testdata/object_v1.json")), &fixture))
	keys, object := testassert.RequireValue(sealing.NewKeys(make([]byte, sealing.KeySize))), bytes.NewReader(fixture.Object)
	header := testassert.RequireValue(keys.ReadHeader(keys.GetObjectID(fixture.Name), object))
	contents := testassert.RequireValue(io.ReadAll(header.NewReader(object, 0, header.Attributes.Size)))
	trailer := fixture.Object[header.GetTrailerOffset():]
	archive := NewArchive(testassert.RequireValue(identity.ParseTrustAnchor(fixture.Authority)))
	decoded := testassert.RequireValue(archive.DecodeEvidence(fixture.Name, header.Attributes.Size, testassert.RequireValue(header.OpenTrailer(trailer))))
	if _, err := archive.VerifyEvidence(decoded); err != nil || !header.Attributes.HasEvidence || decoded.SHA256 != sha256.Sum256(contents) {
		t.Errorf("the evidence is %+v with error %v, expected a valid one for %q", decoded, err, contents)
	}
	for _, damaged := range [][]byte{nil, trailer[:len(trailer)-1]} {
		if _, err := header.OpenTrailer(damaged); err == nil {
			t.Errorf("%d of the trailer's %d bytes open, expected an error", len(damaged), len(trailer))
		}
	}
}
