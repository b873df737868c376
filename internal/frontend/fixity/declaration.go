package fixity

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"custody/internal/base/textfile"
)

const maxTagFileSize = 16 << 20

var (
	versionPattern  = regexp.MustCompile(`(?mi)^\s*BagIt-Version\s*:\s*(\d+)\.\d+\s*$`)
	encodingPattern = regexp.MustCompile(`(?mi)^\s*Tag-File-Character-Encoding\s*:\s*(\S+)`)
)

// declaration is what bagit.txt says about the other tag files. The zero value is that of no bag.
type declaration struct {
	hasVersion bool
	// isDraft means a version before 1.0, whose manifests encode no percent sign, and of which one suffices for a file.
	isDraft bool
	// charset is nil for UTF-8, whose decoder would replace invalid bytes, and for an unknown name.
	charset encoding.Encoding
}

// readDeclaration returns the zero value if directory has no regular file bagit.txt.
func readDeclaration(directory string) (declared declaration, err error) {
	text, err := declared.readTagFile(filepath.Join(directory, DeclarationName))
	if match := versionPattern.FindStringSubmatch(text); match != nil {
		declared.hasVersion, declared.isDraft = true, match[1] == "0"
	}
	if match := encodingPattern.FindStringSubmatch(text); match != nil {
		if charset, _ := ianaindex.IANA.Encoding(match[1]); charset != unicode.UTF8 {
			declared.charset = charset
		}
	}
	return declared, err
}

// decodeTagFile converts source to UTF-8. A byte order mark overrides the declaration.
func (d declaration) decodeTagFile(source io.Reader) io.Reader {
	if d.charset == nil {
		return transform.NewReader(source, textfile.NewDecoder())
	}
	return transform.NewReader(source, unicode.BOMOverride(d.charset.NewDecoder()))
}

// readTagFile returns the lines of a tag file other than a manifest, which may have any bytes. It returns none unless path is a regular file.
func (d declaration) readTagFile(path string) (string, error) {
	status, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist), err == nil && !status.Mode().IsRegular():
		return "", nil
	case err != nil:
		return "", err
	case status.Size() > maxTagFileSize:
		return "", fmt.Errorf("%s has %d bytes, expected at most %d", path, status.Size(), maxTagFileSize)
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	text, err := io.ReadAll(d.decodeTagFile(file))
	return textfile.NormalizeLineEnds(string(text)), err
}
