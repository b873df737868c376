package filetree

import (
	"crypto/sha256"
	"errors"
	"sync"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// pathClaims keeps two documents out of one file on a file system that ignores letter case. It is safe for concurrent use.
type pathClaims struct {
	mutex   sync.Mutex
	digests map[[16]byte]bool // Of the folded paths.
}

func newPathClaims() *pathClaims { return &pathClaims{digests: map[[16]byte]bool{}} }

// claimPath fails if an earlier path differs only in letter case or Unicode normalization.
func (c *pathClaims) claimPath(path string) error {
	full := sha256.Sum256([]byte(cases.Fold().String(norm.NFD.String(path))))
	digest := [16]byte(full[:])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.digests[digest] {
		return errors.New("the file system ignores letter case, so another document has the same path: read this one with 'custody get'")
	}
	c.digests[digest] = true
	return nil
}
