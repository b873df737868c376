package filetree

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/base/units"
)

const (
	// partialFileID marks the temporary files that outlive their download, so that the next one resumes.
	partialFileID exportID = "000000000000"
	// partialFileLifetime is the age from which an export removes such a file.
	partialFileLifetime = 24 * time.Hour
)

// partialFile receives a large document. It is locked until it is closed.
type partialFile struct {
	*os.File
	root *os.Root
	path string // Within root.
}

// openPartialFile returns the file in which every download to path begins. It returns nil if the
// reader has no chunks or only a range, if another download has that file, or if another user may have prepared it.
func openPartialFile(root *os.Root, path string, reader *client.Reader) *partialFile {
	if !reader.Link.IsManifest() || reader.Length < reader.Size {
		return nil
	}
	digest := sha256.Sum256([]byte(filepath.Base(path)))
	partial := &partialFile{root: root, path: filepath.Join(filepath.Dir(path), partialFileID.getTemporaryName(hex.EncodeToString(digest[:6])))}
	var err error
	if partial.File, err = root.OpenFile(partial.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode); errors.Is(err, fs.ErrExist) {
		if status, statErr := root.Lstat(partial.path); statErr == nil && fsutil.IsOwnFile(status) {
			partial.File, err = root.OpenFile(partial.path, os.O_RDWR, 0)
		}
	}
	if err != nil {
		return nil
	}
	if fsutil.TryLockFile(partial.File) == nil {
		opened, openedErr := partial.Stat()
		if named, err := root.Lstat(partial.path); err == nil && openedErr == nil && os.SameFile(opened, named) {
			return partial
		}
	}
	_ = partial.Close()
	return nil
}

// fillFile keeps the start of the file that equals the document, and appends the rest. onProgress is optional.
// It removes the file after a failure, unless the read has failed after some bytes, and may succeed later.
func (p *partialFile) fillFile(reader *client.Reader, onProgress func(byteCount, size int64)) error {
	keptSize, err := reader.SkipEqualChunks(p.File)
	if err == nil {
		_, err = p.Seek(keptSize, io.SeekStart)
		err = errors.Join(err, p.Truncate(keptSize))
	}
	if err == nil {
		var copiedSize int64
		copiedSize, err = reader.WriteTo(newProgressWriter(p.File, keptSize, reader.Size, onProgress))
		keptSize += copiedSize
	}
	switch code := client.GetCode(err); {
	case err == nil:
		return nil
	case keptSize > 0 && errors.Is(err, client.ErrRefused) && code != client.CodeSuperseded && !client.IsLoss(code):
		return fmt.Errorf("%w: run the command again to resume, or delete the first %s in %s", err, units.Size(keptSize), filepath.Join(p.root.Name(), p.path))
	default:
		return errors.Join(err, p.root.Remove(p.path))
	}
}

// replaceFile durably replaces path with the document.
func (o DownloadOptions) replaceFile(path string, reader *client.Reader) error {
	if root, err := os.OpenRoot(filepath.Dir(path)); err == nil {
		defer root.Close()
		if partial := openPartialFile(root, filepath.Base(path), reader); partial != nil {
			defer partial.Close() // PublishFile has reported any error of its writes.
			if err := partial.fillFile(reader, o.OnProgress); err != nil {
				return err
			}
			return fsutil.PublishFile(partial.File, path)
		}
	}
	return fsutil.ReplaceFile(path, fileMode, func(file io.Writer) error { return o.copyDocument(file, reader) })
}

// createDownload returns a file at temporaryPath that has the document of path.
func (j *exporter) createDownload(temporaryPath, path string, reader *client.Reader) (*os.File, error) {
	file, err := j.createFile(temporaryPath)
	if err != nil {
		return nil, err
	}
	if partial := openPartialFile(j.root, path, reader); partial == nil {
		_, err = reader.WriteTo(file)
	} else {
		file, err = partial.File, errors.Join(file.Close(), j.root.Remove(temporaryPath), partial.fillFile(reader, nil))
		if err == nil {
			err = j.root.Rename(partial.path, temporaryPath)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// isResumable reports whether entry is a partialFile that a later download may still use.
func isResumable(owner exportID, entry fs.DirEntry) bool {
	status, err := entry.Info()
	return owner == partialFileID && err == nil && time.Since(status.ModTime()) < partialFileLifetime
}
