package directory

import (
	"maps"
	"slices"
	"time"

	"custody/internal/protocol"
)

// collectionEffects is the fold of the orders about collections, or in a client's table that of the views.
type collectionEffects struct {
	states protocol.CollectionSet
	epochs *collectionEpochs
	grants map[protocol.PeerID]map[protocol.CollectionID]protocol.KeyGrant // The one with the highest generation.
}

func (e *collectionEffects) mergeEntries(states []protocol.Collection, grants []protocol.KeyGrant) (hasChanged bool) {
	for _, grant := range grants {
		if e.grants[grant.Credential][grant.Collection].Generation >= grant.Generation {
			continue
		}
		if e.grants == nil {
			e.grants = map[protocol.PeerID]map[protocol.CollectionID]protocol.KeyGrant{}
		}
		if e.grants[grant.Credential] == nil {
			e.grants[grant.Credential] = map[protocol.CollectionID]protocol.KeyGrant{}
		}
		e.grants[grant.Credential][grant.Collection], hasChanged = grant, true
	}
	if !e.states.MergeStates(states...) {
		return hasChanged
	}
	epochs := collectionEpochs{byID: map[protocol.CollectionID]time.Duration{}}
	for _, state := range e.states {
		if state.Epoch > 0 {
			epochs.byID[state.ID], epochs.longest = state.Epoch, max(epochs.longest, state.Epoch)
		}
	}
	if len(epochs.byID) == 0 {
		e.epochs = nil
	} else if e.epochs == nil || !maps.Equal(e.epochs.byID, epochs.byID) {
		e.epochs = &epochs
	}
	return true
}

// collectionEpochs is immutable, and is replaced only if an epoch changes. Two Settings therefore compare equal if their epochs do. It may be nil.
type collectionEpochs struct {
	byID    map[protocol.CollectionID]time.Duration
	longest time.Duration
}

func (e *collectionEpochs) getEpoch(id protocol.CollectionID) time.Duration {
	if e == nil || id == protocol.NoCollection {
		return 0
	}
	return e.byID[id]
}

func (e *collectionEpochs) getLongest() time.Duration {
	if e == nil {
		return 0
	}
	return e.longest
}

// HasSameEpochs reports whether every object has one epoch under both settings.
func (s Settings) HasSameEpochs(other Settings) bool {
	return s.Epoch == other.Epoch && s.GetParityEpoch() == other.GetParityEpoch() && s.collections == other.collections
}

// MergeCollections stores the entries of an order, or those of a View in the partial table of a client.
func (o *Orders) MergeCollections(states []protocol.Collection, grants []protocol.KeyGrant) {
	if o.effects.collections.mergeEntries(states, grants) {
		o.collectionRevision++
	}
}

// GetCollections returns the collections whose creation is complete.
func (o *Orders) GetCollections() protocol.CollectionSet { return o.effects.collections.states }

// GetCollectionRevision returns a local number that increases with each change of the collections or the grants.
func (o *Orders) GetCollectionRevision() int { return o.collectionRevision }

// ListKeyGrants returns the newest grant of each collection for a credential.
func (o *Orders) ListKeyGrants(credential protocol.PeerID) (grants []protocol.KeyGrant) {
	granted := o.effects.collections.grants[credential]
	for _, collection := range slices.Sorted(maps.Keys(granted)) {
		grants = append(grants, granted[collection])
	}
	return grants
}

// addCollectionsToView tells a credential of collections about those, and any other client which names are reserved.
func (o *Orders) addCollectionsToView(caller protocol.Caller, view *protocol.View) {
	view.KeyGrants = o.ListKeyGrants(caller.ID)
	for _, state := range o.GetCollections() {
		if caller.Collections.HasCollection(state.ID) {
			view.Collections = append(view.Collections, state)
		}
	}
}
