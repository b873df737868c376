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
	key       uint32 // Bits of the object ID that the index does not use.
	tag       protocol.CopyTag
	holder    protocol.PeerID
	expiresAt reactor.Instant
}

// SuggestHolder makes the reads of object that start soon ask holder first.
func (c *Client) SuggestHolder(object protocol.ObjectID, holder protocol.PeerID) {
	c.suggestLocation(object, protocol.Location{Holder: holder})
}

func (c *Client) suggestLocation(object protocol.ObjectID, location protocol.Location) {
	c.holders.setLocation(object, location, c.table.Orders.GetSettings().Epoch/epochLifetimeRatio)
}

func (c *holderCache) findEntry(object protocol.ObjectID) (entry *holderEntry, key uint32) {
	return &c.entries[int(binary.BigEndian.Uint32(object[12:])%uint32(len(c.entries)))], binary.BigEndian.Uint32(object[8:])
}

// getLocation returns the cached Holder and Tag, or zero.
func (c *holderCache) getLocation(object protocol.ObjectID) protocol.Location {
	if entry, key := c.findEntry(object); entry.key == key && c.reactor.GetNow() < entry.expiresAt {
		return protocol.Location{Holder: entry.holder, Tag: entry.tag}
	}
	return protocol.Location{}
}

func (c *holderCache) setLocation(object protocol.ObjectID, location protocol.Location, lifetime time.Duration) {
	entry, key := c.findEntry(object)
	*entry = holderEntry{key: key, tag: location.Tag, holder: location.Holder, expiresAt: c.reactor.GetNow() + lifetime}
}

func (c *holderCache) removeHolder(object protocol.ObjectID) {
	c.setLocation(object, protocol.Location{}, 0)
}
