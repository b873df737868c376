package sealing

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestChunkIsEncryptedInItsOwnBuffer(t *testing.T) {
	keys, buffer := testassert.RequireValue(NewKeys(generateKey())), new(ChunkBuffer)
	for _, size := range []int64{0, 1, ChunkSize, ChunkSize + 1, protocol.MaxChunkSize} {
		rand.Read(buffer.GetPlaintext()[:size])
		expected := slices.Clone(buffer.GetPlaintext()[:size])
		writer, body := keys.EncryptChunk(buffer, size)
		header := testassert.RequireValue(writer.SealHeader(protocol.ObjectID{1}, "b/name", &Attributes{Size: size}))
		actual, err := io.ReadAll(header.NewReader(bytes.NewReader(body), 0, size))
		if err != nil || !bytes.Equal(actual, expected) || cap(body) != len(buffer) {
			t.Errorf("a chunk of %d bytes opens to %d with error %v from a buffer of %d, expected its plaintext from the same buffer", size, len(actual), err, cap(body))
		}
	}
}

func TestManifestAuthenticatesItsLinkAndItsSize(t *testing.T) {
	keys, id := testassert.RequireValue(NewKeys(generateKey())), protocol.ObjectID{1}
	entries := []ManifestEntry{{65535, protocol.MaxChunkSize, Fingerprint{1}}, {3, 5, Fingerprint{2}}}
	for size, expectedCode := range map[int64]protocol.Code{protocol.MaxChunkSize + 5: protocol.CodeOK, 5: protocol.CodeCorrupt} {
		var body bytes.Buffer
		attributes := Attributes{Size: size, Link: protocol.ManifestLink{Upload: protocol.ChunkPrefix{7}, ChunkCount: len(entries)}}
		sealed := testassert.RequireValue(testassert.RequireValue(keys.WriteManifest(&body, entries)).SealHeader(id, "b/name", &attributes))
		header := testassert.RequireValue(keys.ReadHeader(id, bytes.NewReader(sealed.GetBytes())))
		actual, err := header.ReadManifest(header.NewReader(&body, 0, header.GetPlaintextSize()))
		if testassert.RequireCode(t, err, expectedCode); err == nil && (!slices.Equal(actual, entries) || header.Attributes.Link != attributes.Link) {
			t.Errorf("the manifest has %v and the link %v, expected %v and %v", actual, header.Attributes.Link, entries, attributes.Link)
		}
		_, unlinked := protocol.CutManifestLink(sealed.SealedAttributes)
		for _, forged := range [][]byte{unlinked, append(protocol.ManifestLink{ChunkCount: len(entries)}.AppendTo(nil), unlinked...)} {
			_, err := keys.OpenAttributes(id, forged)
			testassert.RequireCode(t, err, protocol.CodeCorrupt)
		}
	}
}

func TestContentHasherRefusesMoreThanTheLargestDocument(t *testing.T) {
	hasher := testassert.RequireValue(NewKeys(generateKey())).NewContentHasher()
	hasher.size = protocol.MaxLargeDocumentSize - 1
	testassert.RequireValue(hasher.Write([]byte{0}))
	_, err := hasher.Write([]byte{0})
	testassert.RequireErrorIs(t, err, ErrTooLarge)
}
