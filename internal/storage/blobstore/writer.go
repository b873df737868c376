package blobstore

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"slices"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// maxUnsyncedBytes bounds how much of a large object the fsync of another batch has to wait for,
// and how much the sender waits for in one read-back, during which its stream makes no progress.
const maxUnsyncedBytes = protocol.MaxBatchSize + 1<<20

// writeAlignment is the preferred boundary between the writes of a batch.
const writeAlignment = 4 * chunkSize

type writerState uint8

const (
	stateWritingBytes writerState = iota
	stateBytesDurable
	stateClosed // The keys were written, or the batch was discarded.
)

var errWriterState = errors.New("BatchWriter methods were called out of order, or after Discard")

// BatchWriter stores one transfer. It is not safe for concurrent use.
//
// Call WriteObject for the labels in order, then SyncBytes, then WriteKeys.
// Always call Discard afterwards. Until WriteKeys, the disk has only bytes that nobody can decrypt.
type BatchWriter struct {
	store    *Store
	batch    *storedBatch
	labels   []protocol.Label
	reserved reservation
	mark     writeMark
	state    writerState
	err      error // The disk error that failed the batch.

	keys      []byte // keySize bytes for each label.
	nextIndex int
	verified  []storedCopy
	cipher    chunkCipher
	hash      hash.Hash
	digest    protocol.Digest

	runs          []*runWriter // Only an interleaved batch has more than one.
	runIndexes    []int        // For each label of an interleaved batch.
	unsyncedBytes int64        // Of all runs.
}

// runWriter writes consecutive objects to an extent of the object file that starts at a page.
type runWriter struct {
	end             int64
	buffer          *[]byte
	bufferOffset    int64 // In the object file; a multiple of the page size.
	bufferLength    int
	unsyncedBytes   int64
	writtenChecksum uint32 // The IEEE CRC-32 of the unsyncedBytes before bufferOffset.
	open            openObject
}

// CreateBatch reserves space for a transfer. It fails with ErrBatchExists,
// ErrFull, or an error with protocol.CodeInvalid if the labels exceed a limit,
// repeat an object or name another transfer. The writer retains labels.
func (s *Store) CreateBatch(group protocol.GroupID, transfer protocol.TransferID, labels []protocol.Label) (*BatchWriter, error) {
	byteCount, err := validateLabels(transfer, labels)
	if err != nil {
		return nil, err
	}
	return s.createWriter(group, transfer, labels, []int64{byteCount})
}

// createWriter takes valid labels, and the encrypted size of each run.
func (s *Store) createWriter(group protocol.GroupID, transfer protocol.TransferID, labels []protocol.Label, runSizes []int64) (*BatchWriter, error) {
	var byteCount int64
	for _, size := range runSizes {
		byteCount = fsutil.AlignUp(byteCount, fsutil.PageSize) + size
	}
	batch := &storedBatch{id: batchID{group, transfer}}
	if !s.registerBatch(batch) {
		return nil, fmt.Errorf("transfer %d of group %d: %w", transfer, group, ErrBatchExists)
	}
	var reserved reservation
	err := s.indexGroup(group)
	if err == nil {
		reserved, err = s.allocator.reserveSpace(len(labels), byteCount)
	}
	if err != nil {
		s.publishCopies(batch, nil)
		s.pruneGroupIndex()
		return nil, err
	}
	if reserved.hasNewSlots {
		_ = s.writePages(newLabelPages(reserved.slots)) // Without the markers, an interrupted transfer only leaves unverified slots.
		if reserved.slots.start == 0 {
			_ = s.labels.syncWrites(s.labels.beginWrites()) // So does a power failure that leaves the label file empty.
		}
	}
	if reserved.surplusSlots.getLength() > 0 {
		_ = s.writePages(newLabelPages(reserved.surplusSlots))
		s.allocator.freeExtents(extentSet{reserved.surplusSlots}, nil)
	}
	writer := &BatchWriter{
		store: s, batch: batch, labels: labels, reserved: reserved, mark: s.objects.beginWrites(),
		keys: make([]byte, len(labels)*keySize), verified: make([]storedCopy, 0, len(labels)), hash: sha256.New(),
	}
	offset := reserved.bytes.start
	for _, size := range runSizes {
		writer.runs = append(writer.runs, &runWriter{end: offset + size, buffer: acquireBuffer(), bufferOffset: offset})
		offset = fsutil.AlignUp(offset+size, fsutil.PageSize)
	}
	rand.Read(writer.keys)
	return writer, nil
}

// validateLabels returns the encrypted size of the batch.
func validateLabels(transfer protocol.TransferID, labels []protocol.Label) (byteCount int64, err error) {
	if len(labels) > protocol.MaxBatchCount {
		return 0, protocol.NewError(protocol.CodeInvalid, "batch has %d objects, expected at most %d", len(labels), protocol.MaxBatchCount)
	}
	objects := make(map[protocol.ObjectID]struct{}, len(labels))
	for i, label := range labels {
		objects[label.Object] = struct{}{}
		switch {
		case len(objects) <= i:
			return 0, protocol.NewError(protocol.CodeInvalid, "object %s occurs twice in the batch", label.Object)
		case label.Transfer != transfer:
			return 0, protocol.NewError(protocol.CodeInvalid, "object %s has transfer %d, expected %d", label.Object, label.Transfer, transfer)
		case label.Size < 0 || label.Size > protocol.MaxObjectSize:
			return 0, protocol.NewError(protocol.CodeInvalid, "object %s has size %d, expected 0 to %d", label.Object, label.Size, protocol.MaxObjectSize)
		}
		byteCount += getEncryptedSize(label.Size)
	}
	return byteCount, nil
}

func (s *Store) registerBatch(batch *storedBatch) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isNew = s.batches[batch.id] == nil; isNew {
		s.batches[batch.id] = batch
	}
	return isNew
}

// publishCopies ends the writing of a registered batch. A batch without copies is forgotten.
func (s *Store) publishCopies(batch *storedBatch, copies []storedCopy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range copies {
		s.checksum.current ^= hashCopy(batch.id, copies[i].object)
	}
	batch.copies = copies
	s.copyCount += len(copies)
	if len(copies) == 0 {
		delete(s.batches, batch.id)
	}
}

// WriteObject reads exactly labels[index].Size bytes from source and stores them.
// index must exceed that of the previous call; an object that is passed over is dropped.
//
// If source fails or the error is ErrDigestMismatch, only this object is
// dropped and the caller may continue. Any other error fails the batch, and SyncBytes returns it again.
func (w *BatchWriter) WriteObject(index int, source io.Reader) error {
	if err := w.checkState(stateWritingBytes); err != nil {
		return err
	}
	if index < w.nextIndex || index >= len(w.labels) {
		return fmt.Errorf("object index is %d, expected %d to %d", index, w.nextIndex, len(w.labels)-1)
	}
	w.nextIndex = index + 1
	label, run := &w.labels[index], w.runs[0]
	offset := run.bufferOffset + int64(run.bufferLength)
	if err := w.encryptObject(run, w.getKey(index), label.Size, source); err != nil {
		return err
	}
	if w.hash.Sum(w.digest[:0]); w.digest != label.Digest {
		return fmt.Errorf("object %s: %w", label.Object, ErrDigestMismatch)
	}
	w.keepObject(index, offset, label.Digest)
	return nil
}

func (w *BatchWriter) getKey(index int) *copyKey { return (*copyKey)(w.keys[index*keySize:]) }

func (w *BatchWriter) keepObject(index int, offset int64, digest protocol.Digest) {
	label := &w.labels[index]
	w.verified = append(w.verified, storedCopy{
		object: label.Object, version: label.Version, digest: digest, size: int32(label.Size), key: *w.getKey(index), offset: offset,
	})
}

// encryptObject reads, hashes and encrypts each chunk at its final position in the buffer.
func (w *BatchWriter) encryptObject(run *runWriter, key *copyKey, size int64, source io.Reader) error {
	if w.err = w.cipher.setKey(key); w.err != nil {
		return w.err
	}
	w.hash.Reset()
	for index := int64(0); index*chunkSize < size; index++ {
		length := int(min(size-index*chunkSize, chunkSize))
		if err := w.ensureBufferSpace(run, length); err != nil {
			return err
		}
		chunk := (*run.buffer)[run.bufferLength:][:length]
		if _, err := io.ReadFull(source, chunk); err != nil {
			return fmt.Errorf("read chunk %d of an object of %d bytes: %w", index, size, err)
		}
		w.hash.Write(chunk)
		w.cipher.encryptChunk(index, chunk)
		run.bufferLength += length + tagSize
	}
	return nil
}

// ensureBufferSpace flushes the buffer of run unless a chunk of chunkLength bytes fits.
func (w *BatchWriter) ensureBufferSpace(run *runWriter, chunkLength int) error {
	if run.bufferLength+chunkLength+tagSize <= bufferSize {
		return nil
	}
	// The page cache makes an aligned write one contiguous folio, and any other about six.
	length := int(fsutil.AlignDown(run.bufferOffset+int64(run.bufferLength), writeAlignment) - run.bufferOffset)
	if run.bufferLength-length+chunkLength+tagSize > bufferSize {
		length = fsutil.AlignDown(run.bufferLength, fsutil.PageSize)
	}
	if err := w.flushPages(run, length); err != nil || w.unsyncedBytes <= maxUnsyncedBytes {
		return err
	}
	return w.syncPages()
}

// flushPages writes the first length bytes of the buffer. They are whole pages, so the kernel never has to read a page in order to modify it.
func (w *BatchWriter) flushPages(run *runWriter, length int) error {
	buffer := *run.buffer
	if _, w.err = w.store.objects.WriteAt(buffer[:length], run.bufferOffset); w.err != nil {
		return w.err
	}
	run.writtenChecksum = crc32.Update(run.writtenChecksum, crc32.IEEETable, buffer[:length])
	run.bufferLength = copy(buffer, buffer[length:run.bufferLength])
	run.bufferOffset += int64(length)
	run.unsyncedBytes += int64(length)
	w.unsyncedBytes += int64(length)
	return nil
}

// syncPages makes the pages that were written since its last call durable, and reads them back.
func (w *BatchWriter) syncPages() error {
	defer w.store.writeMeter.beginSync(w.unsyncedBytes)()
	w.err, w.unsyncedBytes = w.store.objects.syncWrites(w.mark), 0
	for _, run := range w.runs {
		if w.err == nil {
			w.err = w.store.objects.readBack(extent{run.bufferOffset - run.unsyncedBytes, run.bufferOffset}, run.writtenChecksum)
		}
		run.unsyncedBytes, run.writtenChecksum = 0, 0
	}
	return w.err
}

// SyncBytes makes the encrypted bytes durable, reads them back, and returns the labels of the objects that were not dropped.
func (w *BatchWriter) SyncBytes() ([]protocol.Label, error) {
	if err := w.checkState(stateWritingBytes); err != nil {
		return nil, err
	}
	for _, run := range w.runs {
		paddedLength := fsutil.AlignUp(run.bufferLength, fsutil.PageSize)
		clear((*run.buffer)[run.bufferLength:paddedLength]) // The buffer holds unencrypted bytes beyond bufferLength.
		run.bufferLength = paddedLength
		if err := w.flushPages(run, paddedLength); err != nil {
			return nil, err
		}
	}
	if err := w.syncPages(); err != nil {
		return nil, err
	}
	w.releaseBuffers()
	w.state = stateBytesDurable
	// The objects of a run are wiped together. With adjacent slots, that wipe rewrites few labels of other runs.
	slices.SortStableFunc(w.verified, func(left, right storedCopy) int { return cmp.Compare(left.offset, right.offset) })
	labels := make([]protocol.Label, len(w.verified))
	for i := range w.verified {
		w.verified[i].slotOffset = w.reserved.slots.start + int64(i)*slotSize
		labels[i] = w.verified[i].getLabel(w.batch.id.transfer)
	}
	return labels, nil
}

// SetHistory sets the Batch.History that WriteKeys stores.
func (w *BatchWriter) SetHistory(history protocol.TimelineID) { w.batch.history = history }

// WriteKeys makes the copies that SyncBytes returned readable and durable, and reads their labels back. From then on only Wipe removes them.
// After a crash or an error any subset of them may be readable, so the caller must not commit the transfer and must wipe all.
func (w *BatchWriter) WriteKeys(storedAt protocol.Timestamp) error {
	if err := w.checkState(stateBytesDurable); err != nil {
		return err
	}
	defer w.store.writeMeter.beginSync(0)()
	err := w.writeSlots(storedAt)
	w.batch.hasFailedWrite = err != nil // Nothing reads it before the batch has copies.
	w.closeBatch(w.verified)
	return errors.Join(err, w.store.saveChecksum(false))
}

func (w *BatchWriter) writeSlots(storedAt protocol.Timestamp) error {
	w.batch.storedAt = storedAt // Nothing reads it before the batch has copies.
	slots := make([]slot, len(w.verified))
	defer clear(slots)
	for i := range w.verified {
		slots[i] = slot{w.batch.id, storedAt, w.batch.history, w.verified[i]}
	}
	encoded := encodeSlots(w.reserved.slots, slots)
	defer clearPages(encoded)
	return w.store.storePages(w.store.labels.beginWrites(), encoded)
}

// Discard frees an unfinished batch. It does nothing after WriteKeys or another Discard.
func (w *BatchWriter) Discard() {
	if w.state != stateClosed {
		w.closeBatch(nil)
	}
}

// closeBatch publishes copies and frees the rest of the reservation.
func (w *BatchWriter) closeBatch(copies []storedCopy) {
	var unusedSlots, unusedBytes extentSet
	unusedSlots.addExtent(w.reserved.slots)
	unusedBytes.addExtent(w.reserved.bytes)
	for i := range copies {
		unusedSlots.removeExtent(copies[i].getSlotExtent())
		unusedBytes.removeExtent(copies[i].getExtent())
	}
	if len(unusedSlots)+len(unusedBytes) > 0 {
		w.store.allocator.freeExtents(unusedSlots, unusedBytes)
	}
	w.store.publishCopies(w.batch, copies)
	if len(copies) == 0 {
		w.store.pruneGroupIndex()
	}
	w.releaseBuffers()
	clear(w.keys)
	w.verified, w.cipher, w.state = nil, chunkCipher{}, stateClosed
}

func (w *BatchWriter) releaseBuffers() {
	for _, run := range w.runs {
		releaseBuffer(run.buffer)
		run.buffer, run.open.cipher = nil, chunkCipher{}
	}
	w.runs = nil
}

func (w *BatchWriter) checkState(expected writerState) error {
	if w.err == nil && w.state != expected {
		return errWriterState
	}
	return w.err
}
