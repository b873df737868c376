package blobstore

import (
	"crypto/rand"
	"fmt"
	"io"

	"custody/internal/base/fsutil"
	"custody/internal/protocol"
)

// openObject is the object that a run of an interleaved batch is receiving.
type openObject struct {
	batch  *BatchWriter
	run    *runWriter
	index  int
	offset int64  // In the object file.
	head   []byte // The bytes of earlier objects in the page of offset.
	cipher chunkCipher

	writtenSize int64 // The last writtenSize%chunkSize of these bytes follow the run's bufferLength, and are not yet encrypted.
	isFinished  bool
}

// CreateInterleavedBatch is CreateBatch for objects that are computed side by side, such as the outputs of one stripe.
// labels[index] belongs to the run runIndexes[index], and each run has one open object at a time.
// The caller uses BeginObject and FinishObject instead of WriteObject, in any order of the labels.
func (s *Store) CreateInterleavedBatch(group protocol.GroupID, transfer protocol.TransferID, labels []protocol.Label, runIndexes []int) (*BatchWriter, error) {
	if _, err := validateLabels(transfer, labels); err != nil {
		return nil, err
	}
	var runSizes []int64
	for index, runIndex := range runIndexes {
		for len(runSizes) <= runIndex {
			runSizes = append(runSizes, 0)
		}
		runSizes[runIndex] += getEncryptedSize(labels[index].Size)
	}
	writer, err := s.createWriter(group, transfer, labels, runSizes)
	if err == nil {
		writer.runIndexes = runIndexes
	}
	return writer, err
}

// BeginObject returns the writer of labels[index], which must not be finished. It drops the open object of that run, and reuses its space.
// An error of the writer that comes from the disk fails the batch.
func (w *BatchWriter) BeginObject(index int) (io.Writer, error) {
	if err := w.checkState(stateWritingBytes); err != nil {
		return nil, err
	}
	run := w.runs[w.runIndexes[index]]
	object := &run.open
	if object.batch != nil && !object.isFinished {
		if err := w.rewindRun(run); err != nil {
			return nil, err
		}
	}
	offset := run.bufferOffset + int64(run.bufferLength)
	if size := w.labels[index].Size; offset+getEncryptedSize(size) > run.end {
		return nil, fmt.Errorf("object index %d has size %d, and its run has %d bytes left", index, size, run.end-offset)
	}
	head := (*run.buffer)[fsutil.AlignDown(run.bufferLength, fsutil.PageSize):run.bufferLength]
	*object = openObject{batch: w, run: run, index: index, offset: offset, head: append(object.head[:0], head...)}
	// An earlier attempt may have written other bytes under the same nonces.
	key := w.getKey(index)
	rand.Read(key[:])
	w.err = object.cipher.setKey(key)
	return object, w.err
}

// rewindRun returns to the start of the open object.
func (w *BatchWriter) rewindRun(run *runWriter) error {
	pageOffset := run.open.offset - int64(len(run.open.head))
	if pageOffset >= run.bufferOffset {
		run.bufferLength = int(run.open.offset - run.bufferOffset)
		return nil
	}
	// The checksum of the read-back covers pages that will be written again.
	if err := w.syncPages(); err != nil {
		return err
	}
	run.bufferOffset, run.bufferLength = pageOffset, copy(*run.buffer, run.open.head)
	return nil
}

func (o *openObject) Write(contents []byte) (writtenCount int, err error) {
	size, run := o.batch.labels[o.index].Size, o.run
	if err := o.batch.checkState(stateWritingBytes); err != nil {
		return 0, err
	}
	if int64(len(contents)) > size-o.writtenSize {
		return 0, fmt.Errorf("write of %d bytes at offset %d exceeds the object's size of %d", len(contents), o.writtenSize, size)
	}
	for writtenCount < len(contents) {
		chunkIndex, filledLength := o.writtenSize/chunkSize, int(o.writtenSize%chunkSize)
		length := int(min(size-chunkIndex*chunkSize, chunkSize))
		if filledLength == 0 {
			if err := o.batch.ensureBufferSpace(run, length); err != nil {
				return writtenCount, err
			}
		}
		chunk := (*run.buffer)[run.bufferLength:][:length]
		count := copy(chunk[filledLength:], contents[writtenCount:])
		writtenCount += count
		o.writtenSize += int64(count)
		if filledLength+count == length {
			o.cipher.encryptChunk(chunkIndex, chunk)
			run.bufferLength += length + tagSize
		}
	}
	return writtenCount, nil
}

// FinishObject keeps the open object labels[index]. The caller has computed its digest, and has compared it with any recorded one.
func (w *BatchWriter) FinishObject(index int, digest protocol.Digest) error {
	if err := w.checkState(stateWritingBytes); err != nil {
		return err
	}
	object := &w.runs[w.runIndexes[index]].open
	if object.batch == nil || object.isFinished || object.index != index || object.writtenSize != w.labels[index].Size {
		return fmt.Errorf("object index %d is not open, or lacks some of its %d bytes", index, w.labels[index].Size)
	}
	object.isFinished = true
	w.keepObject(index, object.offset, digest)
	return nil
}
