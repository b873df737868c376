package session

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"custody/internal/directory"
	"custody/internal/fsutil"
)

// cache keeps a copy of the directory on disk, so that a profile outlives its contacts.
// A failure to read or write it is only logged.
type cache struct {
	path   string // Empty if the user has no cache directory.
	table  *directory.Table
	logger *slog.Logger

	hasChanges bool
	isSaving   atomic.Bool
	saver      sync.WaitGroup
}

// openCache merges the cached directory of an archive into table.
func openCache(cacheDirectory, fingerprint string, table *directory.Table, logger *slog.Logger) *cache {
	c := &cache{table: table, logger: logger}
	if cacheDirectory == "" {
		base, err := os.UserCacheDir()
		if err != nil {
			logger.Debug("the directory is not cached", "error", err)
			return c
		}
		cacheDirectory = filepath.Join(base, "custody")
	}
	c.path = filepath.Join(cacheDirectory, fingerprint+".directory")
	encoded, err := os.ReadFile(c.path)
	if err == nil {
		err = table.MergeEncoded(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the cached directory is ignored", "path", c.path, "error", err)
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
		err := os.MkdirAll(filepath.Dir(c.path), 0o700)
		if err == nil {
			err = fsutil.WriteFile(c.path, encoded, 0o600)
		}
		if err != nil {
			c.logger.Debug("the directory is not cached", "path", c.path, "error", err)
		}
	})
}

// flushChanges writes the remaining changes. It runs after the event loop has stopped.
func (c *cache) flushChanges() {
	c.saver.Wait()
	c.saveChanges()
	c.saver.Wait()
}
