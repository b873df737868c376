package filetree

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"custody/internal/base/textfile"
)

const (
	maxMetadataTableSize = 256 << 20
	// maxMetadataSize is what S3 can still copy with a document, less the modification time.
	maxMetadataSize = 4000
	contentTypeKey  = "content-type"
)

// pathKeys are the titles of the column with the paths, in the order of preference. A second such column is metadata.
var pathKeys = []string{"path", "file-path", "filepath", "file", "filename", "file-name", "name"}

// convertTitle returns the metadata key of a title. S3 sends a key as the name of a header, which has no letter case, space or colon.
func convertTitle(title string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(norm.NFC.String(title)), func(character rune) bool {
		return !unicode.In(character, unicode.Letter, unicode.Mark, unicode.Digit) && character != '_' && character != '.'
	}), "-")
}

// AddMetadata adds a value under the key of title: its words in lower case, joined by hyphens. Each key may be added once.
func AddMetadata(metadata map[string]string, title, value string) error {
	key := convertTitle(title)
	_, isRepeated := metadata[key]
	switch {
	case key == "":
		return fmt.Errorf("the value %q has the key %q, expected a letter or digit in that", value, title)
	case isRepeated:
		return fmt.Errorf("the key %q has two values, expected one", key)
	case !utf8.ValidString(title+value) || strings.ContainsFunc(value, func(character rune) bool {
		return unicode.IsControl(character) && character != '\n' && character != '\t'
	}):
		return fmt.Errorf("the value of %q is %q, expected UTF-8 without control characters", key, value)
	}
	metadata[key] = value
	size := 0
	for key, value := range metadata {
		size += len(key) + len(value)
	}
	if size > maxMetadataSize {
		return fmt.Errorf("with %q the metadata has %d bytes, expected at most %d", key, size, maxMetadataSize)
	}
	return nil
}

// MetadataTable has the metadata of the files of one import. The nil table has no rows.
type MetadataTable struct {
	path      string
	rows      map[string]metadataRow // By relative path. A row is removed when its file is found.
	spellings *spellingIndex
}

type metadataRow struct {
	lineNumber int
	metadata   map[string]string
}

// ReadMetadataTable reads a CSV file with a column "path", whose values name files below directory.
// Each other column is a metadata key, apart from "content-type". An empty field sets nothing.
func ReadMetadataTable(path, directory string) (*MetadataTable, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	table := &MetadataTable{path: path, rows: map[string]metadataRow{}, spellings: newSpellingIndex(directory, "")}
	if err := table.readRows(file, directory); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return table, nil
}

func (t *MetadataTable) readRows(source io.Reader, directory string) error {
	text, err := textfile.ReadText(source, maxMetadataTableSize)
	if err != nil {
		return err
	}
	table := textfile.FindTable(text, func(title string) int { return slices.Index(pathKeys, convertTitle(title)) })
	if table == nil {
		return errors.New(`no header row has a column "path": start the file with a line such as "path,title,author"`)
	}
	pathIndex, err := findPathColumn(table.Header)
	if err != nil {
		return fmt.Errorf("line %d: %w", table.HeaderLineNumber, err)
	}
	err = table.VisitRows(func(lineNumber int, fields []string) error {
		if textfile.IsBlank(fields[pathIndex]) {
			return fmt.Errorf("the column %q is empty, expected the path of a file", table.Header[pathIndex])
		}
		relative := cleanRowPath(directory, fields[pathIndex])
		if earlier, isRepeated := t.rows[relative]; isRepeated {
			return fmt.Errorf("the path %q is also on line %d: give each file one row", relative, earlier.lineNumber)
		}
		row := metadataRow{lineNumber, map[string]string{}}
		for index, field := range fields {
			if value := strings.TrimSpace(field); index != pathIndex && value != "" {
				if err := AddMetadata(row.metadata, table.Header[index], value); err != nil {
					return err
				}
			}
		}
		t.rows[relative] = row
		t.spellings.addName(relative)
		return nil
	})
	if err == nil && len(t.rows) == 0 {
		return errors.New("the file has a header and no row")
	}
	return err
}

func findPathColumn(header []string) (int, error) {
	keys := make([]string, len(header))
	for index, title := range header {
		key := convertTitle(title)
		if key != "" && slices.Contains(keys, key) {
			return 0, fmt.Errorf("column %d, %q, has the key %q like an earlier one: rename one of the two", index+1, title, key)
		} else if slices.Contains(contentKeys, key) {
			return 0, fmt.Errorf("column %d, %q, has a key that describes the file itself: rename it", index+1, title)
		}
		keys[index] = key
	}
	preferred := pathKeys[slices.IndexFunc(pathKeys, func(key string) bool { return slices.Contains(keys, key) })]
	return slices.Index(keys, preferred), nil
}

// cleanRowPath removes outer spaces and converts the backslashes of Windows, unless a file has exactly that name.
func cleanRowPath(directory, text string) string {
	cleaned := strings.ReplaceAll(strings.TrimSpace(text), `\`, "/")
	if cleaned != text {
		if _, err := os.Lstat(filepath.Join(directory, text)); err == nil {
			cleaned = filepath.ToSlash(text)
		}
	}
	return path.Clean(cleaned)
}

// applyRow adds the row of a file, if it has one, to the attributes of its tree.
func (t *MetadataTable) applyRow(entry *treeEntry) {
	if t == nil || isDirectoryName(entry.Path) {
		return
	}
	relative, _ := t.spellings.claimName(entry.Path) // Ambiguous rows stay unused, which checkAllRowsUsed reports.
	row, isListed := t.rows[relative]
	if !isListed {
		return
	}
	delete(t.rows, relative)
	entry.Attributes.ContentType = cmp.Or(row.metadata[contentTypeKey], entry.Attributes.ContentType)
	delete(row.metadata, contentTypeKey)
	merged := map[string]string{}
	maps.Copy(merged, entry.Attributes.Metadata)
	maps.Copy(merged, row.metadata)
	entry.Attributes.Metadata = merged
}

// checkAllRowsUsed fails for a row without a file, because the file that it means would be stored without its metadata.
func (t *MetadataTable) checkAllRowsUsed(directory string) error {
	if t == nil || len(t.rows) == 0 {
		return nil
	}
	first := slices.MinFunc(slices.Collect(maps.Keys(t.rows)), func(left, right string) int { return t.rows[left].lineNumber - t.rows[right].lineNumber })
	return fmt.Errorf("%s: line %d: %q is no regular file below %s, so nothing is stored (rows without a file: %d): write each path relative to that directory, in its letter case",
		t.path, t.rows[first].lineNumber, first, directory, len(t.rows))
}
