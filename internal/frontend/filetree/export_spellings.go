package filetree

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"custody/client"
)

// findSpelling returns the path of the entry that stands for the document at relative. That is its own spelling, unless only
// another one exists, as after a copy through macOS, and no other document has or has claimed that one. It mirrors spellingIndex.claimName.
func (j *exporter) findSpelling(ctx context.Context, relative string) (string, error) {
	if !hasOtherSpellings(relative) {
		return relative, nil
	}
	existing := j.listExistingSpellings(relative)
	if slices.Contains(existing, relative) {
		return relative, nil
	}
	for _, spelling := range existing {
		isDocument, err := j.archive.HasRecord(ctx, j.Prefix+spelling)
		if err != nil && client.GetCode(err) != client.CodeInvalid { // The form NFD can exceed the size of a name.
			return relative, err
		}
		if _, isClaimed := j.claimedSpellings.LoadOrStore(spelling, nil); !isDocument && !isClaimed {
			return spelling, nil
		}
	}
	return relative, nil
}

// listExistingSpellings tries the usual spellings of each segment.
func (j *exporter) listExistingSpellings(relative string) []string {
	existing := []string{""}
	for segment := range strings.SplitAfterSeq(relative, "/") {
		var children []string
		for _, parent := range existing {
			for _, spelling := range listSpellings(segment) {
				if _, err := j.root.Lstat(filepath.Clean(parent + spelling)); err == nil {
					children = append(children, parent+spelling)
				}
			}
		}
		existing = children
	}
	return existing
}

// adoptLine gives the line of another spelling of name to name, unless that spelling has a file of its own in directory.
func (j *exporter) adoptLine(entries attributeEntries, directory, name string) {
	if _, hasLine := entries[name]; hasLine {
		return
	}
	index := newSpellingIndex(filepath.Join(j.Directory, directory), "")
	for _, spelling := range listSpellings(name) {
		if entry, hasLine := entries[spelling]; hasLine && !index.isOtherFile(spelling, name) {
			delete(entries, spelling)
			entry.Name = name
			entries[name] = entry
			return
		}
	}
}
