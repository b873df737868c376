package session

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
)

// cache keeps a copy of the directory on disk, so that a profile outlives its contacts.
// A failure to read or write it is ignored, because the session can pull the directory again.
type cache struct {
	path  string // Empty if the user has no cache directory.
	table *directory.Table

	hasChanges bool
	isSaving   atomic.Bool
	saver      sync.WaitGroup
}

// openCache merges the cached directory of an archive into table.
func openCache(cacheDirectory, fingerprint string, table *directory.Table) *cache {
	c := &cache{table: table}
	if cacheDirectory == "" {
		base, err := os.UserCacheDir()
		if err != nil {
			return c
		}
		cacheDirectory = filepath.Join(base, "custody")
	}
	c.path = filepath.Join(cacheDirectory, fingerprint+".directory")
	if encoded, err := os.ReadFile(c.path); err == nil {
		_ = table.MergeEncoded(encoded)
	}
	table.Observe(func(directory.Change) { c.hasChanges = true })
	return c
}

// saveChanges starts to write the table unless a write is running. It runs inside the event loop.
func (c *cache) saveChanges() {
	if !c.hasChanges || c.isSaving.Swap(true) {
		return
	}
	c.hasChanges = false
	encoded := c.table.Encode()
	c.saver.Go(func() {
		defer c.isSaving.Store(false)
		if os.MkdirAll(filepath.Dir(c.path), 0o700) == nil {
			_ = fsutil.WriteFile(c.path, encoded, 0o600)
		}
	})
}

// flushChanges writes the remaining changes. It runs after the event loop has stopped.
func (c *cache) flushChanges() {
	c.saver.Wait()
	c.saveChanges()
	c.saver.Wait()
}
