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
	localDirectory, err := j.findDirectorySpelling(ctx, directory)
	if err != nil {
		return relative, err
	}
	base, err = j.chooseSpelling(localDirectory, base, func(spelling string) (bool, error) { return j.hasDocument(ctx, directory+spelling) })
	if err != nil || j.hasEntry(localDirectory+base) {
		return localDirectory + base, err
	}
	return j.findConvertedFile(ctx, relative, localDirectory+base)
}

// maxTwinLookupCount bounds the lookups of findConvertedFile, whose number doubles with each accented segment.
const maxTwinLookupCount = 64

// findConvertedFile returns the file of relative in a directory that the archive has under two spellings, or else fallback.
// Any other document whose name is a spelling of relative may own that file.
func (j *exporter) findConvertedFile(ctx context.Context, relative, fallback string) (string, error) {
	spellings := []string{""}
	for segment := range strings.SplitAfterSeq(relative, "/") {
		var longer []string
		for _, parent := range spellings {
			for _, spelling := range listSpellings(segment) {
				longer = append(longer, parent+spelling)
			}
		}
		if spellings = longer; len(spellings) > maxTwinLookupCount {
			return fallback, nil
		}
	}
	index := slices.IndexFunc(spellings, j.hasEntry)
	if index < 0 {
		return fallback, nil
	}
	for _, spelling := range spellings {
		if isTwin, err := j.hasDocument(ctx, spelling); err != nil || isTwin && spelling != relative {
			return fallback, err
		}
	}
	return spellings[index], nil
}

func (j *exporter) hasEntry(relative string) bool {
	_, err := j.root.Lstat(filepath.Clean(relative))
	return err == nil
}

func (j *exporter) hasDocument(ctx context.Context, relative string) (bool, error) {
	isDocument, err := j.archive.HasRecord(ctx, j.Prefix+relative)
	if client.GetCode(err) == client.CodeInvalid { // The form NFD can exceed the size of a name.
		return false, nil
	}
	return isDocument, err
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
	localParent, err := j.findDirectorySpelling(ctx, parent)
	if err != nil {
		return directory, err
	}
	base, err = j.chooseSpelling(localParent, base, func(spelling string) (bool, error) { return j.hasDocumentBelow(ctx, parent+spelling+"/") })
	return localParent + base + "/", err
}

// chooseSpelling returns the name in localDirectory for the segment base. isStored reports whether a sibling in the archive has a spelling.
func (j *exporter) chooseSpelling(localDirectory, base string, isStored func(spelling string) (bool, error)) (string, error) {
	existing := slices.DeleteFunc(listSpellings(base), func(spelling string) bool { return !j.hasEntry(localDirectory + spelling) })
	if slices.Contains(existing, base) {
		return base, nil
	}
	for _, spelling := range existing {
		if isSibling, err := isStored(spelling); err != nil {
			return base, err
		} else if _, isClaimed := j.claimedSpellings.LoadOrStore(localDirectory+spelling, nil); !isSibling && !isClaimed {
			return spelling, nil
		}
	}
	return base, nil
}

func (j *exporter) hasDocumentBelow(ctx context.Context, directory string) (bool, error) {
	for _, err := range j.archive.List(ctx, client.ListOptions{Prefix: j.Prefix + directory, RecordsOnly: true}) {
		return err == nil, err
	}
	return false, nil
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
