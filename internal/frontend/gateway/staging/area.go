// Package staging keeps the parts of multipart uploads until the upload completes: the first on disk, and the others in the archive.
//
// Each upload has one append-only temporary file. Each part is encrypted under its own
// random key, which exists only in memory, so no part is readable after the process exits.
package staging

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"custody/client"
	"custody/internal/base/fsutil"
)

var (
	// ErrUnknownUpload is returned for an upload that never existed, was removed or has expired.
	ErrUnknownUpload = errors.New("the upload does not exist or has expired")
	// ErrFull is returned by CreateUpload and WritePart when the Area is at one of its limits.
	ErrFull = errors.New("the staging area is full")
	// ErrTooLarge is returned by WritePart when the parts would exceed Config.MaxUploadSize.
	ErrTooLarge = errors.New("the upload is too large")
)

// Config holds the location and limits of an Area.
type Config struct {
	// Client stores the parts beyond the first client.MaxUnchunkedSize bytes of an upload. Without it, all stay on disk.
	Client *client.Client
	// NewObserver returns what computes a checksum, or none for an empty name, while those parts are put in order.
	NewObserver func(checksumName string) Observer

	Directory      string // Empty selects os.TempDir.
	MaxUploadCount int
	MaxUploadSize  int64         // Plaintext bytes of one upload.
	MaxTotalSize   int64         // File bytes of all uploads, including replaced and failed parts.
	IdleTimeout    time.Duration // An upload expires when it has not been used for this long.
	OnExpiry       func(*Upload) // Runs in its own goroutine after the upload is removed.
}

// Target describes the object that an upload creates.
type Target struct {
	Bucket   string
	Key      string
	Metadata map[string]string
	// HasFullObjectChecksum states that the checksum of the completion covers the contents, not the checksums of the parts.
	HasFullObjectChecksum bool
	ChecksumName          string // That of the header. Empty if the creation named no algorithm.
}

// Area is a set of uploads. Its methods and those of its uploads are safe for concurrent use.
type Area struct {
	config Config

	mutex     sync.Mutex // Also guards the mutable fields of each Upload.
	uploads   map[UploadID]*Upload
	totalSize int64
}

// NewArea returns an empty Area.
func NewArea(config Config) *Area {
	return &Area{config: config, uploads: map[UploadID]*Upload{}}
}

// CreateUpload starts an upload without parts.
func (a *Area) CreateUpload(target Target) (*Upload, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.uploads) >= a.config.MaxUploadCount {
		return nil, fmt.Errorf("%w: %d uploads are open; complete or abort one", ErrFull, len(a.uploads))
	}
	file, err := fsutil.CreateTemporaryFile(a.config.Directory, "custody-upload-")
	if err != nil {
		return nil, fmt.Errorf("create staging file: %w", err)
	}
	upload := &Upload{ID: UploadID(rand.Text()), Target: target, area: a, file: file, parts: map[int]Part{}}
	upload.ctx, upload.cancel = context.WithCancel(context.Background())
	upload.expiry = time.AfterFunc(a.config.IdleTimeout, func() {
		upload.CompletionMutex.Lock()
		defer upload.CompletionMutex.Unlock()
		if upload.writingCount.Load() > 0 {
			_, _ = a.GetUpload(upload.ID) // It restarts the timeout.
		} else if a.RemoveUpload(upload.ID) {
			a.config.OnExpiry(upload)
		}
	})
	a.uploads[upload.ID] = upload
	return upload, nil
}

// GetUpload returns an open upload and restarts its idle timeout.
func (a *Area) GetUpload(id UploadID) (*Upload, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	upload, found := a.uploads[id]
	if !found {
		return nil, ErrUnknownUpload
	}
	upload.expiry.Reset(a.config.IdleTimeout)
	return upload, nil
}

// RemoveUpload frees an upload's parts and reports whether it was open. Its active reads and writes fail.
func (a *Area) RemoveUpload(id UploadID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	upload, found := a.uploads[id]
	if found {
		a.releaseUpload(upload)
	}
	return found
}

// Close removes every upload.
func (a *Area) Close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, upload := range a.uploads {
		a.releaseUpload(upload)
	}
}

// releaseUpload ignores file errors, because the contents are unreadable without the discarded keys.
func (a *Area) releaseUpload(upload *Upload) {
	delete(a.uploads, upload.ID)
	a.totalSize -= upload.fileSize
	upload.parts = nil
	upload.expiry.Stop()
	upload.cancel()
	_ = upload.file.Close()
}
