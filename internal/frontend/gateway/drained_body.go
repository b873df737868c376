package gateway

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/sio"
	"golang.org/x/sync/semaphore"

	"custody/internal/base/fsutil"
)

// A large store reads several chunks, and then nothing until one of them is stored, which takes minutes on a slow uplink.
// The AWS tools start a request again if a send blocks for 60 s, or if that much time follows their last send without a response.
const (
	drainInterval = 15 * time.Second
	// minDrainedSize is read in each interval. A blocked sender wakes only once a good part of its socket's buffer is free.
	minDrainedSize = 3 << 20
	// finalDrainedSize exceeds the buffers of the sockets. Such a rest is read at once, because interim responses must follow the body.
	finalDrainedSize = 48 << 20
)

// drainedBody is a request body that keeps arriving while its consumer pauses. The bytes in between wait in a temporary file.
type drainedBody struct {
	capacity  *semaphore.Weighted
	isStopped atomic.Bool

	mutex         sync.Mutex // Held during each read of source.
	timer         *time.Timer
	source        io.Reader
	sourceErr     error // Follows the segments.
	remainingSize int64 // As declared. Negative if that is unknown.
	intervalSize  int64 // Read from source in this interval.

	file         *fsutil.TemporaryFile // Nil while there is no segment.
	segments     []io.Reader           // Each is encrypted under its own key, which exists only in memory.
	acquiredSize int64
}

// drainBody requires a later call of stopDraining. size is negative if it is unknown.
func (b *backend) drainBody(source io.Reader, size int64) *drainedBody {
	body := &drainedBody{capacity: b.spoolBytes, source: source, remainingSize: size}
	body.mutex.Lock()
	defer body.mutex.Unlock()
	body.timer = time.AfterFunc(drainInterval, body.finishInterval)
	return body
}

func (d *drainedBody) Read(buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for len(d.segments) > 0 {
		count, err := d.segments[0].Read(buffer)
		if err == io.EOF {
			if d.segments, err = d.segments[1:], nil; len(d.segments) == 0 {
				d.removeFile()
			}
		}
		if count > 0 || err != nil || len(buffer) == 0 {
			return count, err
		}
	}
	return d.readSource(buffer)
}

func (d *drainedBody) readSource(buffer []byte) (count int, err error) {
	if d.sourceErr == nil && d.isStopped.Load() {
		d.sourceErr = io.ErrClosedPipe
	}
	if d.sourceErr == nil {
		count, d.sourceErr = d.source.Read(buffer)
		d.remainingSize, d.intervalSize = d.remainingSize-int64(count), d.intervalSize+int64(count)
	}
	return count, d.sourceErr
}

// finishInterval reads nothing while the temporary files of the gateway are at their limit.
func (d *drainedBody) finishInterval() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sourceErr != nil || d.isStopped.Load() {
		return
	}
	size := minDrainedSize - d.intervalSize
	if 0 <= d.remainingSize && d.remainingSize <= finalDrainedSize {
		size = d.remainingSize + 1 // Only the read after the last byte ends the body.
	}
	if size > 0 && d.capacity.TryAcquire(size) {
		d.acquiredSize += size
		if err := d.addSegment(size); err != nil {
			d.sourceErr = fmt.Errorf("write the body to a temporary file: %w", err)
		}
	}
	d.intervalSize = 0
	d.timer.Reset(drainInterval)
}

// addSegment leaves an error of source in sourceErr.
func (d *drainedBody) addSegment(size int64) (err error) {
	if d.file == nil {
		if d.file, err = fsutil.CreateTemporaryFile("", "custody-body-"); err != nil {
			return err
		}
	}
	config := sio.Config{Key: make([]byte, 32)}
	rand.Read(config.Key)
	offset, seekErr := d.file.Seek(0, io.SeekEnd)
	encryptedSize, err := sio.Encrypt(d.file, io.LimitReader(segmentSource{d}, size), config)
	if err = cmp.Or(seekErr, err); err != nil || encryptedSize == 0 {
		return err
	}
	segment, err := sio.DecryptReader(io.NewSectionReader(d.file, offset, encryptedSize), config)
	if err == nil {
		d.segments = append(d.segments, segment)
	}
	return err
}

// segmentSource ends at any error of the source.
type segmentSource struct{ body *drainedBody }

func (s segmentSource) Read(buffer []byte) (int, error) {
	count, err := s.body.readSource(buffer)
	if err != nil {
		err = io.EOF
	}
	return count, err
}

func (d *drainedBody) removeFile() {
	if d.file != nil {
		_ = d.file.Close() // Its contents are unreadable without the keys.
	}
	d.capacity.Release(d.acquiredSize)
	d.file, d.segments, d.acquiredSize = nil, nil, 0
}

// stopDraining returns once no other goroutine uses the source.
func (d *drainedBody) stopDraining() {
	d.isStopped.Store(true)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer.Stop()
	d.sourceErr = io.ErrClosedPipe
	d.removeFile()
}
