package sealing

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"custody/internal/protocol"
)

// Keychain selects the Keys of a name or an object. It is safe for concurrent use.
//
// A selection never fails. Where the credential has no keys, it yields Keys that seal and open nothing, and whose CheckAccess says why.
type Keychain struct {
	archive     *Keys
	collections *Collections
}

// Collections has what one credential knows of the collections. It is safe for concurrent use, and the zero value is empty.
type Collections struct {
	// Refresh, if not nil, asks the archive for grants, and returns after any resulting Update.
	Refresh func() error

	waitMutex sync.Mutex // Lets one caller at a time wait for a grant.
	failedAt  time.Time  // The end of the last such wait that got none.

	mutex   sync.Mutex // Serializes the writers of current.
	current atomic.Pointer[collectionIndex]
}

// collectionIndex is immutable.
type collectionIndex struct {
	byName map[string]*Keys
	byID   map[protocol.CollectionID]*Keys
	// reserved has the name of each collection as the archive's key seals it, whether or not the credential has its keys.
	reserved map[string]protocol.CollectionID
}

// NewKeychain returns the keys of a credential. sealingKey is empty if the credential is restricted to collections.
func NewKeychain(sealingKey []byte, collections *Collections) (*Keychain, error) {
	if len(sealingKey) == 0 {
		return &Keychain{newDeniedKeys("the profile gives access only to its collections, which 'custody collection list' shows"), collections}, nil
	}
	archive, err := NewKeys(sealingKey)
	return &Keychain{archive, collections}, err
}

// newDeniedKeys derives names from a random key, so that they match no object.
func newDeniedKeys(reason string) *Keys {
	keys := newNamingKeys(generateKey(), collectionFormatVersion)
	keys.denial = protocol.NewError(protocol.CodeDenied, "%s", reason)
	return keys
}

var withheldKeys = newDeniedKeys("the profile has no keys for this collection: the administrator must run " +
	"'custody invite --collection NAME' for a reader, writer or depositor, or 'custody renew PROFILE' for an administrator")

// GetBucket returns the first segment of a name.
func GetBucket(name string) string {
	bucket, _, _ := strings.Cut(name, Separator)
	return bucket
}

// SelectByName returns the keys of the bucket or collection that the first segment of name denotes.
func (c *Keychain) SelectByName(name string) *Keys {
	index, bucket := c.collections.getIndex(), GetBucket(name)
	if keys := index.byName[bucket]; keys != nil {
		return keys
	}
	if len(index.reserved) > 0 && index.reserved[string(c.archive.SealName(bucket))] != protocol.NoCollection {
		return withheldKeys
	}
	return c.archive
}

// SelectByID returns the keys that have sealed an object.
func (c *Keychain) SelectByID(id protocol.ObjectID) *Keys {
	collection := id.GetCollection()
	if collection == protocol.NoCollection {
		return c.archive
	}
	if keys := c.collections.getIndex().byID[collection]; keys != nil {
		return keys
	}
	return withheldKeys
}

// GetArchiveKeys returns the keys of the buckets that are no collections.
func (c *Keychain) GetArchiveKeys() *Keys { return c.archive }

// DeriveCopyKey returns the key of a local copy of one document with one fingerprint. It outlasts every generation,
// and needs the archive's keys beside the document's if this keychain has them, as only an administrator's does.
func (c *Keychain) DeriveCopyKey(id protocol.ObjectID, fingerprint Fingerprint) []byte {
	secret := slices.Concat(c.archive.contentHashes.key, c.SelectByID(id).contentHashes.key)
	return deriveKey(secret, collectionFormatVersion, fmt.Sprintf("local copy %s %x", id, fingerprint[:]), KeySize)
}

// ListCollectionNames returns the sorted names of the collections whose keys the credential has, and of the others that it knows.
func (c *Keychain) ListCollectionNames() (accessible, withheld []string) {
	index := c.collections.getIndex()
	for sealed, collection := range index.reserved {
		if name, err := c.archive.OpenName(protocol.SealedName(sealed)); err == nil && index.byID[collection] == nil {
			withheld = append(withheld, name)
		}
	}
	slices.Sort(withheld)
	return slices.Sorted(maps.Keys(index.byName)), withheld
}

func (c *Collections) getIndex() collectionIndex {
	if index := c.current.Load(); index != nil {
		return *index
	}
	return collectionIndex{}
}

// CountReservedNames returns the number of collections that the credential knows, with or without their keys.
func (c *Collections) CountReservedNames() int { return len(c.getIndex().reserved) }

// Update adds keyrings, each unless a later generation of its collection is known, and replaces the reserved names.
// A reserved name is that of a collection as the archive's key seals it.
func (c *Collections) Update(keyrings []*Keyring, reservedNames map[string]protocol.CollectionID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, updated := c.getIndex(), &collectionIndex{map[string]*Keys{}, map[protocol.CollectionID]*Keys{}, reservedNames}
	maps.Copy(updated.byName, previous.byName)
	maps.Copy(updated.byID, previous.byID)
	for _, keyring := range keyrings {
		keys, err := NewCollectionKeys(keyring)
		if err != nil {
			return err
		}
		keys.source = c
		if known := updated.byID[keyring.ID]; known == nil || known.GetGeneration() < keys.GetGeneration() {
			updated.byName[keyring.Name], updated.byID[keyring.ID] = keys, keys
		}
	}
	c.current.Store(updated)
	return nil
}

const (
	// grantTimeout covers the gossip of a grant, which the administrator has published before any object had its generation.
	grantTimeout      = 10 * time.Second
	grantPollInterval = 500 * time.Millisecond
)

// getLatest returns k with the generations that the credential has received since its selection.
func (k *Keys) getLatest() *Keys {
	if k.source == nil {
		return k
	}
	return k.source.getIndex().byID[k.collection]
}

// AwaitGeneration waits for the grant of a generation that a rotation has introduced, and reports whether the credential has it.
func (k *Keys) AwaitGeneration(generation KeyGeneration) bool {
	return k.awaitGeneration(generation).GetGeneration() >= generation
}

// awaitGeneration returns getLatest. After a wait that got no grant it does not wait again at once, because a listing would wait for each record.
func (k *Keys) awaitGeneration(generation KeyGeneration) *Keys {
	c, isLacking := k.source, func() bool { return k.getLatest().GetGeneration() < generation }
	if c == nil || c.Refresh == nil || !isLacking() {
		return k.getLatest()
	}
	c.waitMutex.Lock()
	defer c.waitMutex.Unlock()
	for startedAt := time.Now(); isLacking() && time.Since(c.failedAt) > grantTimeout; {
		switch err := c.Refresh(); {
		case !isLacking():
		case err != nil || time.Since(startedAt) > grantTimeout:
			c.failedAt = time.Now()
		default:
			time.Sleep(grantPollInterval)
		}
	}
	return k.getLatest()
}
