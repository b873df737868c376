package filetree

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"custody/client"
	"custody/internal/protocol"
)

// hasOtherSpellings reports whether Unicode has canonically equivalent forms of name, as "é" has "e" with a combining accent.
func hasOtherSpellings(name string) bool {
	return !norm.NFC.IsNormalString(name) || !norm.NFD.IsNormalString(name)
}

// listSpellings returns name and its forms NFC and NFD, without repetitions.
func listSpellings(name string) []string {
	return slices.Compact(slices.Sorted(slices.Values([]string{name, norm.NFC.String(name), norm.NFD.String(name)})))
}

// splitName splits name after as many segments as prefix has. The first part may be another spelling of prefix.
func splitName(name, prefix string) (head, relative string) {
	parts := strings.SplitN(name, "/", strings.Count(prefix, "/")+1)
	relative = parts[len(parts)-1]
	return name[:len(name)-len(relative)], relative
}

// spellingIndex finds the document of a file whose name another Unicode normalization has changed, as a copy through macOS does.
// The archive compares names byte by byte, so such a file would otherwise get a second document.
type spellingIndex struct {
	directory, prefix string
	names             map[string][]string // The documents that have other spellings, by their form NFC.
}

func newSpellingIndex(directory, prefix string) *spellingIndex {
	return &spellingIndex{directory: directory, prefix: prefix, names: map[string][]string{}}
}

func (s *spellingIndex) addName(name string) {
	if hasOtherSpellings(name) {
		key := norm.NFC.String(name)
		s.names[key] = append(s.names[key], name)
	}
}

func (s *spellingIndex) containsName(name string) bool {
	return slices.Contains(s.names[norm.NFC.String(name)], name)
}

// claimName returns the name of the document that belongs to the file at relative. That is the file's own spelling, unless only
// another one has a document, and that document has no file of its own spelling. No two files get the same name.
func (s *spellingIndex) claimName(relative string) (string, error) {
	name := s.prefix + relative
	if s.containsName(name) {
		return name, nil
	}
	key := norm.NFC.String(name)
	candidates := slices.DeleteFunc(slices.Clone(s.names[key]), func(candidate string) bool {
		_, candidateRelative := splitName(candidate, s.prefix)
		return s.isOtherFile(candidateRelative, relative)
	})
	switch len(candidates) {
	case 0:
		return name, nil
	case 1:
		s.names[key] = slices.DeleteFunc(s.names[key], func(other string) bool { return other == candidates[0] })
		return candidates[0], nil
	}
	return "", protocol.NewError(client.CodePreconditionFailed,
		"the documents %+q have this name in other Unicode normalizations: rename the file to one of them, or remove the others", candidates)
}

// isOtherFile reports whether candidate exists beside relative. Some file systems find one file under every spelling.
func (s *spellingIndex) isOtherFile(candidate, relative string) bool {
	candidateStatus, err := os.Lstat(filepath.Join(s.directory, filepath.FromSlash(candidate)))
	if err != nil {
		return false
	}
	status, err := os.Lstat(filepath.Join(s.directory, filepath.FromSlash(relative)))
	return err != nil || !os.SameFile(status, candidateStatus)
}
