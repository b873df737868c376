package filetree

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// temporaryNamePattern matches the files in which an export keeps a document until it is complete.
var temporaryNamePattern = regexp.MustCompile(`^\.custody-[0-9a-f]{24}\.partial$`)

// drawTemporaryPath returns a path beside path that no other export and no document has.
func drawTemporaryPath(path string) string {
	var suffix [12]byte
	rand.Read(suffix[:])
	return filepath.Join(filepath.Dir(path), fmt.Sprintf(".custody-%x.partial", suffix))
}

// removeLeftovers deletes the temporary files that killed exports have left in a directory. They hold plaintext.
func (j *exporter) removeLeftovers(directory string) {
	opened, err := j.root.Open(directory)
	if err != nil {
		return
	}
	defer opened.Close()
	for err == nil {
		var entries []os.DirEntry
		entries, err = opened.ReadDir(directoryPageSize)
		for _, entry := range entries {
			if !entry.Type().IsRegular() || !temporaryNamePattern.MatchString(entry.Name()) {
				continue
			}
			path := filepath.Join(directory, entry.Name())
			if _, isDocument := j.temporaryLookalikes.Load(path); !isDocument {
				_ = j.root.Remove(path)
			}
		}
	}
}
