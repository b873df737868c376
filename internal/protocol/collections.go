package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

// collectionRegistrations uses kinds 120 to 124.
var collectionRegistrations = []registration{
	register[SetCollections](120, RoleAdministrator).since(FormatVersioned),
	register[ChangeCollection](121, RoleAdministrator).since(FormatVersioned),
	register[CollectionStates](122, noRoles).since(FormatVersioned),
}

// MaxCollectionCount bounds the collections of an archive, whose names are part of a View.
const MaxCollectionCount = 1000

// KeyGeneration numbers the keys of a collection, from 1. Objects under the archive's sealing key have generation 0.
type KeyGeneration uint16

// Collection is the state of one collection. Each ledger has it, and so has the directory once its creation is complete.
// ID and Name belong together for the archive's lifetime.
type Collection struct {
	ID CollectionID
	// Name is sealed under the archive's key. It is thus the prefix of each name in a bucket that the collection would shadow.
	Name     SealedName
	Revision uint64
	// IsWithdrawn marks a creation that met such a bucket. The name is then not reserved.
	IsWithdrawn bool
	IsHeld      bool
	Epoch       time.Duration // Zero selects the archive's.

	Generation    KeyGeneration // The newest.
	MinGeneration KeyGeneration // The lowest under which a store is accepted.
	// RotatedGeneration is the highest for which a rotation has found no document under a lower one.
	RotatedGeneration KeyGeneration
}

// MergeState returns the later of two states of one collection. Two with one revision exist only after a recovery of the group that orders them.
func (c Collection) MergeState(other Collection) Collection {
	merged := c
	if other.Revision > c.Revision {
		merged = other
	} else if other.Revision == c.Revision {
		merged.IsWithdrawn, merged.IsHeld, merged.Epoch = c.IsWithdrawn && other.IsWithdrawn, c.IsHeld || other.IsHeld, min(c.Epoch, other.Epoch)
	}
	merged.Generation, merged.MinGeneration = max(c.Generation, other.Generation), max(c.MinGeneration, other.MinGeneration)
	merged.RotatedGeneration = max(c.RotatedGeneration, other.RotatedGeneration)
	return merged
}

// HasState reports whether both describe one collection alike.
func (c Collection) HasState(other Collection) bool {
	return string(Encode(&c)) == string(Encode(&other))
}

// CollectionSet has at most one state for each ID and for each name, in ID order. Its methods never modify an earlier value.
type CollectionSet []Collection

// FindByID returns the zero value for an unknown ID.
func (s CollectionSet) FindByID(id CollectionID) Collection {
	if index, isKnown := s.searchID(id); isKnown {
		return s[index]
	}
	return Collection{}
}

// FindByName returns the collection whose name is the first segment of name, or the zero value.
func (s CollectionSet) FindByName(name SealedName) Collection {
	_, rest, _ := name.CutSegment()
	for _, known := range s {
		if string(known.Name) == string(name[:len(name)-len(rest)]) {
			return known
		}
	}
	return Collection{}
}

// ReservesName reports whether a name under the archive's key belongs to a collection.
func (s CollectionSet) ReservesName(name SealedName) bool {
	known := s.FindByName(name)
	return known.ID != NoCollection && !known.IsWithdrawn
}

// FindConflictingState returns the state that has the name or else the ID of state, or the zero value.
func (s CollectionSet) FindConflictingState(state Collection) Collection {
	if known := s.FindByName(state.Name); known.ID != NoCollection {
		return known
	}
	return s.FindByID(state.ID)
}

// MergeStates adds each state unless it is invalid, another collection has its ID or name, or the set is full. It reports whether the set has changed.
func (s *CollectionSet) MergeStates(states ...Collection) (hasChanged bool) {
	for _, state := range states {
		index, isKnown := s.searchID(state.ID)
		switch {
		case isKnown && string((*s)[index].Name) == string(state.Name):
			if merged := (*s)[index].MergeState(state); !merged.HasState((*s)[index]) {
				*s, hasChanged = slices.Replace(slices.Clone(*s), index, index+1, merged), true
			}
		case state.isValid() && len(*s) < MaxCollectionCount && s.FindConflictingState(state).ID == NoCollection:
			*s, hasChanged = slices.Insert(slices.Clone(*s), index, state), true
		}
	}
	return hasChanged
}

func (s CollectionSet) searchID(id CollectionID) (index int, isKnown bool) {
	return slices.BinarySearchFunc(s, id, func(known Collection, id CollectionID) int { return cmp.Compare(known.ID, id) })
}

func (c Collection) isValid() bool {
	_, rest, hasSegment := c.Name.CutSegment()
	return c.ID != NoCollection && c.ID <= MaxCollectionID && hasSegment && len(rest) == 0 && len(c.Name) <= MaxSealedNameSize
}

// SetCollections merges states into a ledger. A leader also proposes it for those of its directory. The reply is CollectionStates.
type SetCollections struct {
	States []Collection
}

// ChangeCollection is SetCollections for a state whose Revision follows the ledger's, and otherwise has no effect. The reply is CollectionStates.
// The administrators send it to one group, which thereby allocates the IDs and orders their changes.
type ChangeCollection struct {
	State Collection
}

// CollectionStates has the result of CollectionSet.FindConflictingState for each requested state, after the command.
type CollectionStates struct {
	States []Collection
}

func (*SetCollections) markCommand()   {}
func (*ChangeCollection) markCommand() {}

// KeyGrant has the keys of a collection up to Generation, sealed so that only one credential opens them.
type KeyGrant struct {
	Credential PeerID
	Collection CollectionID
	Generation KeyGeneration
	Sealed     []byte
}

// The sealed attributes of an object of a collection begin in the clear, with CollectionAttributesVersion,
// the KeyGeneration in 2 bytes, and a keyed hash by which a depositor recognizes what it has stored.
const (
	CollectionAttributesVersion = 2
	DepositTagSize              = 8
	ClearAttributesSize         = 3 + DepositTagSize
)

// GetKeyGeneration returns the generation of sealed attributes, or 0 if they are not those of a collection.
func GetKeyGeneration(attributes []byte) KeyGeneration {
	if _, attributes = CutManifestLink(attributes); len(attributes) < ClearAttributesSize || attributes[0] != CollectionAttributesVersion {
		return 0
	}
	return KeyGeneration(binary.BigEndian.Uint16(attributes[1:]))
}

// GetClearAttributes returns the start of sealed attributes that is not encrypted.
func GetClearAttributes(attributes []byte) []byte {
	_, rest := CutManifestLink(attributes)
	return attributes[:len(attributes)-max(len(rest)-ClearAttributesSize, 0)]
}

// GetDepositTag returns the tag of sealed attributes, or nil if they are not those of a collection.
func GetDepositTag(attributes []byte) []byte {
	if _, attributes = CutManifestLink(attributes); GetKeyGeneration(attributes) == 0 {
		return nil
	}
	return attributes[ClearAttributesSize-DepositTagSize : ClearAttributesSize]
}
