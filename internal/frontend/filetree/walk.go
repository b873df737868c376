package filetree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"custody/internal/base/fsutil"
	"custody/internal/frontend/fixity"
)

// directoryPageSize is the number of entries read at a time. filepath.WalkDir would load a whole directory.
const directoryPageSize = 1024

// treeEntry is a regular file or a directory.
type treeEntry struct {
	Path       string // Relative to the root, with slashes. That of a directory ends in one, and that of the root is empty.
	Attributes attributeEntry
	// IsImplied marks a directory that needs no document, because it has no attributes, and is the root or has entries.
	IsImplied bool
}

// isDirectoryName reports whether a name, or the Path of a treeEntry, denotes a directory.
func isDirectoryName(name string) bool { return name == "" || strings.HasSuffix(name, "/") }

// walker visits the entries below root, and follows no symbolic link below it. Its memory holds one attribute file for each level.
type walker struct {
	root    string
	onEntry func(treeEntry) error // An error ends the walk.
	// onDirectory, if not nil, precedes the entries of a directory. An error ends the walk.
	onDirectory func(relative string) error
	// isDocument reports whether a file is visited although custody reserves its name.
	isDocument func(relative string) bool
	skipsLinks bool
	tracker    *Tracker // Receives every entry that is neither a regular file nor a readable directory.
}

func (w *walker) getLocalPath(relative string) string {
	return filepath.Join(w.root, filepath.FromSlash(relative))
}

func (w *walker) recordFailure(ctx context.Context, outcome Outcome, relative string, err error) {
	w.tracker.foundCount.Add(1)
	w.tracker.recordFailure(ctx, outcome, w.getLocalPath(relative), err)
}

func (w *walker) walkTree(ctx context.Context) error {
	return w.walkDirectory(ctx, treeEntry{}, w.loadEnclosingAttributes())
}

// loadEnclosingAttributes returns the lines for the tree from the attribute file of each bag above root, where an export writes them.
// Another user may create files above root, as in /tmp, so those cause only a warning.
func (w *walker) loadEnclosingAttributes() attributeEntries {
	inherited, prefix := attributeEntries{}, ""
	for directory, _ := filepath.Abs(w.root); directory != filepath.Dir(directory); {
		prefix, directory = filepath.Base(directory)+"/"+prefix, filepath.Dir(directory)
		path := filepath.Join(directory, AttributeFileName)
		status, err := os.Lstat(path)
		if err != nil || !fixity.IsBag(directory) {
			continue
		}
		lines, err := attributeEntries{}, errors.New("another user may have written it")
		if fsutil.IsOwnFile(status) {
			lines, err = readAttributeFile(path)
		}
		if err != nil {
			w.tracker.reportWarning("the content types and metadata in %s are ignored, so use the whole bag to keep them: %v", path, err)
		}
		for name, entry := range lines {
			if head, relative := splitName(name, prefix); norm.NFC.String(head) == norm.NFC.String(prefix) {
				inherited[cmp.Or(relative, rootEntryName)] = entry
			}
		}
	}
	return inherited
}

// walkDirectory visits the entries of a directory, and then the directory. inherited has the lines for them from further up.
func (w *walker) walkDirectory(ctx context.Context, directory treeEntry, inherited attributeEntries) error {
	if w.onDirectory != nil {
		if err := w.onDirectory(directory.Path); err != nil {
			return err
		}
	}
	opened, err := os.Open(w.getLocalPath(directory.Path))
	if err != nil {
		w.recordFailure(ctx, OutcomeFailed, directory.Path, err)
		return nil
	}
	defer opened.Close()
	attributes := w.loadAttributes(directory.Path, inherited)
	directory.IsImplied = directory.Path == ""
	if directory.Path == "" {
		directory.Attributes = attributes.takeEntry(rootEntryName)
	}
	for err == nil && ctx.Err() == nil {
		var entries []os.DirEntry
		entries, err = opened.ReadDir(directoryPageSize)
		for _, entry := range entries {
			if entry.Name() == AttributeFileName && attributes.err == nil && !w.isDocument(directory.Path+AttributeFileName) {
				continue
			}
			if entry.Type().IsRegular() && temporaryNamePattern.MatchString(entry.Name()) && !w.isDocument(directory.Path+entry.Name()) {
				w.tracker.reportWarning("%s is skipped, because it has the name of an unfinished download of custody: delete it, or rename it",
					w.getLocalPath(directory.Path+entry.Name()))
				continue
			}
			directory.IsImplied = directory.IsImplied || entry.IsDir() || entry.Type().IsRegular()
			if err := w.visitEntry(ctx, directory.Path, entry, attributes); err != nil {
				return err
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		w.recordFailure(ctx, OutcomeFailed, directory.Path, err)
		return ctx.Err()
	}
	if unusedNames := attributes.listUnusedNames(); len(unusedNames) > 0 {
		w.tracker.reportWarning("%s names %d files that %s lacks, such as %q: a renamed file keeps its content type and metadata only if you correct its line",
			AttributeFileName, len(unusedNames), w.getLocalPath(directory.Path), unusedNames[0])
	}
	directory.IsImplied = directory.IsImplied && directory.Attributes.isEmpty()
	return w.onEntry(directory)
}

func (w *walker) visitEntry(ctx context.Context, parent string, entry os.DirEntry, attributes *directoryAttributes) error {
	relative, mode := parent+entry.Name(), entry.Type()
	switch {
	case mode.IsDir() && entry.Name() != AttributeFileName:
		own, nested := attributes.takeEntries(entry.Name() + "/")
		return w.walkDirectory(ctx, treeEntry{Path: relative + "/", Attributes: own}, nested)
	case attributes.err != nil: // The file would be stored without its attributes, and a repeated import would find a conflict.
		w.recordFailure(ctx, OutcomeFailed, relative, attributes.err)
	case mode.IsRegular():
		return w.onEntry(treeEntry{Path: relative, Attributes: attributes.takeEntry(entry.Name())})
	case mode&fs.ModeSymlink != 0 && w.skipsLinks:
		w.tracker.foundCount.Add(1)
		w.tracker.recordSuccess(OutcomeSkippedLink, 0)
	case mode&fs.ModeSymlink != 0:
		w.recordFailure(ctx, OutcomeFailed, relative, errors.New("a symbolic link is not followed: pass --skip-links, or store its target with 'custody put'"))
	default:
		w.recordFailure(ctx, OutcomeFailed, relative, fmt.Errorf("the file type is %q, expected a regular file", mode))
	}
	return nil
}

// directoryAttributes has the lines of an attribute file that no visited entry has taken.
type directoryAttributes struct {
	entries attributeEntries
	// nested has the lines whose name is a path, as in the attribute file of a bag: by their first directory, and relative to it.
	nested    map[string]attributeEntries
	spellings *spellingIndex
	err       error
}

// loadAttributes prefers an inherited line, because an export cannot update an attribute file that is part of a bag's payload.
func (w *walker) loadAttributes(directory string, inherited attributeEntries) *directoryAttributes {
	attributes := &directoryAttributes{entries: attributeEntries{}, nested: map[string]attributeEntries{}, spellings: newSpellingIndex(w.getLocalPath(directory), "")}
	lines, err := readAttributeFile(w.getLocalPath(directory + AttributeFileName))
	if err != nil && !w.isDocument(directory+AttributeFileName) { // A document may have any contents.
		attributes.err = err
	}
	for _, source := range []attributeEntries{lines, inherited} {
		for name, entry := range source {
			attributes.addEntry(name, entry)
		}
	}
	return attributes
}

func (a *directoryAttributes) addEntry(name string, entry attributeEntry) {
	first, rest, _ := strings.Cut(name, "/")
	if rest == "" {
		a.entries[name] = entry
	} else {
		if name = first + "/"; a.nested[name] == nil {
			a.nested[name] = attributeEntries{}
		}
		a.nested[name][rest] = entry
	}
	if !a.spellings.containsName(name) {
		a.spellings.addName(name)
	}
}

// takeEntry returns an empty entry if name has none.
func (a *directoryAttributes) takeEntry(name string) attributeEntry {
	entry, _ := a.takeEntries(name)
	return entry
}

// takeEntries is takeEntry, and also returns the lines for the entries below name.
func (a *directoryAttributes) takeEntries(name string) (entry attributeEntry, nested attributeEntries) {
	if len(a.entries)+len(a.nested) == 0 {
		return attributeEntry{}, nil
	}
	name, _ = a.spellings.claimName(name) // Ambiguous lines stay unused, which walkDirectory reports.
	entry, nested = a.entries[name], a.nested[name]
	delete(a.entries, name)
	delete(a.nested, name)
	return entry, nested
}

func (a *directoryAttributes) listUnusedNames() []string {
	names := slices.Collect(maps.Keys(a.entries))
	for directory, entries := range a.nested {
		for name := range entries {
			names = append(names, directory+name)
		}
	}
	slices.Sort(names)
	return names
}
