package fixity

import (
	"crypto"
	_ "crypto/md5" // These register the algorithms with package crypto.
	_ "crypto/sha1"
	_ "crypto/sha256"
	_ "crypto/sha512"
	"encoding/hex"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"custody/internal/base/textfile"
)

// algorithms have distinct digest sizes, so a line needs no name of one.
var algorithms = map[string]crypto.Hash{
	"md5": crypto.MD5, "sha1": crypto.SHA1, "sha224": crypto.SHA224, "sha256": crypto.SHA256, "sha384": crypto.SHA384, "sha512": crypto.SHA512,
}

const algorithmNames = "MD5, SHA-1, SHA-224, SHA-256, SHA-384 or SHA-512"

var (
	plainLinePattern  = regexp.MustCompile(`^(\\?)([0-9a-fA-F]+)[ \t](.*\S.*)$`)
	taggedLinePattern = regexp.MustCompile(`^(\\?)([\w-]+) ?\((.+)\) ?= ?([0-9a-fA-F]+)\s*$`) // As from "sha256sum --tag" and BSD.
	bagNamePattern    = regexp.MustCompile(`^(tag)?manifest-(.+)\.txt$`)

	coreutilsUnescaper = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
	bagUnescaper       = strings.NewReplacer("%25", "%", "%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r")
)

// findAlgorithm returns zero for an unknown name.
func findAlgorithm(name string) crypto.Hash {
	return algorithms[strings.NewReplacer("sha2-", "sha", "-", "").Replace(strings.ToLower(name))]
}

func (m *Manifest) parseChecksums(source io.Reader) error {
	text, err := textfile.ReadText(source, maxManifestSize)
	if err != nil {
		return err
	}
	var bagAlgorithm string
	if match := bagNamePattern.FindStringSubmatch(filepath.Base(m.Path)); match != nil {
		bagAlgorithm = match[2]
	}
	lineNumber := 0
	for line := range strings.SplitSeq(text, "\n") {
		lineNumber++
		if line = strings.TrimLeft(line, " \t\ufeff"); line == "" || line[0] == '#' {
			continue
		}
		entry, err := parseLine(line, bagAlgorithm)
		if err != nil {
			return fmt.Errorf("line %d %w", lineNumber, err)
		}
		m.Entries = append(m.Entries, entry)
	}
	return nil
}

// parseLine takes the algorithm from the file name of a bag's manifest. That is empty for any other list.
func parseLine(line, bagAlgorithm string) (*Entry, error) {
	var escape, digest, name string
	algorithmName := bagAlgorithm
	if match := plainLinePattern.FindStringSubmatch(line); match != nil {
		if escape, digest, name = match[1], match[2], match[3]; name[0] == ' ' || name[0] == '*' {
			name = name[1:] // The mode of sha256sum.
		}
	} else if match = taggedLinePattern.FindStringSubmatch(line); match != nil {
		escape, algorithmName, name, digest = match[1], match[2], match[3], match[4]
	} else {
		return nil, fmt.Errorf("is %.100q, expected a hexadecimal checksum, white space and a path", line)
	}
	entry := &Entry{Algorithm: findAlgorithm(algorithmName)}
	for _, algorithm := range algorithms {
		if algorithmName == "" && 2*algorithm.Size() == len(digest) {
			entry.Algorithm = algorithm
		}
	}
	switch {
	case entry.Algorithm == 0 && algorithmName != "":
		return nil, fmt.Errorf("has a checksum of %q, expected %s", algorithmName, algorithmNames)
	case entry.Algorithm == 0:
		return nil, fmt.Errorf("has a checksum of %d digits, expected one of %s", len(digest), algorithmNames)
	case 2*entry.Algorithm.Size() != len(digest):
		return nil, fmt.Errorf("has a checksum of %d digits, expected the %d of %s", len(digest), 2*entry.Algorithm.Size(), entry.Algorithm)
	case escape != "":
		name = coreutilsUnescaper.Replace(name)
	}
	entry.Digest, _ = hex.DecodeString(digest) // The pattern and the length exclude an error.
	paths := listPathReadings(name, bagAlgorithm != "")
	entry.Path, entry.otherPaths = paths[0], paths[1:]
	return entry, nil
}

// listPathReadings returns the paths that name may denote, and first the one that the list's specification defines.
func listPathReadings(name string, isInBag bool) (paths []string) {
	unindented := strings.TrimLeft(name, " \t")
	trimmed := strings.TrimRight(unindented, " \t")
	readings := []string{name, trimmed, bagUnescaper.Replace(trimmed), strings.ReplaceAll(trimmed, `\`, "/")}
	if isInBag {
		readings = slices.Insert(readings, 0, bagUnescaper.Replace(unindented))
	}
	for _, reading := range readings {
		for _, candidate := range []string{strings.TrimPrefix(reading, "./"), path.Clean(reading)} {
			if !slices.Contains(paths, candidate) {
				paths = append(paths, candidate)
			}
		}
	}
	return paths
}
