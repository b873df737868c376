package sealing

import (
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"slices"
	"testing"
)

func TestParallelHashesEqualSerialOnes(t *testing.T) {
	for _, size := range []int{0, maxSerialSize, maxSerialSize + 1, maxSerialSize + 2*hashBlockSize, 5*hashBlockSize + 7} {
		contents := make([]byte, size)
		rand.Read(contents)
		for _, writeSize := range []int{1000, ChunkSize, 3 * hashBlockSize} {
			hasher := parallelHasher{hashes: []hash.Hash{md5.New(), sha256.New()}}
			for chunk := range slices.Chunk(slices.Clone(contents), writeSize) {
				hasher.addBytes(chunk)
				clear(chunk)
			}
			hasher.flushBytes()
			if [md5.Size]byte(hasher.hashes[0].Sum(nil)) != md5.Sum(contents) || [sha256.Size]byte(hasher.hashes[1].Sum(nil)) != sha256.Sum256(contents) {
				t.Errorf("a hash of %d bytes in writes of %d is wrong", size, writeSize)
			}
		}
	}
}
