package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
)

// directoryPageSize is the number of entries read at a time. filepath.WalkDir would load a whole directory.
const directoryPageSize = 1024

// walker visits the entries below root in bounded memory, and follows no symbolic link below it.
// onFile receives a path relative to root, with slashes.
type walker struct {
	root       string
	onFile     func(relative string) error // An error ends the walk.
	skipsLinks bool
	tracker    *Tracker // Receives every entry that is neither a regular file nor a readable directory.
}

func (w *walker) recordFailure(ctx context.Context, outcome Outcome, relative string, err error) {
	w.tracker.foundCount.Add(1)
	w.tracker.recordFailure(ctx, outcome, filepath.Join(w.root, filepath.FromSlash(relative)), err)
}

func (w *walker) walkDirectory(ctx context.Context, relative string) error {
	directory, err := os.Open(filepath.Join(w.root, filepath.FromSlash(relative)))
	if err != nil {
		w.recordFailure(ctx, OutcomeFailed, relative, err)
		return nil
	}
	defer directory.Close()
	for ctx.Err() == nil {
		entries, readErr := directory.ReadDir(directoryPageSize)
		for _, entry := range entries {
			if err := w.visitEntry(ctx, path.Join(relative, entry.Name()), entry.Type()); err != nil {
				return err
			}
		}
		if readErr != nil {
			if !errors.Is(readErr, io.EOF) {
				w.recordFailure(ctx, OutcomeFailed, relative, readErr)
			}
			return nil
		}
	}
	return ctx.Err()
}

func (w *walker) visitEntry(ctx context.Context, relative string, mode fs.FileMode) error {
	switch {
	case mode.IsDir():
		return w.walkDirectory(ctx, relative)
	case mode.IsRegular():
		return w.onFile(relative)
	case mode&fs.ModeSymlink != 0 && w.skipsLinks:
		w.tracker.foundCount.Add(1)
		w.tracker.recordSuccess(OutcomeSkipped, 0)
	case mode&fs.ModeSymlink != 0:
		w.recordFailure(ctx, OutcomeFailed, relative, errors.New("a symbolic link is not followed: pass --skip-links, or store its target with 'custody put'"))
	default:
		w.recordFailure(ctx, OutcomeFailed, relative, fmt.Errorf("the file type is %q, expected a regular file", mode.Type()))
	}
	return nil
}
