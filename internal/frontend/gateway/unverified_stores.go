package gateway

import (
	"maps"
	"sync"
	"time"

	"custody/client"
)

const (
	// verificationTimeout covers a HeadObject that waits for a group and then for the holder.
	verificationTimeout     = 2 * time.Minute
	maxUnverifiedStoreCount = 1 << 16
)

// unverifiedStoreTable has the versions that rclone has stored and not yet verified. It verifies each by one HeadObject,
// and deletes it if that differs from what it sent, so this request gets no placeholder. The zero value is ready for use.
type unverifiedStoreTable struct {
	mutex    sync.Mutex
	storedAt map[unverifiedStore]time.Time
}

type unverifiedStore struct {
	caller  callerID
	object  client.ObjectID
	version client.Version
}

func (t *unverifiedStoreTable) recordStore(caller callerID, info *client.Info) {
	if !caller.isRclone() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.storedAt == nil {
		t.storedAt = map[unverifiedStore]time.Time{}
	} else if len(t.storedAt) >= maxUnverifiedStoreCount {
		// With no_head, rclone verifies nothing. Half of the table is then dropped, so that this loop is rare.
		maps.DeleteFunc(t.storedAt, func(_ unverifiedStore, storedAt time.Time) bool {
			return time.Since(storedAt) > verificationTimeout || len(t.storedAt) > maxUnverifiedStoreCount/2
		})
	}
	t.storedAt[unverifiedStore{caller, info.ObjectID, info.Version}] = time.Now()
}

// takeStore reports whether a HeadObject that returns info verifies a store of caller.
func (t *unverifiedStoreTable) takeStore(caller callerID, info *client.Info) bool {
	key := unverifiedStore{caller, info.ObjectID, info.Version}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer delete(t.storedAt, key)
	return time.Since(t.storedAt[key]) <= verificationTimeout
}
