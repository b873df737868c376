package filetree

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

const (
	// Documents are confidential, so only their owner may read the files.
	fileMode      = 0o600
	directoryMode = 0o700
	// maxReadAttemptCount bounds the restarts of a download whose version is overwritten.
	maxReadAttemptCount = 5
)

// DownloadOptions are the parameters of a download of one document.
type DownloadOptions struct {
	Name    string
	ViaPeer client.PeerID
	NoWait  bool
	// Offset and Length are those of client.GetOptions. Offset must not be negative.
	Offset, Length int64
	// OpenTimeout limits the wait for the reader of a FIFO.
	OpenTimeout time.Duration
	// OnProgress, if not nil, receives the number of bytes read and the size of the document.
	OnProgress func(byteCount, size int64)
	// OnWarning receives what the file system has not done, without a failure.
	OnWarning func(message string)
}

func (o DownloadOptions) getReadOptions() client.GetOptions {
	return client.GetOptions{ViaPeer: o.ViaPeer, NoWait: o.NoWait, Offset: o.Offset, Length: o.Length}
}

// DownloadFile durably replaces a file with a document. After a failure the file is unchanged.
// A path that names a device, a pipe or an inherited descriptor is written directly.
func DownloadFile(ctx context.Context, archive *client.Client, options DownloadOptions, path string) (client.Info, error) {
	if descriptor, err := fsutil.OpenInheritedDescriptor(path); err != nil {
		return client.Info{}, err
	} else if descriptor != nil {
		return downloadAndClose(ctx, archive, options, descriptor)
	}
	status, err := os.Stat(path)
	switch {
	case err != nil:
	case status.IsDir():
		return client.Info{}, fmt.Errorf("%s is a directory, expected a file name", path)
	case !status.Mode().IsRegular():
		device, err := fsutil.OpenInterruptibly(ctx, path, os.O_WRONLY, options.OpenTimeout)
		if err != nil {
			return client.Info{}, err
		}
		return downloadAndClose(ctx, archive, options, device)
	default:
		if path, err = resolvePath(path); err != nil {
			return client.Info{}, err
		}
	}
	root, err := os.OpenRoot(filepath.Dir(path))
	if err == nil {
		defer root.Close()
	}
	info, err := readVersion(ctx, archive, options.Name, options.getReadOptions(), func(reader *client.Reader) error {
		return options.replaceFile(root, path, reader)
	})
	if root != nil && (err == nil || errors.Is(err, client.ErrNotFound)) { // No download can resume it any longer.
		removeUnlockedFile(root, getPartialPath(filepath.Base(path)))
	}
	if written, statErr := os.Stat(path); err == nil && statErr == nil {
		if warning := getModeWarning(path, written); warning != "" {
			options.OnWarning(warning)
		}
	}
	return info, err
}

// getModeWarning is empty unless the file system has given a new file more permissions than fileMode, as FAT does. Windows has no modes.
func getModeWarning(location string, status fs.FileInfo) string {
	const groupAndOthers = 0o077
	if status.Mode()&groupAndOthers == 0 || runtime.GOOS == "windows" {
		return ""
	}
	return fmt.Sprintf("the file system of %s sets the mode %04o instead of %04o, so other users may read the documents", location, status.Mode().Perm(), fileMode)
}

func downloadAndClose(ctx context.Context, archive *client.Client, options DownloadOptions, destination *os.File) (client.Info, error) {
	info, err := DownloadStream(ctx, archive, options, destination)
	return info, errors.Join(err, destination.Close())
}

// DownloadStream writes a document to destination. After a failure destination has a prefix of one version.
func DownloadStream(ctx context.Context, archive *client.Client, options DownloadOptions, destination io.Writer) (client.Info, error) {
	reader, err := archive.Get(ctx, options.Name, options.getReadOptions())
	if err != nil {
		return client.Info{}, err
	}
	defer reader.Close()
	return reader.Info, options.copyDocument(&interruptibleWriter{ctx: ctx, destination: destination}, reader)
}

// interruptibleWriter fails when ctx ends, even while destination blocks.
type interruptibleWriter struct {
	ctx         context.Context
	destination io.Writer
	buffer      []byte // An abandoned write must not read the caller's bytes.
}

func (w *interruptibleWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	w.buffer = append(w.buffer[:0], data...)
	var byteCount int
	result := make(chan error, 1)
	go func() {
		var err error
		byteCount, err = w.destination.Write(w.buffer)
		result <- err
	}()
	select {
	case err := <-result:
		return byteCount, err
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}

func (o DownloadOptions) checkRange(reader *client.Reader) error {
	if o.Offset+o.Length > 0 && o.Offset >= reader.Size {
		return protocol.NewError(client.CodeInvalid, "the range starts at byte %d, and %q has %d bytes", o.Offset, reader.Name, reader.Size)
	}
	return nil
}

func (o DownloadOptions) copyDocument(destination io.Writer, reader *client.Reader) error {
	if err := o.checkRange(reader); err != nil {
		return err
	}
	_, err := reader.WriteTo(newProgressWriter(destination, 0, reader.Length, o.OnProgress))
	return err
}

// readVersion passes a document to consume, and starts again if that version is overwritten before consume has finished.
func readVersion(
	ctx context.Context, archive *client.Client, name string, options client.GetOptions, consume func(*client.Reader) error,
) (client.Info, error) {
	for attemptCount := 1; ; attemptCount++ {
		reader, err := archive.Get(ctx, name, options)
		if err != nil {
			return client.Info{}, err
		}
		err = errors.Join(consume(reader), reader.Close())
		if client.GetCode(err) != client.CodeSuperseded || attemptCount == maxReadAttemptCount {
			return reader.Info, err
		}
	}
}

type progressWriter struct {
	destination     io.Writer
	byteCount, size int64
	report          func(byteCount, size int64)
}

// newProgressWriter returns destination itself if report is nil.
func newProgressWriter(destination io.Writer, byteCount, size int64, report func(byteCount, size int64)) io.Writer {
	if report == nil {
		return destination
	}
	return &progressWriter{destination, byteCount, size, report}
}

func (w *progressWriter) Write(data []byte) (int, error) {
	count, err := w.destination.Write(data)
	w.byteCount += int64(count)
	w.report(w.byteCount, w.size)
	return count, err
}
