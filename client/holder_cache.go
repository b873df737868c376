package client

import (
	"encoding/binary"
	"sync"
	"time"

	"custody/internal/core/directory"
)

const (
	// holderCacheSize is the number of entries of a holderCache, which occupy 24 bytes each.
	holderCacheSize = 1 << 18
	// epochLifetimeRatio is the ratio of the epoch to the lifetime of an entry that comes from a store or a record.
	epochLifetimeRatio = 8
)

// holderCache is a direct-mapped cache of the last known holder of each object.
// An entry is only a hint: the asked peer confirms every read with the witnesses.
// It expires at the next handoff, because a stale entry costs three round trips and a missing one costs one.
type holderCache struct {
	mutex     sync.Mutex
	entries   []holderEntry
	createdAt time.Time
}

type holderEntry struct {
	tag       uint64
	holder    PeerID
	expiresAt time.Duration // Since createdAt.
}

func newHolderCache() *holderCache {
	return &holderCache{entries: make([]holderEntry, holderCacheSize), createdAt: time.Now()}
}

// getUnknownHoldDurationLifetime returns the lifetime of an entry whose next handoff is not known.
// That handoff is uniform over the epoch, so at most one such entry in epochLifetimeRatio becomes stale.
func (c *Client) getUnknownHoldDurationLifetime() (lifetime time.Duration) {
	c.session.AccessTable(func(table *directory.Table) { lifetime = table.GetSettings().Epoch / epochLifetimeRatio })
	return lifetime
}

func getCacheTag(id ObjectID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

// getHolder returns the cached holder, or zero.
func (c *holderCache) getHolder(id ObjectID) PeerID {
	tag := getCacheTag(id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[tag%holderCacheSize]; entry.tag == tag && time.Since(c.createdAt) < entry.expiresAt {
		return entry.holder
	}
	return 0
}

func (c *holderCache) setHolder(id ObjectID, holder PeerID, lifetime time.Duration) {
	tag := getCacheTag(id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[tag%holderCacheSize] = holderEntry{tag: tag, holder: holder, expiresAt: time.Since(c.createdAt) + lifetime}
}
