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
	"iter"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"custody/internal/base/textfile"
)

// algorithms has the names that RFC 8493 derives from those of IANA.
var algorithms = map[string]crypto.Hash{
	"md5": crypto.MD5, "sha1": crypto.SHA1, "sha224": crypto.SHA224, "sha256": crypto.SHA256, "sha384": crypto.SHA384, "sha512": crypto.SHA512,
	"sha512224": crypto.SHA512_224, "sha512256": crypto.SHA512_256,
}

// impliedAlgorithms have distinct digest sizes, so a line needs no name of one.
var impliedAlgorithms = []crypto.Hash{crypto.MD5, crypto.SHA1, crypto.SHA224, crypto.SHA256, crypto.SHA384, crypto.SHA512}

const algorithmNames = "MD5, SHA-1, SHA-224, SHA-256, SHA-384 or SHA-512"

var (
	plainLinePattern  = regexp.MustCompile(`(?s)^(\\?)([0-9a-fA-F]+)[ \t]([ *]?)(.+)$`)            // The third group is the mode of sha256sum.
	taggedLinePattern = regexp.MustCompile(`(?s)^(\\?)([\w/-]+) ?\((.+)\) ?= ?([0-9a-fA-F]+)\s*$`) // As from "sha256sum --tag" and BSD.
	// zeroTerminatedPattern matches the start of the output of "sha256sum --zero", and not of UTF-16.
	zeroTerminatedPattern = regexp.MustCompile(`^[^\x00]{32,}\x00`)
	bagNamePattern        = regexp.MustCompile(`^(tag)?manifest-(.+)\.txt$`)

	coreutilsUnescaper = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
	bagUnescaper       = strings.NewReplacer("%25", "%", "%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r")
	// lineEndUnescaper reverses the only encoding that tools apply before BagIt 1.0.
	lineEndUnescaper = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r")
)

// findAlgorithm returns zero for an unknown name.
func findAlgorithm(name string) crypto.Hash {
	return algorithms[strings.NewReplacer("sha2-", "sha", "-", "", "/", "").Replace(strings.ToLower(name))]
}

// listDialect tells how the lines of a list are read. The zero value is that of sha256sum.
type listDialect struct {
	declaration
	bagAlgorithm string // From the file name of a bag's manifest.
}

// findDialect takes a list for a bag's manifest if its name has a known algorithm, or if it is beside a declaration.
func findDialect(path string) (listDialect, error) {
	match := bagNamePattern.FindStringSubmatch(filepath.Base(path))
	if match == nil {
		return listDialect{}, nil
	}
	declared, err := readDeclaration(filepath.Dir(path))
	if !declared.hasVersion && findAlgorithm(match[2]) == 0 {
		return listDialect{}, err
	}
	return listDialect{declared, match[2]}, err
}

// splitLines keeps each CR that may be part of a name, because shasum does not escape it. BagIt does.
func (d listDialect) splitLines(text string) (iter.Seq[string], error) {
	lineCount := strings.Count(text, "\n")
	switch {
	case strings.HasSuffix(text, "\x00") && zeroTerminatedPattern.MatchString(text):
		return strings.SplitSeq(text, "\x00"), nil
	case strings.ContainsRune(text, 0):
		return nil, textfile.ErrNotText
	case d.bagAlgorithm != "" || lineCount == strings.Count(text, "\r\n"):
		text = textfile.NormalizeLineEnds(text)
	}
	return strings.SplitSeq(text, "\n"), nil
}

func (m *Manifest) parseChecksums(source io.Reader, dialect listDialect) error {
	text, err := textfile.ReadVerbatimText(source, maxManifestSize)
	if err != nil {
		return err
	}
	lines, err := dialect.splitLines(text)
	if err != nil {
		return err
	}
	lineNumber := 0
	for line := range lines {
		lineNumber++
		if line = strings.TrimLeft(line, " \t\r\ufeff"); line == "" || line[0] == '#' {
			continue
		}
		entry, err := dialect.parseLine(line)
		if err != nil {
			return fmt.Errorf("line %d %w", lineNumber, err)
		}
		m.Entries = append(m.Entries, entry)
	}
	return nil
}

func (d listDialect) parseLine(line string) (*Entry, error) {
	var escape, digest, mode, name string
	algorithmName := d.bagAlgorithm
	if match := plainLinePattern.FindStringSubmatch(line); match != nil {
		escape, digest, mode, name = match[1], match[2], match[3], match[4]
	} else if match = taggedLinePattern.FindStringSubmatch(line); match != nil {
		escape, algorithmName, name, digest = match[1], match[2], match[3], match[4]
	} else {
		return nil, fmt.Errorf("is %.100q, expected a hexadecimal checksum, white space and a path", line)
	}
	entry := &Entry{Algorithm: findAlgorithm(algorithmName)}
	for _, algorithm := range impliedAlgorithms {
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
	paths := d.listPathReadings(mode, name)
	entry.Path, entry.otherPaths = paths[0], paths[1:]
	return entry, nil
}

// listPathReadings returns the paths that name may denote, and first the one that the list's specification defines.
func (d listDialect) listPathReadings(mode, name string) (paths []string) {
	unindented := strings.TrimLeft(name, " \t")
	trimmed := strings.TrimRight(unindented, " \t\r")
	readings := []string{name}
	if d.isDraft {
		readings = []string{unindented, name}
	} else if d.bagAlgorithm != "" {
		readings = []string{bagUnescaper.Replace(unindented), name}
	}
	readings = append(readings, strings.TrimSuffix(name, "\r"), trimmed, lineEndUnescaper.Replace(trimmed), bagUnescaper.Replace(trimmed), strings.ReplaceAll(trimmed, `\`, "/"))
	if mode == "*" { // After a single space, it may begin the name.
		readings = append(readings, mode+name)
	} else if mode == "" && strings.ContainsAny(name[:1], "U?") { // The modes in which shasum converts line ends.
		readings = append(readings, name[1:])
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
