package sealing

import (
	"bytes"
	"crypto/md5"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"custody/internal/protocol"
)

const testName = "letters/1921/june.pdf"

var testTime = time.Date(2026, time.March, 1, 12, 0, 0, 0, time.UTC)

// newTestKeys derives keys from the bytes firstByte, firstByte+1, and so on.
func newTestKeys(firstByte byte) *Keys {
	key := make([]byte, KeySize)
	for index := range key {
		key[index] = firstByte + byte(index)
	}
	return mustSucceed(NewKeys(key))
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	mustSucceed(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

func sealObject(t testing.TB, keys *Keys, name string, plaintext []byte, attributes Attributes) []byte {
	t.Helper()
	var body bytes.Buffer
	writer := keys.NewWriter(&body)
	_, err := writer.Write(plaintext)
	if err := errors.Join(err, writer.Finish(&attributes)); err != nil {
		t.Fatal(err)
	}
	header, err := writer.SealHeader(keys.GetObjectID(name), name, &attributes)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Concat(header.GetBytes(), body.Bytes())
}

func openObject(keys *Keys, name string, sealed []byte) ([]byte, error) {
	source := bytes.NewReader(sealed)
	header, err := keys.ReadHeader(keys.GetObjectID(name), source)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(header.NewReader(source, 0, header.Attributes.Size))
}

func TestNamesRoundTrip(t *testing.T) {
	keys := newTestKeys(0)
	longestBucket := strings.Repeat("b", 63)
	for _, name := range []string{
		"b", "b/k", "b/k/", "b//", "b/a//c", "b/../.", "b/Größe 文書\x00\n",
		longestBucket + strings.Repeat("/", 1025), longestBucket + "/" + strings.Repeat("k", 1024),
	} {
		sealed := keys.SealName(name)
		if len(sealed) > protocol.MaxSealedNameSize {
			t.Errorf("name %q has %d sealed bytes, expected at most %d", name, len(sealed), protocol.MaxSealedNameSize)
		}
		if opened, err := keys.OpenName(sealed); opened != name || err != nil {
			t.Errorf("name is %q with error %v, expected %q", opened, err, name)
		}
		if _, err := newTestKeys(1).OpenName(sealed); protocol.GetCode(err) != protocol.CodeCorrupt {
			t.Errorf("error for name %q under another key is %v, expected corrupt", name, err)
		}
	}
}

func TestEqualSegmentsDifferByParent(t *testing.T) {
	keys := newTestKeys(0)
	seen := map[string]string{}
	for _, name := range []string{"x", "x/x", "x/x/x", "a/x", "a/c/x", "b/c/x", "a//x"} {
		var last []byte
		for rest := keys.SealName(name); len(rest) > 0; {
			last, rest, _ = rest.CutSegment()
		}
		if other, found := seen[string(last)]; found {
			t.Errorf("names %q and %q have the same last ciphertext", name, other)
		}
		seen[string(last)] = name
	}
}

func TestDirectoryIsBytePrefix(t *testing.T) {
	keys := newTestKeys(0)
	directory := keys.SealName("b/dir")
	for name, expected := range map[string]bool{"b/dir/": true, "b/dir/a/c": true, "b/dir2/a": false, "c/dir/a": false} {
		if isPrefix := bytes.HasPrefix(keys.SealName(name), directory); isPrefix != expected {
			t.Errorf("prefix test for %q is %t, expected %t", name, isPrefix, expected)
		}
	}
}

func TestBucketMarkersAreInGroupZero(t *testing.T) {
	keys := newTestKeys(0)
	marker := keys.GetObjectID("letters")
	if !IsBucketMarker(marker) || marker.GetGroup(protocol.MaxGroupCount) != 0 || marker == keys.GetObjectID("other") {
		t.Errorf("marker ID is %s, expected a distinct marker in group 0", marker)
	}
	if id := keys.GetObjectID(testName); IsBucketMarker(id) {
		t.Errorf("document ID %s counts as a marker", id)
	}
}

func TestAttributesRoundTripAndAreBoundToObject(t *testing.T) {
	keys := newTestKeys(0)
	id := keys.GetObjectID(testName)
	for _, expected := range []Attributes{
		{ModifiedAt: time.UnixMilli(-1000).UTC()},
		{
			Size: protocol.MaxDocumentSize, MD5: md5.Sum(nil), Fingerprint: Fingerprint{1}, ModifiedAt: testTime, CustomETag: "abc-2",
			ContentType: "text/plain", Metadata: map[string]string{"": "", "author": "Zoë"}, Checksums: map[string]string{"CRC32": "AAAAAA=="},
		},
	} {
		sealed := mustSucceed(keys.SealAttributes(id, &expected))
		if actual, err := keys.OpenAttributes(id, sealed); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("attributes are %+v with error %v, expected %+v", actual, err, expected)
		}
		if _, err := keys.OpenAttributes(keys.GetObjectID("b/other"), sealed); protocol.GetCode(err) != protocol.CodeCorrupt {
			t.Errorf("error for another object is %v, expected corrupt", err)
		}
	}
	oversized := &Attributes{ContentType: strings.Repeat("x", protocol.MaxAttributesSize)}
	if _, err := keys.SealAttributes(id, oversized); protocol.GetCode(err) != protocol.CodeInvalid {
		t.Errorf("error for oversized attributes is %v, expected invalid", err)
	}
}

func TestRangesAtChunkBoundaries(t *testing.T) {
	keys := newTestKeys(0)
	boundaries := []int64{0, 1, ChunkSize - 1, ChunkSize, ChunkSize + 1, 2 * ChunkSize, 3*ChunkSize + 7}
	for count, size := range boundaries {
		plaintext := generateBytes(int(size))
		sealed := sealObject(t, keys, testName, plaintext, Attributes{})
		header := mustSucceed(keys.ReadHeader(keys.GetObjectID(testName), bytes.NewReader(sealed)))
		if expected := int64(len(header.GetBytes())) + GetBodySize(size); int64(len(sealed)) != expected {
			t.Errorf("size %d: the object has %d bytes, expected %d", size, len(sealed), expected)
		}
		for index, offset := range boundaries[:count+1] {
			for _, limit := range boundaries[index : count+1] {
				start, end := header.LocateRange(offset, limit-offset)
				reader := header.NewReader(iotest.HalfReader(bytes.NewReader(sealed[start:end])), offset, limit-offset)
				if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, plaintext[offset:limit]) {
					t.Errorf("size %d, bytes %d to %d: read %d bytes with error %v", size, offset, limit, len(actual), err)
				}
			}
		}
	}
}

func TestEveryChangedOrMissingByteIsDetected(t *testing.T) {
	keys := newTestKeys(0)
	sealed := sealObject(t, keys, testName, generateBytes(100), Attributes{})
	for index := range sealed {
		changed := slices.Clone(sealed)
		changed[index] ^= 1
		for _, damaged := range [][]byte{changed, sealed[:index]} {
			if plaintext, err := openObject(keys, testName, damaged); protocol.GetCode(err) != protocol.CodeCorrupt || len(plaintext) > 0 {
				t.Fatalf("damage at byte %d: read %d bytes with error %v, expected corrupt", index, len(plaintext), err)
			}
		}
	}
}

func TestPartsCannotBeExchanged(t *testing.T) {
	keys := newTestKeys(0)
	plaintext := generateBytes(3 * ChunkSize)
	first, second := sealObject(t, keys, testName, plaintext, Attributes{}), sealObject(t, keys, testName, plaintext, Attributes{})
	headerSize := len(first) - int(GetBodySize(3*ChunkSize))
	chunks := slices.Collect(slices.Chunk(first[headerSize:], ChunkSize+chunkOverhead))
	for description, damaged := range map[string][]byte{
		"another object":          sealObject(t, keys, "b/other", plaintext, Attributes{}),
		"body of another version": slices.Concat(first[:headerSize], second[headerSize:]),
		"reordered chunks":        slices.Concat(first[:headerSize], chunks[1], chunks[0], chunks[2]),
		"missing last chunk":      slices.Concat(first[:headerSize], chunks[0], chunks[1]),
	} {
		if _, err := openObject(keys, testName, damaged); protocol.GetCode(err) != protocol.CodeCorrupt {
			t.Errorf("%s: error is %v, expected corrupt", description, err)
		}
	}
}

func TestSourceErrorIsNotCorruption(t *testing.T) {
	keys := newTestKeys(0)
	sealed := sealObject(t, keys, testName, generateBytes(2*ChunkSize), Attributes{})
	expected := errors.New("connection reset")
	source := io.MultiReader(bytes.NewReader(sealed[:ChunkSize]), iotest.ErrReader(expected))
	header := mustSucceed(keys.ReadHeader(keys.GetObjectID(testName), source))
	if _, err := io.ReadAll(header.NewReader(source, 0, 2*ChunkSize)); !errors.Is(err, expected) {
		t.Errorf("error is %v, expected %v", err, expected)
	}
}

func TestOverheadOfSmallDocument(t *testing.T) {
	// 73 bytes for three segments, 49 for attributes, 53 for the rest of the header, and 32 for one chunk.
	const size, maxOverhead = 4096, 207
	if overhead := len(sealObject(t, newTestKeys(0), testName, generateBytes(size), Attributes{ModifiedAt: testTime})) - size; overhead > maxOverhead {
		t.Errorf("overhead is %d bytes, expected at most %d", overhead, maxOverhead)
	}
}

func FuzzOpenObject(f *testing.F) {
	keys, expected := newTestKeys(0), []byte("hello")
	f.Add(sealObject(f, keys, testName, expected, Attributes{}))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if plaintext, err := openObject(keys, testName, sealed); err == nil && !bytes.Equal(plaintext, expected) {
			t.Errorf("plaintext is %q, expected %q", plaintext, expected)
		}
	})
}

func FuzzOpenName(f *testing.F) {
	keys := newTestKeys(0)
	f.Add([]byte(keys.SealName(testName)))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if name, err := keys.OpenName(sealed); err == nil && !bytes.Equal(keys.SealName(name), sealed) {
			t.Errorf("name %q has a second encoding", name)
		}
	})
}

func FuzzDecodeAttributes(f *testing.F) {
	f.Add(encodeAttributes(&Attributes{Size: 5, ModifiedAt: testTime, ContentType: "a/b", Metadata: map[string]string{"k": "v"}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, err := decodeAttributes(encoded)
		if err != nil {
			return
		}
		if actual, err := decodeAttributes(encodeAttributes(&expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("attributes are %+v with error %v, expected %+v", actual, err, expected)
		}
	})
}

func BenchmarkSealSmallDocument(b *testing.B) {
	keys, plaintext := newTestKeys(0), generateBytes(4096)
	b.ReportAllocs()
	for b.Loop() {
		attributes := Attributes{ModifiedAt: testTime}
		writer := keys.NewWriter(io.Discard)
		mustSucceed(writer.Write(plaintext))
		if err := writer.Finish(&attributes); err != nil {
			b.Fatal(err)
		}
		mustSucceed(writer.SealHeader(keys.GetObjectID(testName), testName, &attributes))
	}
}

func BenchmarkOpenSmallDocument(b *testing.B) {
	keys, plaintext := newTestKeys(0), generateBytes(4096)
	sealed := sealObject(b, keys, testName, plaintext, Attributes{ModifiedAt: testTime})
	b.ReportAllocs()
	for b.Loop() {
		source := bytes.NewReader(sealed)
		header := mustSucceed(keys.ReadHeader(keys.GetObjectID(testName), source))
		mustSucceed(io.ReadFull(header.NewReader(source, 0, 4096), plaintext))
	}
}
