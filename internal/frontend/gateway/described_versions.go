package gateway

import (
	"hash/maphash"
	"sync"
	"time"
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
	mutex             sync.Mutex
	current, previous map[uint64]struct{}
}

var descriptionSeed = maphash.MakeSeed()

func (d description) isTracked(modifiedAt time.Time) bool {
	return d.caller.isRclone() && time.Since(modifiedAt) < recentVersionAge
}

func (t *descriptionTable) recordDescription(described description, modifiedAt time.Time) {
	if !described.isTracked(modifiedAt) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) >= descriptionGenerationSize {
		t.previous, t.current = t.current, map[uint64]struct{}{}
	}
	t.current[maphash.Comparable(descriptionSeed, described)] = struct{}{}
}

// isUnexpected reports whether the caller may take the bytes of this version for those of an earlier one.
func (t *descriptionTable) isUnexpected(described description, modifiedAt time.Time) bool {
	if !described.isTracked(modifiedAt) {
		return false
	}
	hash := maphash.Comparable(descriptionSeed, described)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isCurrent := t.current[hash]
	_, isPrevious := t.previous[hash]
	return !isCurrent && !isPrevious
}
