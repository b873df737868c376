package filetree

import (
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
	root       string
	onEntry    func(treeEntry) error // An error ends the walk.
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

func (w *walker) walkTree(ctx context.Context) error { return w.walkDirectory(ctx, treeEntry{}) }

// walkDirectory visits the entries of a directory, and then the directory.
func (w *walker) walkDirectory(ctx context.Context, directory treeEntry) error {
	opened, err := os.Open(w.getLocalPath(directory.Path))
	if err != nil {
		w.recordFailure(ctx, OutcomeFailed, directory.Path, err)
		return nil
	}
	defer opened.Close()
	attributes := w.loadAttributes(directory.Path)
	directory.IsImplied = directory.Path == ""
	if directory.Path == "" {
		directory.Attributes = attributes.takeEntry(rootEntryName)
	}
	for err == nil && ctx.Err() == nil {
		var entries []os.DirEntry
		entries, err = opened.ReadDir(directoryPageSize)
		for _, entry := range entries {
			if entry.Name() == AttributeFileName && attributes.err == nil {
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
	if unusedNames := slices.Sorted(maps.Keys(attributes.entries)); len(unusedNames) > 0 {
		w.tracker.reportWarning("%s names %d files that its directory lacks, such as %q: a renamed file keeps its content type and metadata only if you correct its line",
			w.getLocalPath(directory.Path+AttributeFileName), len(unusedNames), unusedNames[0])
	}
	directory.IsImplied = directory.IsImplied && directory.Attributes.isEmpty()
	return w.onEntry(directory)
}

func (w *walker) visitEntry(ctx context.Context, parent string, entry os.DirEntry, attributes *directoryAttributes) error {
	relative, mode := parent+entry.Name(), entry.Type()
	switch {
	case mode.IsDir() && entry.Name() != AttributeFileName:
		return w.walkDirectory(ctx, treeEntry{Path: relative + "/", Attributes: attributes.takeEntry(entry.Name() + "/")})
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
	entries   attributeEntries
	spellings *spellingIndex
	err       error
}

func (w *walker) loadAttributes(directory string) *directoryAttributes {
	attributes := &directoryAttributes{spellings: newSpellingIndex(w.getLocalPath(directory), "")}
	attributes.entries, attributes.err = readAttributeFile(w.getLocalPath(directory + AttributeFileName))
	for name := range attributes.entries {
		attributes.spellings.addName(name)
	}
	return attributes
}

// takeEntry returns an empty entry if name has none.
func (a *directoryAttributes) takeEntry(name string) attributeEntry {
	if len(a.entries) == 0 {
		return attributeEntry{}
	}
	name, _ = a.spellings.claimName(name) // Ambiguous lines stay unused, which walkDirectory reports.
	entry := a.entries[name]
	delete(a.entries, name)
	return entry
}
