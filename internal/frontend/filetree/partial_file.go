package filetree

import (
	"cmp"
	"context"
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

// partialFile receives a document until it is complete. It is locked until it is closed, and no download removes a locked file.
type partialFile struct {
	*os.File
	root *os.Root
	path string // Within root.
}

// getPartialPath returns the file in which every download to path begins.
func getPartialPath(path string) string {
	digest := sha256.Sum256([]byte(filepath.Base(path)))
	return filepath.Join(filepath.Dir(path), partialFileID.getTemporaryName(hex.EncodeToString(digest[:6])))
}

// canResume reports whether reader has chunks and no range.
func canResume(reader *client.Reader) bool {
	return reader.Link.IsManifest() && reader.Length == reader.Size
}

// openPartialFile returns nil if another download has the partial file of path, or if another user may have prepared it.
func openPartialFile(root *os.Root, path string) *partialFile {
	partial := &partialFile{root: root, path: getPartialPath(path)}
	var err error
	if partial.File, err = root.OpenFile(partial.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, fileMode); errors.Is(err, fs.ErrExist) {
		if status, statErr := root.Lstat(partial.path); statErr == nil && fsutil.IsOwnFile(status) {
			partial.File, err = root.OpenFile(partial.path, os.O_RDWR, 0)
		}
	}
	if err != nil {
		return nil
	}
	if fsutil.TryLockFile(partial.File) != nil || partial.checkLinked() != nil {
		_ = partial.Close()
		return nil
	}
	return partial
}

// checkLinked fails unless the path still names the open file. A user may remove that, and another download then reuses the path.
func (p *partialFile) checkLinked() error {
	opened, openedErr := p.Stat()
	if named, err := p.root.Lstat(p.path); err != nil || openedErr != nil || !os.SameFile(opened, named) {
		return fmt.Errorf("%s was removed during the download: run the command again", p.Name())
	}
	return nil
}

// removeUnlockedFile removes the regular file at path, unless a download has it. It holds the lock meanwhile.
func removeUnlockedFile(root *os.Root, path string) {
	if status, err := root.Lstat(path); err != nil || !status.Mode().IsRegular() {
		return
	}
	file, err := root.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if partial := (partialFile{file, root, path}); !errors.Is(fsutil.TryLockFile(file), fsutil.ErrLocked) && partial.checkLinked() == nil {
		_ = root.Remove(path)
	}
}

// fillFile keeps the start of the file that equals the document, and appends the rest. onProgress is optional.
// It removes the file after a failure, unless the read has failed after some bytes, and may be resumed.
func (p *partialFile) fillFile(reader *client.Reader, onProgress func(byteCount, size int64)) (err error) {
	var keptSize int64
	keepsPrefix, length := canResume(reader), reader.Length
	if keepsPrefix {
		keptSize, err = reader.SkipEqualChunks(p.File)
	}
	if err == nil {
		_, err = p.Seek(keptSize, io.SeekStart)
		err = errors.Join(err, p.Truncate(keptSize))
	}
	if err == nil {
		var copiedSize int64
		copiedSize, err = reader.WriteTo(newProgressWriter(p.File, keptSize, length, onProgress))
		keptSize += copiedSize
	}
	switch code := client.GetCode(err); {
	case err == nil, p.checkLinked() != nil:
		return err
	case keepsPrefix && keptSize > 0 && errors.Is(err, client.ErrRefused) && code != client.CodeSuperseded && !client.IsLoss(code):
		return fmt.Errorf("%w: run the command again to resume, or delete the first %s in %s", err, units.Size(keptSize), p.Name())
	default:
		return errors.Join(err, p.root.Remove(p.path))
	}
}

// replaceFile durably replaces path with the document. root is the directory of path, or nil if the user may not open that.
func (o DownloadOptions) replaceFile(root *os.Root, path string, reader *client.Reader) error {
	if root == nil {
		return fsutil.ReplaceFile(path, fileMode, func(file io.Writer) error { return o.copyDocument(file, reader) })
	}
	if err := o.checkRange(reader); err != nil {
		return err
	}
	partial := openPartialFile(root, filepath.Base(path))
	if partial == nil {
		return o.replaceFileWithoutResumption(root, path, reader)
	}
	defer partial.Close() // PublishFile has reported any error of its writes.
	err := partial.fillFile(reader, o.OnProgress)
	if err == nil {
		if err = fsutil.PublishFile(partial.File, path, partial.checkLinked); err != nil && partial.checkLinked() == nil {
			err = errors.Join(err, root.Remove(partial.path))
		}
	}
	return err
}

// replaceFileWithoutResumption uses a temporary name of its own, which an import skips and an export removes after a crash.
func (o DownloadOptions) replaceFileWithoutResumption(root *os.Root, path string, reader *client.Reader) error {
	temporaryPath := exportID(drawNamePart()).drawTemporaryPath(".")
	file, err := root.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _, _ = file.Close(), root.Remove(temporaryPath) }()
	_ = fsutil.TryLockFile(file)
	if err := o.copyDocument(file, reader); err != nil {
		return err
	}
	return fsutil.PublishFile(file, path, func() error { return nil })
}

// createDownload returns a file at temporaryPath that has the document of path.
func (j *exporter) createDownload(temporaryPath, path string, reader *client.Reader) (*os.File, error) {
	file, err := j.createFile(temporaryPath)
	if err != nil {
		return nil, err
	}
	var partial *partialFile
	if canResume(reader) {
		partial = openPartialFile(j.root, path)
	}
	if partial == nil {
		_, err = reader.WriteTo(file)
	} else {
		file, err = partial.File, errors.Join(file.Close(), j.root.Remove(temporaryPath), partial.fillFile(reader, nil))
		if err = cmp.Or(err, partial.checkLinked()); err == nil {
			err = j.root.Rename(partial.path, temporaryPath)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// removePartialFile follows the export of path, after which no download needs the plaintext of an earlier one.
func (j *exporter) removePartialFile(ctx context.Context, path string) {
	if _, hasPartialFiles := j.partialDirectories.Load(filepath.Dir(path)); hasPartialFiles {
		partialPath := getPartialPath(path)
		if _, err := j.root.Lstat(partialPath); err == nil {
			j.removeLeftover(ctx, partialPath)
		}
	}
}

// isResumable reports whether entry is a partialFile that a later download may still use.
func isResumable(owner exportID, entry fs.DirEntry) bool {
	status, err := entry.Info()
	return owner == partialFileID && err == nil && time.Since(status.ModTime()) < partialFileLifetime
}
