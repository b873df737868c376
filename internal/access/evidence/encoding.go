package evidence

import (
	"bytes"
	"compress/flate"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// The stored form omits the name and the size, which the object has:
//
//	format version   1 byte
//	SHA-256          32 bytes
//	time             8 bytes, big-endian Unix milliseconds
//	signature        64 bytes
//	path             1 byte with the length in its high half and LeftMask in its low half, then 32 bytes for each element
//	certificate      DEFLATE, with the authority's certificate and dictionarySuffix as the preset dictionary
const (
	formatVersion    = 1
	timeOffset       = 1 + sha256.Size
	signatureOffset  = timeOffset + 8
	pathOffset       = signatureOffset + ed25519.SignatureSize + 1
	dictionarySuffix = "administrator writer depositor of custody:claims?issued_at=1&key_check.collections=&key_check.archive="
	// maxCertificateSize is about five times that of a certificate with 64 collections.
	maxCertificateSize = 4000
)

func (a *Archive) buildDictionary() []byte {
	return slices.Concat(a.GetCertificate(), []byte(dictionarySuffix))
}

// EncodeEvidence returns the stored form of a result of SignStatements.
func (a *Archive) EncodeEvidence(signed *Evidence) []byte {
	certificate, _ := a.compressed.getResult(signed.Certificate, a.compressCertificate) // A bytes.Buffer causes no error.
	encoded := append(make([]byte, 0, pathOffset+len(signed.Path)*sha256.Size+len(certificate)), formatVersion)
	encoded = binary.BigEndian.AppendUint64(append(encoded, signed.SHA256[:]...), uint64(signed.DepositedAt.UnixMilli()))
	encoded = append(append(encoded, signed.Signature...), byte(len(signed.Path))<<4|signed.LeftMask)
	for _, sibling := range signed.Path {
		encoded = append(encoded, sibling[:]...)
	}
	return append(encoded, certificate...)
}

// DecodeEvidence reverses EncodeEvidence for the document with that name and size. It verifies nothing.
func (a *Archive) DecodeEvidence(name string, size int64, encoded []byte) (*Evidence, error) {
	if len(encoded) < pathOffset || encoded[0] != formatVersion {
		return nil, fmt.Errorf("it is truncated, or does not have format version %d", formatVersion)
	}
	depositedAt := time.UnixMilli(int64(binary.BigEndian.Uint64(encoded[timeOffset:]))).UTC()
	if year := depositedAt.Year(); year < 0 || year > 9999 {
		return nil, fmt.Errorf("its time is in the year %d, expected 0 to 9999", year)
	}
	decoded := &Evidence{Statement{name, size, Digest(encoded[1:]), depositedAt}, Proof{Signature: encoded[signatureOffset : pathOffset-1]}}
	decoded.LeftMask = encoded[pathOffset-1] & 0xf
	rest := encoded[pathOffset:]
	for range encoded[pathOffset-1] >> 4 {
		if len(rest) < sha256.Size {
			return nil, errors.New("its Merkle path is truncated")
		}
		decoded.Path, rest = append(decoded.Path, Digest(rest)), rest[sha256.Size:]
	}
	var err error
	if decoded.Certificate, err = a.decompressed.getResult(rest, a.decompressCertificate); err != nil {
		return nil, fmt.Errorf("its certificate cannot be decompressed: %w", err)
	}
	return decoded, nil
}

func (a *Archive) compressCertificate(certificate []byte) ([]byte, error) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriterDict(&compressed, flate.BestCompression, a.buildDictionary())
	if err == nil {
		_, err = writer.Write(certificate)
		err = errors.Join(err, writer.Close())
	}
	return compressed.Bytes(), err
}

// decompressCertificate truncates an oversized result, which is then no certificate.
func (a *Archive) decompressCertificate(compressed []byte) ([]byte, error) {
	return io.ReadAll(io.LimitReader(flate.NewReaderDict(bytes.NewReader(compressed), a.buildDictionary()), maxCertificateSize))
}

const maxCachedResultCount = 1024

// resultCache has the successful results of a pure function. The zero value is empty.
type resultCache[Result any] struct {
	mutex   sync.Mutex
	results map[string]Result
}

func (c *resultCache[Result]) getResult(input []byte, computeResult func([]byte) (Result, error)) (Result, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if result, isCached := c.results[string(input)]; isCached {
		return result, nil
	}
	result, err := computeResult(input)
	if err == nil {
		if c.results == nil || len(c.results) == maxCachedResultCount {
			c.results = map[string]Result{}
		}
		c.results[string(input)] = result
	}
	return result, err
}
