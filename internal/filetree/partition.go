package filetree

import (
	"fmt"
	"strings"

	"custody/internal/fsutil"
)

const (
	// extentSize is the size in bytes at which a partition's buffer moves to the temporary file.
	extentSize = 2 << 10
	// pathTerminator ends each path. No file name contains it.
	pathTerminator = "\x00"
)

// partitionedPaths is an external bucket sort: it groups any number of paths by a partition index.
type partitionedPaths struct {
	partitions []partition
	file       *fsutil.TemporaryFile // Nil until the first buffer is full.
	fileSize   int64
}

type partition struct {
	extents []extent
	buffer  []byte
}

type extent struct {
	offset int64
	length int
}

func newPartitionedPaths(partitionCount int) *partitionedPaths {
	return &partitionedPaths{partitions: make([]partition, partitionCount)}
}

func (p *partitionedPaths) addPath(index int, path string) error {
	target := &p.partitions[index]
	if target.buffer = append(append(target.buffer, path...), pathTerminator...); len(target.buffer) < extentSize {
		return nil
	}
	if err := p.flushBuffer(target); err != nil {
		return fmt.Errorf("write the list of files to a temporary file: %w", err)
	}
	return nil
}

func (p *partitionedPaths) flushBuffer(target *partition) (err error) {
	if p.file == nil {
		if p.file, err = fsutil.CreateTemporaryFile("", "custody-import-"); err != nil {
			return err
		}
	}
	if _, err := p.file.Write(target.buffer); err != nil {
		return err
	}
	target.extents = append(target.extents, extent{offset: p.fileSize, length: len(target.buffer)})
	p.fileSize += int64(len(target.buffer))
	target.buffer = target.buffer[:0]
	return nil
}

// readPaths returns the paths of one partition. After the last addPath it is safe for concurrent use.
func (p *partitionedPaths) readPaths(index int) ([]string, error) {
	source := &p.partitions[index]
	var contents []byte
	for _, part := range source.extents {
		contents = append(contents, make([]byte, part.length)...)
		if _, err := p.file.ReadAt(contents[len(contents)-part.length:], part.offset); err != nil {
			return nil, fmt.Errorf("read the list of files from a temporary file: %w", err)
		}
	}
	paths := strings.Split(string(append(contents, source.buffer...)), pathTerminator)
	return paths[:len(paths)-1], nil
}

func (p *partitionedPaths) Close() error {
	if p.file == nil {
		return nil
	}
	return p.file.Close()
}
