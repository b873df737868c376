package filetree

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"fmt"
	"strings"

	"custody/internal/base/fsutil"
)

const (
	// extentSize is the size in bytes at which a partition's buffer moves to the temporary file.
	extentSize = 2 << 10
	// pathTerminator ends each path. No file name contains it.
	pathTerminator = "\x00"
)

// partitionedPaths is an external bucket sort: it groups any number of paths by a partition index.
// Paths are names of documents, so the temporary file is encrypted under a key that exists only in memory.
type partitionedPaths struct {
	partitions []partition
	file       *fsutil.TemporaryFile // Nil until the first buffer is full.
	fileSize   int64
	fileCipher cipher.AEAD // Set with file. It seals each extent under a random nonce.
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
	target.buffer = append(append(target.buffer, path...), pathTerminator...)
	if len(target.buffer) < extentSize {
		return nil
	}
	if err := p.flushBuffer(target); err != nil {
		return fmt.Errorf("write the list of files to a temporary file: %w", err)
	}
	return nil
}

func (p *partitionedPaths) flushBuffer(target *partition) error {
	if p.file == nil {
		if err := p.createFile(); err != nil {
			return err
		}
	}
	sealed := p.fileCipher.Seal(nil, nil, target.buffer, nil)
	if _, err := p.file.Write(sealed); err != nil {
		return err
	}
	target.extents = append(target.extents, extent{offset: p.fileSize, length: len(sealed)})
	p.fileSize += int64(len(sealed))
	target.buffer = target.buffer[:0]
	return nil
}

func (p *partitionedPaths) createFile() error {
	var key [32]byte
	rand.Read(key[:])
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return err
	}
	if p.fileCipher, err = cipher.NewGCMWithRandomNonce(block); err != nil {
		return err
	}
	p.file, err = fsutil.CreateTemporaryFile("", "custody-import-")
	return err
}

func (p *partitionedPaths) readExtent(part extent) ([]byte, error) {
	sealed := make([]byte, part.length)
	if _, err := p.file.ReadAt(sealed, part.offset); err != nil {
		return nil, err
	}
	return p.fileCipher.Open(nil, nil, sealed, nil)
}

// readPaths returns the paths of one partition. After the last addPath it is safe for concurrent use.
func (p *partitionedPaths) readPaths(index int) ([]string, error) {
	source := &p.partitions[index]
	var contents []byte
	for _, part := range source.extents {
		plaintext, err := p.readExtent(part)
		if err != nil {
			return nil, fmt.Errorf("read the list of files from a temporary file: %w", err)
		}
		contents = append(contents, plaintext...)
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
