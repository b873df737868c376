package readingpage

import (
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"custody/client"
)

// row is a document or a directory of a listing.
type row struct {
	Name        string    `json:"name"`
	IsDirectory bool      `json:"is_directory,omitempty"`
	Size        int64     `json:"size"`
	StoredAt    time.Time `json:"stored_at,omitzero"`
	Metadata    string    `json:"metadata,omitempty"`
	Damage      string    `json:"damage,omitempty"` // Only what the witnesses have recorded.

	searchText string // Empty unless the listing is recursive.
}

// listDescriptiveMetadata omits the keys that tools write for themselves: rclone's two, and the stored headers of S3.
func listDescriptiveMetadata(metadata map[string]string) (keys []string) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(metadata)), func(key string) bool {
		return key == "mtime" || key == "md5chksum" || strings.HasPrefix(key, ":")
	})
}

func newRow(entry *client.Entry, key listingKey) *row {
	created := &row{Name: entry.Name, Size: entry.Size, StoredAt: entry.ModifiedAt}
	created.IsDirectory = entry.IsDirectory || entry.Size == 0 && strings.HasSuffix(entry.Name, "/") // A search finds the markers.
	var pairs []string
	for _, name := range listDescriptiveMetadata(entry.Metadata) {
		pairs = append(pairs, name+"="+entry.Metadata[name])
	}
	created.Metadata = strings.Join(pairs, "; ")
	if entry.Damage != client.CodeOK {
		created.Damage = entry.Damage.String()
	}
	if key.isRecursive {
		created.searchText = foldText(strings.TrimPrefix(entry.Name, key.prefix) + "\n" + created.Metadata)
	}
	return created
}

func (r *row) getMemorySize() int {
	const fixedSize = 144 // The struct, and its pointer in two slices.
	return fixedSize + len(r.Name) + len(r.Metadata) + len(r.searchText)
}

// compareRows puts directories first.
func compareRows(left, right *row) int {
	switch {
	case left.IsDirectory == right.IsDirectory:
		return strings.Compare(left.Name, right.Name)
	case left.IsDirectory:
		return -1
	}
	return 1
}

// baseLetters replaces the lower-case letters that Unicode does not decompose.
var baseLetters = strings.NewReplacer("ł", "l", "ø", "o", "đ", "d", "ħ", "h", "ŧ", "t", "ß", "ss", "æ", "ae", "œ", "oe")

// isAccent reports whether character is a mark that writers may omit. The marks of other scripts, such as Devanagari and Thai,
// are vowels and tones, and the two voicing marks of kana make other consonants.
func isAccent(character rune) bool {
	return character > unicode.MaxASCII && unicode.Is(unicode.Mn, character) && character != '\u3099' && character != '\u309a' &&
		unicode.In(character, unicode.Inherited, unicode.Cyrillic, unicode.Hebrew, unicode.Arabic, unicode.Syriac)
}

// foldText removes the differences of letter case, accents and Unicode composition.
func foldText(text string) string {
	return baseLetters.Replace(strings.Map(func(character rune) rune {
		if isAccent(character) {
			return -1
		}
		return unicode.ToLower(unicode.ToUpper(character)) // That also unites the two lower cases of sigma.
	}, norm.NFKD.String(text)))
}

// filterRows returns a new slice of the rows that contain every word, which foldText has produced.
func filterRows(rows []*row, words []string) (matches []*row) {
	for _, candidate := range rows {
		if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(candidate.searchText, word) }) {
			matches = append(matches, candidate)
		}
	}
	return matches
}
