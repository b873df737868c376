package payload

import (
	"bytes"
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

const (
	checksumPrefix      = "X-Amz-Checksum-"
	crc64NVMEPolynomial = 0x9a6c9329ac4bc9b5
)

var getCRC64Table = sync.OnceValue(func() *crc64.Table { return crc64.MakeTable(crc64NVMEPolynomial) })

// checksumAlgorithms is indexed by canonical header name.
var checksumAlgorithms = map[string]func() hash.Hash{
	checksumPrefix + "Crc32":     func() hash.Hash { return crc32.NewIEEE() },
	checksumPrefix + "Crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	checksumPrefix + "Crc64nvme": func() hash.Hash { return crc64.New(getCRC64Table()) },
	checksumPrefix + "Sha1":      sha1.New,
	checksumPrefix + "Sha256":    sha256.New,
	checksumPrefix + "Sha512":    sha512.New,
}

// checksumOptionHeaders share checksumPrefix but carry no checksum.
var checksumOptionHeaders = []string{checksumPrefix + "Algorithm", checksumPrefix + "Mode", checksumPrefix + "Type"}

// digest is a running hash and the value that it must reach.
type digest struct {
	hash.Hash
	expected []byte
}

func (d *digest) isMatch() bool { return bytes.Equal(d.Sum(nil), d.expected) }

// checksum is an x-amz-checksum-* value. expected is nil until a trailer supplies it.
type checksum struct {
	digest
	name string
}

// IsChecksumHeader reports whether the canonical header name carries a checksum value.
func IsChecksumHeader(name string) bool {
	return strings.HasPrefix(name, checksumPrefix) && !slices.Contains(checksumOptionHeaders, name)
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
		return nil, gofakes3.ErrorMessagef(gofakes3.ErrInvalidRequest,
			"the request has the checksums %q, expected one of CRC32, CRC32C, CRC64NVME, SHA1, SHA256 or SHA512", names)
	}
	result := &checksum{digest: digest{Hash: newHash()}, name: names[0]}
	if trailerName != "" {
		return result, nil
	}
	return result, result.parseValue(header)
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
