package directory

import (
	"maps"
	"slices"

	"custody/internal/protocol"
)

// collectionEffects is the fold of the orders about collections, or in a client's table that of the views.
type collectionEffects struct {
	states protocol.CollectionSet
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
	return e.states.MergeStates(states...) || hasChanged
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
