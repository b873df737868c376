package fixity

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"custody/internal/base/concurrency"
	"custody/internal/base/fsutil"
)

const fileWorkerCount = 16

// Tree has the state of each regular file below a directory. It follows no symbolic link below that, so no manifest can name a file outside.
type Tree struct {
	directory string
	files     map[string]fs.FileInfo // By relative path, with slashes.
	entries   map[string][]*Entry
	// specialPaths are those of the symbolic links, and of every other entry that is neither a regular file nor a directory.
	specialPaths []string
	// reportProblem receives a local path. It may run concurrently.
	reportProblem func(path string, err error)
}

// ListTree returns the files below directory.
func ListTree(ctx context.Context, directory string, reportProblem func(path string, err error)) (*Tree, error) {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return nil, err
	}
	tree := &Tree{directory: directory, files: map[string]fs.FileInfo{}, entries: map[string][]*Entry{}, reportProblem: reportProblem}
	return tree, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		switch relative, _ := filepath.Rel(directory, path); { // WalkDir has joined them.
		case err != nil || entry.IsDir():
		case entry.Type().IsRegular():
			tree.files[filepath.ToSlash(relative)], err = entry.Info()
		default:
			tree.specialPaths = append(tree.specialPaths, filepath.ToSlash(relative))
		}
		return cmp.Or(err, ctx.Err())
	})
}

func (t *Tree) getLocalPath(relative string) string {
	return filepath.Join(t.directory, filepath.FromSlash(relative))
}

// AddManifest reports each absent file, and returns the others. An attested directory marker needs no file.
func (t *Tree) AddManifest(manifest *Manifest) (matched map[string][]*Entry) {
	matched, absent := manifest.MatchPaths(slices.Sorted(maps.Keys(t.files)))
	for path, entries := range matched {
		t.entries[path] = append(t.entries[path], entries...)
	}
	for _, entry := range absent {
		if document := entry.Attested; document == nil || document.Size > 0 || !strings.HasSuffix(document.Name, "/") {
			t.reportProblem(t.directory+string(filepath.Separator)+entry.Path, fmt.Errorf("%s lists it, but it is no regular file below the directory", manifest.Path))
		}
	}
	return matched
}

// ListUnmatchedPaths returns the relative path, with slashes, of everything but a directory that no added manifest lists.
func (t *Tree) ListUnmatchedPaths() (paths []string) {
	for _, relative := range slices.Concat(slices.Sorted(maps.Keys(t.files)), t.specialPaths) {
		if t.entries[relative] == nil {
			paths = append(paths, relative)
		}
	}
	return paths
}

// CheckContents reads each file of the added manifests once, and reports those that differ.
func (t *Tree) CheckContents(ctx context.Context) error {
	return concurrency.VisitItems(ctx, slices.Sorted(maps.Keys(t.entries)), fileWorkerCount, func(ctx context.Context, _ int, relative string) error {
		if err := t.checkFile(ctx, relative); err != nil && ctx.Err() == nil {
			t.reportProblem(t.getLocalPath(relative), err)
		}
		return ctx.Err()
	})
}

func (t *Tree) checkFile(ctx context.Context, relative string) error {
	file, err := os.Open(t.getLocalPath(relative))
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { _ = file.Close() })()
	checker := NewChecker(t.entries[relative])
	_, err = io.Copy(checker, file)
	return cmp.Or(err, t.CheckUnmodified(relative, file), checker.CheckDigests())
}

// CheckUnmodified fails unless file is the one that the Tree has listed at relative, with the same size and time. The nil Tree accepts any.
func (t *Tree) CheckUnmodified(relative string, file *os.File) error {
	if t == nil {
		return nil
	}
	status, err := file.Stat()
	if listed := t.files[relative]; err == nil && (listed == nil || !os.SameFile(listed, status)) {
		return fmt.Errorf("%s was added or replaced after the comparison with the manifests began", file.Name())
	}
	return cmp.Or(err, fsutil.CheckUnmodified(file, t.files[relative]))
}
