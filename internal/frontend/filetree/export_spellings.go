package filetree

import (
	"context"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"custody/client"
)

// findSpelling returns the path of the entry that stands for the document at relative. That is its own spelling, unless only
// another one exists, as after a copy through macOS, and no other document has or has claimed that one. It mirrors spellingIndex.claimName.
func (j *exporter) findSpelling(ctx context.Context, relative string) (string, error) {
	if !hasOtherSpellings(relative) {
		return relative, nil
	}
	directory, base := path.Split(relative)
	if base == "" {
		return j.findDirectorySpelling(ctx, directory)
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
	directory, err := j.findDirectorySpelling(ctx, directory)
	if slices.Contains(existing, directory+base) { // Another document has that file.
		return relative, err
	}
	return directory + base, err
}

// findDirectorySpelling is findSpelling for a directory, which ends in a slash or is empty. A new file then joins the converted ones.
func (j *exporter) findDirectorySpelling(ctx context.Context, directory string) (string, error) {
	if !hasOtherSpellings(directory) {
		return directory, nil
	}
	getSpelling, _ := j.directorySpellings.LoadOrStore(directory, sync.OnceValues(func() (string, error) { return j.chooseDirectorySpelling(ctx, directory) }))
	return getSpelling.(func() (string, error))()
}

func (j *exporter) chooseDirectorySpelling(ctx context.Context, directory string) (string, error) {
	parent, base := path.Split(strings.TrimSuffix(directory, "/"))
	parent, err := j.findDirectorySpelling(ctx, parent)
	exists := func(spelling string) bool {
		_, err := j.root.Lstat(filepath.Clean(parent + spelling))
		return err == nil
	}
	if err != nil || exists(base) {
		return parent + base + "/", err
	}
	for _, spelling := range slices.DeleteFunc(listSpellings(base), func(spelling string) bool { return !exists(spelling) }) {
		candidate := parent + spelling + "/"
		if hasDocument, err := j.hasDocumentBelow(ctx, candidate); err != nil {
			return directory, err
		} else if _, isClaimed := j.claimedSpellings.LoadOrStore(candidate, nil); !hasDocument && !isClaimed {
			return candidate, nil
		}
	}
	return parent + base + "/", nil
}

func (j *exporter) hasDocumentBelow(ctx context.Context, directory string) (bool, error) {
	for _, err := range j.archive.List(ctx, client.ListOptions{Prefix: j.Prefix + directory, RecordsOnly: true}) {
		return err == nil, err
	}
	return false, nil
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
