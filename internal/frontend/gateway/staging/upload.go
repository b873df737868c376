package staging

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/sio"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// UploadID is the random identifier of an upload.
type UploadID string

// Upload is one multipart upload in progress.
type Upload struct {
	ID     UploadID
	Target Target
	// CompletionMutex lets the caller run the completions and aborts of the upload one at a time. Expiry waits for it.
	CompletionMutex sync.Mutex
	// UnresolvedToken is that of a completion whose outcome is unknown, or nil. CompletionMutex guards it.
	UnresolvedToken *client.Token
	// HasForeignPart is set once a part has been copied from an object other than Target.
	HasForeignPart atomic.Bool

	area                       *Area
	ctx                        context.Context // Ends when the upload is removed.
	cancel                     context.CancelFunc
	receivedSize, writingCount atomic.Int64 // Of all calls of WritePart, and of the running ones.
	assemblyMutex              sync.Mutex   // Serializes the creation of assembly.
	assembly                   atomic.Pointer[assembly]
	file                       *fsutil.TemporaryFile
	expiry                     *time.Timer
	fileSize                   int64
	replacedVersion            client.Version
	sourceETags                map[string]string // By name, that of the contents from which the first part of that source was copied.
	parts                      map[int]Part      // By part number; nil once the upload is removed.
}

// Part is an immutable staged part.
type Part struct {
	Number   int
	Size     int64 // Plaintext bytes.
	MD5      [md5.Size]byte
	StagedAt time.Time

	stored        *client.Part // Nil if the part is in the file, which the following fields describe.
	key           [32]byte
	fileOffset    int64
	encryptedSize int64
}

// WritePart reads body to io.EOF and stages it as the part with the given number, replacing
// an earlier one. It stages nothing if body fails or does not have exactly size bytes.
func (u *Upload) WritePart(ctx context.Context, number int, size int64, body io.Reader) (Part, error) {
	u.writingCount.Add(1)
	defer u.writingCount.Add(-1)
	digest := md5.New()
	part, err := u.storePart(ctx, number, size, io.TeeReader(body, digest))
	if err != nil {
		return Part{}, err
	}
	part.MD5, part.StagedAt = [md5.Size]byte(digest.Sum(nil)), time.Now()

	defer u.followParts()
	u.area.mutex.Lock()
	defer u.area.mutex.Unlock()
	if err := u.checkCapacity(number, size, u.area.config.MaxUploadSize); err != nil {
		return Part{}, err
	}
	u.parts[number] = part
	return part, nil
}

// storePart uses the disk for as long as the document may become one object.
func (u *Upload) storePart(ctx context.Context, number int, size int64, body io.Reader) (Part, error) {
	maxSize := u.area.config.MaxUploadSize
	if u.receivedSize.Add(size) > client.MaxUnchunkedSize && u.area.config.Client != nil {
		switch chunked, err := u.getAssembly(ctx); {
		case err == nil:
			return u.putPart(ctx, chunked.chunks, number, size, body)
		case !isUnchunkable(err):
			return Part{}, err
		case errors.Is(err, client.ErrNotFinalized):
			maxSize = protocol.MaxDocumentSize
		}
	}
	part, err := u.reservePart(number, size, maxSize)
	if errors.Is(err, ErrTooLarge) && maxSize < u.area.config.MaxUploadSize {
		err = fmt.Errorf("%w; for more, %w", err, client.ErrNotFinalized)
	}
	if err != nil {
		return Part{}, err
	}
	return part, u.encryptPart(part, body)
}

func (u *Upload) putPart(ctx context.Context, chunks *client.Upload, number int, size int64, body io.Reader) (Part, error) {
	u.area.mutex.Lock()
	err := u.checkCapacity(number, size, u.area.config.MaxUploadSize)
	u.area.mutex.Unlock()
	if err != nil {
		return Part{}, err
	}
	stored, err := chunks.PutPart(ctx, io.LimitReader(body, size+1))
	switch {
	case err != nil && u.ctx.Err() != nil:
		err = ErrUnknownUpload
	case err == nil && stored.Size != size:
		err = newSizeError(number, size)
	}
	return Part{Number: number, Size: size, stored: &stored}, err
}

func newSizeError(number int, size int64) error {
	return fmt.Errorf("part %d does not have its declared %d bytes", number, size)
}

// reservePart allocates a key and an extent at the end of the file.
func (u *Upload) reservePart(number int, size, maxSize int64) (Part, error) {
	area := u.area
	area.mutex.Lock()
	defer area.mutex.Unlock()
	if err := u.checkCapacity(number, size, maxSize); err != nil {
		return Part{}, err
	}
	encryptedSize, err := sio.EncryptedSize(uint64(size))
	if err != nil {
		return Part{}, fmt.Errorf("stage a part of %d bytes: %w", size, err)
	}
	part := Part{Number: number, Size: size, fileOffset: u.fileSize, encryptedSize: int64(encryptedSize)}
	if area.totalSize+part.encryptedSize > area.config.MaxTotalSize {
		return Part{}, fmt.Errorf("%w: %d of %d bytes are in use; complete or abort an upload", ErrFull, area.totalSize, area.config.MaxTotalSize)
	}
	rand.Read(part.key[:])
	u.fileSize += part.encryptedSize
	area.totalSize += part.encryptedSize
	return part, nil
}

// checkCapacity requires the area's mutex.
func (u *Upload) checkCapacity(number int, size, maxSize int64) error {
	if u.parts == nil {
		return ErrUnknownUpload
	}
	availableSize := maxSize
	for _, part := range u.parts {
		if part.Number != number {
			availableSize -= part.Size
		}
	}
	if size > availableSize {
		return fmt.Errorf("%w: part %d has %d bytes, and %d of %d remain", ErrTooLarge, number, size, availableSize, maxSize)
	}
	return nil
}

// encryptPart never writes beyond the part's extent.
func (u *Upload) encryptPart(part Part, body io.Reader) error {
	encrypter, err := sio.EncryptWriter(io.NewOffsetWriter(u.file, part.fileOffset), sio.Config{Key: part.key[:]})
	if err != nil {
		return err
	}
	copiedSize, err := io.Copy(encrypter, io.LimitReader(body, part.Size))
	if err != nil {
		return err
	}
	excessSize, err := io.Copy(io.Discard, io.LimitReader(body, 1))
	if err != nil {
		return err
	}
	if copiedSize != part.Size || excessSize > 0 {
		return newSizeError(part.Number, part.Size)
	}
	return encrypter.Close()
}

// RecordReplacedVersion records that a part is copied from version of the object that the upload replaces.
func (u *Upload) RecordReplacedVersion(version client.Version) {
	u.area.mutex.Lock()
	defer u.area.mutex.Unlock()
	u.replacedVersion = min(cmp.Or(u.replacedVersion, version), version)
}

// PinSourceETag reports whether every part of the source name, including the one that is about to be copied, is from the contents with etag.
// A key rotation or new metadata changes only the version.
func (u *Upload) PinSourceETag(name, etag string) (isPinned bool) {
	u.area.mutex.Lock()
	defer u.area.mutex.Unlock()
	if u.sourceETags == nil {
		u.sourceETags = map[string]string{}
	}
	u.sourceETags[name] = cmp.Or(u.sourceETags[name], etag)
	return u.sourceETags[name] == etag
}

// GetReplacedVersion returns the oldest version that RecordReplacedVersion has received, or zero.
func (u *Upload) GetReplacedVersion() client.Version {
	u.area.mutex.Lock()
	defer u.area.mutex.Unlock()
	return u.replacedVersion
}

// ListParts returns the staged parts in ascending order of number.
func (u *Upload) ListParts() []Part {
	u.area.mutex.Lock()
	defer u.area.mutex.Unlock()
	return slices.SortedFunc(maps.Values(u.parts), func(a, b Part) int { return cmp.Compare(a.Number, b.Number) })
}

// OpenParts returns the concatenated plaintext of parts, which ListParts returned, and for which HasChunks is false.
func (u *Upload) OpenParts(parts []Part) io.Reader {
	return &partReader{file: u.file, parts: parts}
}

// partReader decrypts one part at a time, so its memory does not grow with the number of parts.
type partReader struct {
	file    io.ReaderAt
	parts   []Part
	current io.Reader
}

func (r *partReader) Read(buffer []byte) (int, error) {
	for len(r.parts) > 0 {
		if r.current == nil {
			part := r.parts[0]
			decrypter, err := sio.DecryptReader(io.NewSectionReader(r.file, part.fileOffset, part.encryptedSize), sio.Config{Key: part.key[:]})
			if err != nil {
				return 0, err
			}
			r.current = decrypter
		}
		count, err := r.current.Read(buffer)
		if err == io.EOF {
			r.parts, r.current, err = r.parts[1:], nil, nil
		}
		if count > 0 || err != nil || len(buffer) == 0 {
			return count, err
		}
	}
	return 0, io.EOF
}
