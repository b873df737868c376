package filetree

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"custody/client"
	"custody/internal/base/textfile"
)

// AttributeFileName is the file in which a directory keeps the attributes that its entries cannot hold themselves.
// It is an ordinary file, because cp -r, tar, zip and FAT drop extended attributes. It has one attributeEntry a line, in JSON.
const AttributeFileName = ".custody-attributes.jsonl"

// rootEntryName is the name under which the top directory of a tree is in its own attribute file.
const rootEntryName = "./"

// contentKeys are the metadata keys whose values become false when the contents change. The second is rclone's MD5.
var contentKeys = []string{modificationTimeKey, "md5chksum"}

// attributeEntry has the attributes of one file or subdirectory.
type attributeEntry struct {
	Name        string            `json:"name"`          // The name of a directory ends in a slash. In a bag it may be a path.
	MD5         string            `json:"md5,omitempty"` // Hexadecimal digest of the contents that the contentKeys describe.
	ContentType string            `json:"content_type,omitempty"`
	Metadata    map[string]string `json:"metadata,omitempty"`
}

func newAttributeEntry(attributes client.Attributes) attributeEntry {
	return attributeEntry{MD5: hex.EncodeToString(attributes.MD5[:]), ContentType: attributes.ContentType, Metadata: maps.Clone(attributes.Metadata)}
}

func (e attributeEntry) isEmpty() bool { return e.ContentType == "" && len(e.Metadata) == 0 }

// checkEncoding fails for an entry that JSON would alter.
func (e attributeEntry) checkEncoding() error {
	isValid := utf8.ValidString(e.ContentType)
	for key, value := range e.Metadata {
		isValid = isValid && utf8.ValidString(key) && utf8.ValidString(value)
	}
	if !isValid {
		return fmt.Errorf("the file is written, but %s cannot hold its content type and metadata, which are not valid UTF-8", AttributeFileName)
	}
	return nil
}

// copyToAttributes adds the entry to target, whose MD5 is set and whose Metadata is not nil.
func (e attributeEntry) copyToAttributes(target *client.Attributes) {
	hasSameContents := strings.EqualFold(e.MD5, hex.EncodeToString(target.MD5[:]))
	target.ContentType = cmp.Or(e.ContentType, target.ContentType)
	for key, value := range e.Metadata {
		if hasSameContents || !slices.Contains(contentKeys, key) {
			target.Metadata[key] = value
		}
	}
}

// isContainedIn reports whether a document has the entry's content type and metadata, apart from the contentKeys.
func (e attributeEntry) isContainedIn(document client.Attributes) bool {
	for key, expected := range e.Metadata {
		if actual, isPresent := document.Metadata[key]; (!isPresent || actual != expected) && !slices.Contains(contentKeys, key) {
			return false
		}
	}
	return e.ContentType == "" || e.ContentType == document.ContentType
}

// attributeEntries is the contents of an attribute file, by name.
type attributeEntries map[string]attributeEntry

// readAttributeFile returns no entries if the file at path does not exist.
func readAttributeFile(path string) (attributeEntries, error) {
	status, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return attributeEntries{}, nil
	case err != nil:
		return nil, err
	case !status.Mode().IsRegular():
		return nil, fmt.Errorf("%s has the file type %q, expected a regular file: rename it", path, status.Mode().Type())
	}
	file, err := openWalkedFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	entries, err := parseAttributeFile(file)
	if err != nil {
		return nil, fmt.Errorf("%s, %w: correct that line, or remove the file and give up its attributes", path, err)
	}
	return entries, nil
}

func parseAttributeFile(source io.Reader) (attributeEntries, error) {
	// The scanner's limit of 64 KiB for a line exceeds the largest attributes, even if JSON escapes every byte.
	entries, lines := attributeEntries{}, bufio.NewScanner(transform.NewReader(source, textfile.NewDecoder()))
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(lines.Bytes()); len(line) > 0 {
			if err := entries.addLine(line); err != nil {
				return nil, fmt.Errorf("line %d: %w", lineNumber, err)
			}
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", lineNumber, err)
	}
	return entries, nil
}

func (entries attributeEntries) addLine(line []byte) error {
	if !utf8.Valid(line) || !json.Valid(line) {
		return errors.New("expected one JSON object in UTF-8")
	}
	var entry attributeEntry
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&entry); err != nil {
		return err
	}
	if _, isRepeated := entries[entry.Name]; isRepeated || entry.Name == "" {
		return fmt.Errorf("name is %q, expected a file name that no other line has", entry.Name)
	}
	entries[entry.Name] = entry
	return nil
}

func (entries attributeEntries) encodeFile() []byte {
	var encoded bytes.Buffer
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		_ = encoder.Encode(entries[name]) // Strings and a bytes.Buffer cause no error.
	}
	return encoded.Bytes()
}
