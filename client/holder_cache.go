package client

import (
	"encoding/binary"
	"sync"
)

// holderCacheSize is the number of entries of a holderCache, which occupy 16 bytes each.
const holderCacheSize = 1 << 18

// holderCache is a direct-mapped cache of the last known holder of each object.
// An entry is only a hint: the asked peer confirms every read with the witnesses.
type holderCache struct {
	mutex   sync.Mutex
	entries []holderEntry
}

type holderEntry struct {
	tag    uint64
	holder PeerID
}

func newHolderCache() *holderCache {
	return &holderCache{entries: make([]holderEntry, holderCacheSize)}
}

func getCacheTag(id ObjectID) uint64 { return binary.BigEndian.Uint64(id[8:]) }

// getHolder returns the cached holder, or zero.
func (c *holderCache) getHolder(id ObjectID) PeerID {
	tag := getCacheTag(id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[tag%holderCacheSize]; entry.tag == tag {
		return entry.holder
	}
	return 0
}

func (c *holderCache) setHolder(id ObjectID, holder PeerID) {
	tag := getCacheTag(id)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[tag%holderCacheSize] = holderEntry{tag: tag, holder: holder}
}
