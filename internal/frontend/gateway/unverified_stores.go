package gateway

import (
	"sync"
	"time"

	"custody/client"
)

// rclone verifies each store by one HeadObject, and deletes the object if its ETag differs from that of the source.
// A placeholder for either of them would make it delete an acknowledged store, so the gateway refuses that delete.

const (
	// cleanupTimeout exceeds the time from that HeadObject's response until the last attempt of the delete.
	cleanupTimeout          = 2 * time.Minute
	maxUnverifiedStoreCount = 1 << 16
)

// unverifiedStoreTable has the latest store of each name by rclone. The zero value is ready for use.
type unverifiedStoreTable struct {
	mutex  sync.Mutex
	stores recentMap[storeTarget, unverifiedStore]
}

type storeTarget struct {
	caller callerID
	name   string
}

type unverifiedStore struct {
	version              client.Version
	hasPlaceholderSource bool
	mismatchedAt         time.Time // Zero until a HeadObject has involved a placeholder.
}

// recordStore takes the result of the call's store.
func (t *unverifiedStoreTable) recordStore(current *call, info *client.Info) {
	if !current.caller.isRclone() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := storeTarget{current.caller, current.getName()}
	// The retry of an applied copy does not look at its source.
	if known, _ := t.stores.findValue(target); known.version != info.Version {
		t.stores.setValue(target, unverifiedStore{version: info.Version, hasPlaceholderSource: current.hasPlaceholderSource}, maxUnverifiedStoreCount/2)
	}
}

// recordVerification takes the result of a HeadObject by caller.
func (t *unverifiedStoreTable) recordVerification(caller callerID, record *client.Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := storeTarget{caller, record.Name}
	switch store, exists := t.stores.findValue(target); {
	case !exists || store.version != record.Version || !store.mismatchedAt.IsZero():
	case store.hasPlaceholderSource || record.Damage != client.CodeOK:
		store.mismatchedAt = time.Now()
		t.stores.setValue(target, store, maxUnverifiedStoreCount/2)
	default:
		t.stores.deleteKey(target)
	}
}

// isCleanup reports whether a placeholder may have caused a delete of name by caller.
func (t *unverifiedStoreTable) isCleanup(caller callerID, name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	store, _ := t.stores.findValue(storeTarget{caller, name})
	return time.Since(store.mismatchedAt) <= cleanupTimeout
}
