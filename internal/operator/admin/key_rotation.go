package admin

import (
	"context"
	"math"

	"custody/client"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// KeyRotation is the result of RotateCollectionKey.
type KeyRotation struct {
	Collection
	client.ResealResult
}

// RotateCollectionKey stores each document of a collection again under a new key generation, which only the valid credentials get.
// It continues an unfinished rotation, unless a credential that has its generation was revoked since. The result is valid beside an error.
//
// The witnesses accept the previous generation until the grants are published. From then on none accepts it, so a listing finds every outdated document.
func (a *Admin) RotateCollectionKey(ctx context.Context, issuer *Issuer, name string, options client.ResealOptions) (rotation KeyRotation, err error) {
	state, err := a.findCollection(name)
	if err != nil {
		return rotation, err
	}
	defer func() { rotation.Collection = a.describeCollection(state) }()
	if state, err = a.mergeCollection(ctx, collectionGroup, state); err != nil {
		return rotation, err
	}
	generation, err := a.chooseKeyGeneration(state)
	if err != nil {
		return rotation, err
	}
	for _, raise := range []func(*protocol.Collection){
		func(state *protocol.Collection) { state.Generation = max(state.Generation, generation) },
		func(state *protocol.Collection) { state.MinGeneration = max(state.MinGeneration, generation) },
	} {
		if state, err = a.updateCollection(ctx, issuer, state, func(state *protocol.Collection) error {
			if state.IsHeld {
				return protocol.NewError(protocol.CodePreconditionFailed, "collection %q is under a hold, and a rotation overwrites its documents: set hold=off first", name)
			}
			raise(state)
			return nil
		}); err != nil {
			return rotation, err
		}
	}
	if err := a.PublishKeyGrants(ctx, issuer); err != nil { // This administrator may be newer than the generation.
		return rotation, err
	}
	writer, err := client.NewFromSession(a.session, a.profile.SealingKey, client.Options{})
	if err != nil {
		return rotation, err
	}
	defer writer.Close()
	if rotation.ResealResult, err = writer.ResealCollection(ctx, name, generation, options); err != nil {
		return rotation, err
	}
	state, err = a.updateCollection(ctx, issuer, state, func(state *protocol.Collection) error {
		state.RotatedGeneration = max(state.RotatedGeneration, generation)
		return nil
	})
	return rotation, err
}

func (a *Admin) chooseKeyGeneration(state protocol.Collection) (protocol.KeyGeneration, error) {
	local, published, err := a.readCredentials()
	if err != nil {
		return 0, err
	}
	isSpent := state.RotatedGeneration >= state.Generation
	for _, credential := range mergeCredentials(append(local, published...)) {
		isSpent = isSpent || a.isRevoked(credential) && credential.getCaller().GetScope().HasCollection(state.ID) && a.getGrantedGeneration(credential.ID, state.ID) >= state.Generation
	}
	switch {
	case !isSpent:
		return state.Generation, nil
	case state.Generation == math.MaxUint16:
		return 0, protocol.NewError(protocol.CodeInvalid, "the collection has key generation %d, which is the highest: move its documents to a new collection", state.Generation)
	default:
		return state.Generation + 1, nil
	}
}

func (a *Admin) isRevoked(credential Credential) bool {
	return readTable(a, func(table *directory.Table) bool { return table.Orders.IsCallerRevoked(credential.getCaller()) })
}
