package operation

import (
	"encoding/binary"
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// epochLifetimeRatio is the ratio of the epoch to the lifetime of an entry whose next handoff is not known.
// That handoff is uniform over the epoch, so at most one such entry in epochLifetimeRatio becomes stale.
const epochLifetimeRatio = 8

// holderCache is a direct-mapped cache of the last known holder of each object.
// An entry is only a hint: the asked peer confirms every read with the witnesses.
// It expires at the next handoff, because a stale entry costs three round trips and a missing one costs one.
type holderCache struct {
	reactor *reactor.Reactor
	entries []holderEntry
}

type holderEntry struct {
	tag       uint64
	holder    protocol.PeerID
	expiresAt reactor.Instant
}

// SuggestHolder makes the reads of object that start soon ask holder first.
func (c *Client) SuggestHolder(object protocol.ObjectID, holder protocol.PeerID) {
	c.holders.setHolder(object, holder, c.table.GetSettings().Epoch/epochLifetimeRatio)
}

func (c *holderCache) findEntry(object protocol.ObjectID) (entry *holderEntry, tag uint64) {
	tag = binary.BigEndian.Uint64(object[8:])
	return &c.entries[tag%uint64(len(c.entries))], tag
}

// getHolder returns the cached holder, or zero.
func (c *holderCache) getHolder(object protocol.ObjectID) protocol.PeerID {
	if entry, tag := c.findEntry(object); entry.tag == tag && c.reactor.GetNow() < entry.expiresAt {
		return entry.holder
	}
	return 0
}

func (c *holderCache) setHolder(object protocol.ObjectID, holder protocol.PeerID, lifetime time.Duration) {
	entry, tag := c.findEntry(object)
	*entry = holderEntry{tag: tag, holder: holder, expiresAt: c.reactor.GetNow() + lifetime}
}

func (c *holderCache) removeHolder(object protocol.ObjectID) { c.setHolder(object, 0, 0) }
