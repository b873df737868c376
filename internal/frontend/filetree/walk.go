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
// Its callbacks receive a path relative to root, with slashes.
type walker struct {
	root      string
	onFile    func(relative string) error // An error ends the walk.
	onFailure func(relative string, err error)
}

func (w *walker) walkDirectory(ctx context.Context, relative string) error {
	directory, err := os.Open(filepath.Join(w.root, filepath.FromSlash(relative)))
	if err != nil {
		w.onFailure(relative, err)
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
				w.onFailure(relative, readErr)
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
	case mode&fs.ModeSymlink != 0:
		w.onFailure(relative, errors.New("a symbolic link is not followed: store its target with 'custody put'"))
	default:
		w.onFailure(relative, fmt.Errorf("the file type is %q, expected a regular file", mode.Type()))
	}
	return nil
}
