package session

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
	"custody/internal/core/membership"
	"custody/internal/protocol"
)

// The cache files of an archive are named after its fingerprint. All have the format of a peer's directory file.
const (
	contactsSuffix      = ".contacts"
	administratorSuffix = ".peers"
	// releasedSuffix is that of the whole directory that earlier releases stored for every role.
	releasedSuffix = ".directory"
)

// verifiedSuffix is that of the file with the key check of the last profile that VerifyProfile has compared with the names.
// The file ".verified" of earlier releases is ignored, because one name sufficed for it.
const verifiedSuffix = ".sampled"

// cache keeps a client's learned contacts on disk, so that a profile outlives its own. An administrator's has the
// whole directory instead. A failure to read or write it is ignored, because the session can learn it all again.
type cache struct {
	path                       string // Empty if the user has no cache directory.
	contactsPath, releasedPath string
	verifiedPath               string
	table                      *directory.Table
	isAdministrator            bool

	contacts   []protocol.PeerRecord
	hasChanges bool
	isSaving   atomic.Bool
	saver      sync.WaitGroup
}

func openCache(cacheDirectory, fingerprint string, table *directory.Table, isAdministrator bool) *cache {
	c := &cache{table: table, isAdministrator: isAdministrator}
	if cacheDirectory == "" {
		base, err := os.UserCacheDir()
		if err != nil {
			return c
		}
		// Under sudo, HOME can be that of another user, who could not use a directory that root creates there.
		for _, path := range []string{base, filepath.Dir(base)} {
			if _, isFound := fsutil.FindUnprivilegedOwner(path); isFound {
				return c
			}
		}
		cacheDirectory = filepath.Join(base, "custody")
	}
	stem := filepath.Join(cacheDirectory, fingerprint)
	c.path, c.contactsPath, c.releasedPath = stem+contactsSuffix, stem+contactsSuffix, stem+releasedSuffix
	c.verifiedPath = stem + verifiedSuffix
	if isAdministrator {
		c.path = stem + administratorSuffix
	}
	return c
}

// loadContacts returns the stored contacts, and merges an administrator's directory into the table.
// It replaces the file of an earlier release at once, whether or not the archive can be reached.
func (c *cache) loadContacts(self protocol.PeerID) []protocol.PeerRecord {
	learned, whole := directory.NewTable(c.table.GetArchive()), directory.NewTable(c.table.GetArchive())
	mergeFile(learned, c.contactsPath)
	for index := range learned.Peers.GetUnexpiredCount() {
		c.contacts = append(c.contacts, learned.Peers.GetPeerAt(index))
	}
	if c.isAdministrator {
		whole = c.table
		mergeFile(whole, c.path)
	}
	hasReleasedFile := mergeFile(whole, c.releasedPath)
	c.contacts = whole.Peers.AppendContacts(c.contacts, whole.SamplePeers(self)...)
	if hasReleasedFile {
		c.writeFile(c.encodeFile())
		_ = fsutil.WriteFileErasingPrevious(c.releasedPath, nil, 0o600)
		_ = fsutil.RemoveFile(c.releasedPath)
		_ = fsutil.RemoveTemporaryFiles(c.releasedPath)
	}
	if c.isAdministrator {
		c.table.Observe(func(directory.Change) { c.hasChanges = true })
	}
	return c.contacts
}

// mergeFile reports whether the file could be read.
func mergeFile(table *directory.Table, path string) bool {
	encoded, err := os.ReadFile(path)
	if err == nil {
		_ = table.MergeEncoded(encoded)
	}
	return err == nil
}

func (c *cache) encodeFile() []byte {
	if c.isAdministrator {
		return c.table.Encode()
	}
	stored := directory.NewTable(c.table.GetArchive())
	stored.Peers.MergeContacts(c.contacts)
	return stored.Encode()
}

func (c *cache) writeFile(encoded []byte) {
	if c.path != "" && os.MkdirAll(filepath.Dir(c.path), 0o700) == nil {
		_ = fsutil.WriteFile(c.path, encoded, 0o600)
	}
}

// saveContacts starts to write any change, unless a write is running. It runs inside the event loop.
func (c *cache) saveContacts(contacts []protocol.PeerRecord) {
	if !c.isAdministrator && !slices.Equal(contacts, c.contacts) {
		c.contacts, c.hasChanges = contacts, true
	}
	if !c.hasChanges || c.isSaving.Swap(true) {
		return
	}
	if c.isAdministrator {
		membership.ExpireAddresses(c.table, 0, protocol.NewTimestamp(time.Now()))
	}
	c.hasChanges = false
	encoded := c.encodeFile()
	c.saver.Go(func() {
		defer c.isSaving.Store(false)
		c.writeFile(encoded)
	})
}

// flushChanges writes the remaining changes. It runs after the event loop has stopped.
func (c *cache) flushChanges() {
	c.saver.Wait()
	c.saveContacts(c.contacts)
	c.saver.Wait()
}

func (c *cache) hasVerifiedKeyCheck(keyCheck []byte) bool {
	stored, _ := os.ReadFile(c.verifiedPath)
	return slices.Equal(stored, keyCheck)
}

func (c *cache) saveVerifiedKeyCheck(keyCheck []byte) {
	if c.verifiedPath != "" && os.MkdirAll(filepath.Dir(c.verifiedPath), 0o700) == nil {
		_ = fsutil.WriteFile(c.verifiedPath, keyCheck, 0o600)
	}
}
