package gateway

import (
	"hash/maphash"
	"sync"
	"time"

	"custody/client"
)

// rclone obtains the size and ETag of an object before it reads it, but resumes a broken download with a bare Range.
// The gateway may not have seen the break: it may have restarted, or the connection may have lost the sent bytes. So it
// serves rclone a range that starts inside a recent version only if this process has described that version to it.

const (
	// recentVersionAge exceeds the time from an overwrite until the resumption of a download, including the skew of clocks.
	recentVersionAge = time.Hour
	// descriptionGenerationSize is the least number of recent descriptions that a descriptionTable retains.
	descriptionGenerationSize = 1 << 20
)

// description is one version of an object, as a response has stated it to a caller.
type description struct {
	caller     callerID
	name, etag string
}

// descriptionTable has the hashes of recent descriptions. The zero value is ready for use.
type descriptionTable struct {
	mutex  sync.Mutex
	hashes recentMap[uint64, struct{}]
}

var descriptionSeed = maphash.MakeSeed()

func (d description) isTracked(modifiedAt time.Time) bool {
	return d.caller.isRclone() && time.Since(modifiedAt) < recentVersionAge
}

func (t *descriptionTable) recordDescription(described description, modifiedAt time.Time) {
	if described.isTracked(modifiedAt) {
		t.addDescription(described)
	}
}

// isUnexpected reports whether the caller may take the bytes of this version for those of an earlier one.
func (t *descriptionTable) isUnexpected(described description, modifiedAt time.Time) bool {
	return described.isTracked(modifiedAt) && !t.hasDescription(described)
}

// recordPlaceholder takes a record that is about to be published. Listings are shared, so it counts for every caller.
func (t *descriptionTable) recordPlaceholder(record *client.Record) {
	if record.Damage != client.CodeOK {
		t.addDescription(description{etag: getPlaceholderETag(&record.Info)})
	}
}

// hasPlaceholder reports whether etag has been published as a placeholder, so that a caller may have cached it.
func (t *descriptionTable) hasPlaceholder(etag string) bool {
	return t.hasDescription(description{etag: etag})
}

func (t *descriptionTable) addDescription(described description) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hashes.setValue(maphash.Comparable(descriptionSeed, described), struct{}{}, descriptionGenerationSize)
}

func (t *descriptionTable) hasDescription(described description) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, exists := t.hashes.findValue(maphash.Comparable(descriptionSeed, described))
	return exists
}
