package payload

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/rclone/gofakes3"
)

// ChecksumPrefix and the name of an algorithm form the name of a checksum header.
const ChecksumPrefix = "X-Amz-Checksum-"

const crc64NVMEPolynomial = 0x9a6c9329ac4bc9b5

var getCRC64Table = sync.OnceValue(func() *crc64.Table { return crc64.MakeTable(crc64NVMEPolynomial) })

// checksumAlgorithms is indexed by canonical header name.
var checksumAlgorithms = map[string]func() hash.Hash{
	ChecksumPrefix + "Crc32":     func() hash.Hash { return crc32.NewIEEE() },
	ChecksumPrefix + "Crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	ChecksumPrefix + "Crc64nvme": func() hash.Hash { return crc64.New(getCRC64Table()) },
	ChecksumPrefix + "Sha1":      sha1.New,
	ChecksumPrefix + "Sha256":    sha256.New,
	ChecksumPrefix + "Sha512":    sha512.New,
}

// NewChecksumHash returns the hash of the checksum with a canonical header name.
func NewChecksumHash(name string) (hash.Hash, error) {
	newHash, isSupported := checksumAlgorithms[name]
	if !isSupported {
		return nil, newUnsupportedChecksumError(name)
	}
	return newHash(), nil
}

func newUnsupportedChecksumError(names ...string) error {
	return gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest,
		"the request has the checksums %q, expected one of CRC32, CRC32C, CRC64NVME, SHA1, SHA256 or SHA512", names)
}

// checksumOptionHeaders share ChecksumPrefix but carry no checksum.
var checksumOptionHeaders = []string{ChecksumPrefix + "Algorithm", ChecksumPrefix + "Mode", ChecksumPrefix + "Type"}

// digest is a running hash and the value that it must reach.
type digest struct {
	hash.Hash
	expected []byte
}

func (d *digest) isMatch() bool { return bytes.Equal(d.Sum(nil), d.expected) }

// parseContentMD5 returns nil if header has no Content-MD5.
func parseContentMD5(header http.Header) (*digest, error) {
	values := header[contentMD5Header]
	if len(values) == 0 {
		return nil, nil
	}
	expected, err := base64.StdEncoding.DecodeString(values[0])
	if err != nil || len(expected) != md5.Size {
		return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidDigest, "Content-MD5 is %q, expected %d bytes in base64", values[0], md5.Size)
	}
	return &digest{Hash: md5.New(), expected: expected}, nil
}

// checksum is an x-amz-checksum-* value. expected is nil until a trailer supplies it.
type checksum struct {
	digest
	name string
}

// IsChecksumHeader reports whether the canonical header name carries a checksum value.
func IsChecksumHeader(name string) bool {
	return strings.HasPrefix(name, ChecksumPrefix) && !slices.Contains(checksumOptionHeaders, name)
}

// parseChecksum returns nil if header neither carries nor announces a checksum.
func parseChecksum(header http.Header) (*checksum, error) {
	var names []string
	for name := range header {
		if IsChecksumHeader(name) {
			names = append(names, name)
		}
	}
	trailerName := header.Get(trailerHeader)
	if trailerName != "" {
		names = append(names, http.CanonicalHeaderKey(trailerName))
	}
	if len(names) == 0 {
		return nil, nil
	}
	newHash, isSupported := checksumAlgorithms[names[0]]
	if len(names) > 1 || !isSupported {
		return nil, newUnsupportedChecksumError(names...)
	}
	result := &checksum{digest: digest{Hash: newHash()}, name: names[0]}
	if trailerName != "" {
		return result, nil
	}
	return result, result.parseValue(header)
}

// VerifyChecksum compares actual with the checksum in header, if that has one.
func VerifyChecksum(header http.Header, actual hash.Hash) error {
	declared, err := parseChecksum(header)
	if declared == nil || err != nil {
		return err
	}
	declared.Hash = actual
	return declared.verifyValue(nil)
}

func (c *checksum) parseValue(fields http.Header) error {
	text := fields.Get(c.name)
	expected, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(expected) != c.Size() {
		return gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest, "%s is %q, expected %d bytes in base64", c.name, text, c.Size())
	}
	c.expected = expected
	return nil
}

func (c *checksum) getValue() string { return base64.StdEncoding.EncodeToString(c.Sum(nil)) }

func (c *checksum) verifyValue(trailer http.Header) error {
	if c.expected == nil {
		if err := c.parseValue(trailer); err != nil {
			return err
		}
	}
	if !c.isMatch() {
		return gofakes3.ErrorMessagef(gofakes3.ErrBadDigest, "%s does not match the body, whose checksum is %s", c.name, c.getValue())
	}
	return nil
}
