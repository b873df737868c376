// Package fixity reads lists of checksums and compares contents with them. A list is
// the output of sha256sum or a similar tool, a manifest of a BagIt bag (RFC 8493), or an attestation.
package fixity

import (
	"bufio"
	"bytes"
	"crypto"
	"fmt"
	"hash"
	"io"
	"os"

	"golang.org/x/text/unicode/norm"
)

// maxManifestSize, in bytes, allows about 2 million attested documents.
const maxManifestSize = 1 << 30

// Manifest is a list of checksums.
type Manifest struct {
	Path    string
	Entries []*Entry
	// Attestation is nil for an unsigned list. Its signatures are valid, but its archive may be any.
	Attestation *Attestation
}

// Entry is the checksum of one file.
type Entry struct {
	Path      string // Relative, with slashes.
	Algorithm crypto.Hash
	Digest    []byte
	Attested  *AttestedDocument // Nil in an unsigned list.

	otherPaths []string // What the line may also mean, because tools disagree on escapes, separators and white space.
	source     string   // The path of the manifest.
}

// ReadManifest reads a list of any kind, and fails unless it has an entry.
func ReadManifest(path string) (*Manifest, error) {
	manifest, err := readManifest(path)
	if err == nil && len(manifest.Entries) == 0 {
		return nil, fmt.Errorf("%s lists no file, expected at least one", path)
	}
	return manifest, err
}

func readManifest(path string) (*Manifest, error) {
	dialect, err := findDialect(path)
	if err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	manifest, decoded := &Manifest{Path: path}, bufio.NewReader(dialect.decodeTagFile(file))
	if start, _ := decoded.Peek(decoded.Size()); bytes.HasPrefix(bytes.TrimSpace(start), []byte("{")) {
		if err = manifest.parseAttestation(io.LimitReader(decoded, maxManifestSize)); err != nil {
			err = fmt.Errorf("it is not an unchanged file of 'custody attest': %w", err)
		}
	} else {
		err = manifest.parseChecksums(decoded, dialect)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, entry := range manifest.Entries {
		entry.source = path
	}
	return manifest, nil
}

// MatchPaths assigns the entries to the existing paths. An entry gets another path than its own only if that does not
// exist, and no entry with another path has the other one. The other one may also differ in its Unicode normalization.
func (m *Manifest) MatchPaths(existing []string) (matched map[string][]*Entry, absent []*Entry) {
	exists, spellings := make(map[string]bool, len(existing)), make(map[string][]string, len(existing))
	for _, path := range existing {
		key := norm.NFC.String(path)
		exists[path], spellings[key] = true, append(spellings[key], path)
	}
	matched = make(map[string][]*Entry, len(m.Entries))
	var unmatched []*Entry
	for _, entry := range m.Entries {
		if exists[entry.Path] {
			matched[entry.Path] = append(matched[entry.Path], entry)
		} else {
			unmatched = append(unmatched, entry)
		}
	}
nextEntry:
	for _, entry := range unmatched {
		for _, candidate := range append([]string{entry.Path}, entry.otherPaths...) {
			for _, path := range spellings[norm.NFC.String(candidate)] {
				if owners := matched[path]; len(owners) == 0 || owners[0].Path == entry.Path {
					matched[path] = append(owners, entry)
					continue nextEntry
				}
			}
		}
		absent = append(absent, entry)
	}
	return matched, absent
}

// Checker compares the bytes that are written to it with the entries of one file.
type Checker struct {
	entries []*Entry
	hashes  map[crypto.Hash]hash.Hash
}

// NewChecker returns a Checker without bytes.
func NewChecker(entries []*Entry) *Checker {
	checker := &Checker{entries: entries, hashes: map[crypto.Hash]hash.Hash{}}
	for _, entry := range entries {
		checker.hashes[entry.Algorithm] = entry.Algorithm.New()
	}
	return checker
}

// Write implements io.Writer, and never fails.
func (c *Checker) Write(data []byte) (int, error) {
	for _, state := range c.hashes {
		state.Write(data)
	}
	return len(data), nil
}

// CheckDigests describes the first entry that differs.
func (c *Checker) CheckDigests() error {
	for _, entry := range c.entries {
		if actual := c.hashes[entry.Algorithm].Sum(nil); !bytes.Equal(actual, entry.Digest) {
			return fmt.Errorf("the contents have %s %x, but %s lists %x", entry.Algorithm, actual, entry.source, entry.Digest)
		}
	}
	return nil
}
