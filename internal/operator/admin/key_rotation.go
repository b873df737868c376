package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// KeyRotation is the result of RotateCollectionKey.
type KeyRotation struct {
	Collection
	client.ResealResult
}

// RotateCollectionKey stores each document of a collection again under a new key generation, which only the valid credentials get.
// It continues an unfinished rotation, unless a credential that may have its generation was revoked since. The result is valid beside an error.
//
// The witnesses accept the previous generation until the grants are published. From then on none accepts it, so a listing finds every outdated document.
func (a *Admin) RotateCollectionKey(ctx context.Context, issuer *Issuer, name string, options client.ResealOptions) (rotation KeyRotation, err error) {
	state, err := a.findCollection(name)
	if err != nil {
		return rotation, err
	}
	defer func() { rotation.Collection = a.describeCollection(state) }()
	if err := a.synchronizeWithSample(ctx); err != nil { // Another administrator may just have invited or revoked a credential.
		return rotation, err
	}
	if state, err = a.mergeCollection(ctx, collectionGroup, state); err != nil {
		return rotation, err
	}
	start, err := a.chooseKeyGeneration(state)
	generation := start.Generation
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
	finishedGenerations, err := a.collectFinishedRecoveries(ctx)
	if err != nil {
		return rotation, err
	}
	if rotation.ResealResult, err = writer.ResealCollection(ctx, name, generation, options); err != nil {
		return rotation, err
	}
	if err := a.checkRotationEnd(ctx, state.ID, start, finishedGenerations); err != nil {
		return rotation, err
	}
	state, err = a.updateCollection(ctx, issuer, state, func(state *protocol.Collection) error {
		state.RotatedGeneration = max(state.RotatedGeneration, generation)
		return nil
	})
	return rotation, err
}

// collectFinishedRecoveries returns the generation of each rebuilt group that will adopt no further document.
func (a *Admin) collectFinishedRecoveries(ctx context.Context) (map[protocol.GroupID]protocol.Generation, error) {
	var mutex sync.Mutex
	finished := map[protocol.GroupID]protocol.Generation{}
	return finished, a.visitEveryGroup(ctx, "reported their recovery", func(ctx context.Context, id protocol.GroupID) error {
		generation := a.getGroupConfig(id).Position.GetGeneration()
		if generation == 0 {
			return nil
		}
		_, status, err := a.GetGroupStatus(ctx, id, protocol.GetGroupStatus{})
		if err == nil && !status.Recovering {
			mutex.Lock()
			defer mutex.Unlock()
			finished[id] = generation
		}
		return err
	})
}

// checkRotationEnd fails if a revoked credential may have the new key, or if a recovery may adopt a document that the listings have lacked.
// finishedGenerations is the result of collectFinishedRecoveries from before those listings.
func (a *Admin) checkRotationEnd(ctx context.Context, id protocol.CollectionID, start generationStart, finishedGenerations map[protocol.GroupID]protocol.Generation) error {
	if err := a.RefreshDirectory(ctx); err != nil {
		return err
	}
	for _, group := range a.GetArchive().ListGroupIDs() {
		if a.getGroupConfig(group).Position.GetGeneration() != finishedGenerations[group] {
			return protocol.NewError(protocol.CodeUnrecovered, "the recovery of group %d was unfinished, so a peer that it awaits may have documents under an earlier key: "+
				"bring back or revoke those peers, and finish 'custody recover-group %[1]d'", group)
		}
	}
	_, isExposed, err := a.inspectRevocations(id, start)
	if err == nil && isExposed {
		err = protocol.NewError(protocol.CodeSuperseded, "a credential that may have the new key was revoked meanwhile")
	}
	return err
}

// generationStart has the credentials that were revoked before a key generation existed. Any other may have
// got its key in a profile, of which the archive knows nothing after an interrupted invitation or during a split.
type generationStart struct {
	Generation protocol.KeyGeneration `json:"generation"`
	Revoked    []protocol.PeerID      `json:"revoked"`
}

func (a *Admin) chooseKeyGeneration(state protocol.Collection) (generationStart, error) {
	start := a.register.readGenerationStart(state)
	revoked, isExposed, err := a.inspectRevocations(state.ID, start)
	switch {
	case err != nil || state.RotatedGeneration < state.Generation && !isExposed:
		return start, err
	case state.Generation == math.MaxUint16:
		return start, protocol.NewError(protocol.CodeInvalid, "the collection has key generation %d, which is the highest: move its documents to a new collection", state.Generation)
	}
	start = generationStart{state.Generation + 1, revoked}
	a.register.saveGenerationStart(state, start)
	return start, nil
}

// inspectRevocations returns the revoked IDs that may be of credentials of a collection, and whether one may have the generation of start.
func (a *Admin) inspectRevocations(id protocol.CollectionID, start generationStart) (revoked []protocol.PeerID, isExposed bool, err error) {
	local, published, err := a.readCredentials()
	lacksAccess, wasRevoked := map[protocol.PeerID]bool{}, map[protocol.PeerID]bool{}
	for _, credential := range mergeCredentials(append(local, published...)) {
		hasAccess := !credential.HasRole(protocol.RolePeer) && credential.getCaller().GetScope().HasCollection(id)
		lacksAccess[credential.ID] = !hasAccess
		isExposed = isExposed || hasAccess && a.isRevoked(credential) && a.getGrantedGeneration(credential.ID, id) >= start.Generation
	}
	for _, credential := range start.Revoked {
		wasRevoked[credential] = true
	}
	a.session.AccessTable(func(table *directory.Table) {
		for _, order := range table.Orders.ListOrders(protocol.OrderRevoke) {
			for _, credential := range order.Peers {
				if _, isPeer := table.Peers.GetPeer(credential); !isPeer && !order.RemovesRecords && !lacksAccess[credential] {
					revoked, isExposed = append(revoked, credential), isExposed || !wasRevoked[credential]
				}
			}
		}
	})
	return revoked, isExposed, err
}

// getGenerationStartPath names the archive too, because the profiles of several may share a directory.
func (r Register) getGenerationStartPath(state protocol.Collection) string {
	return filepath.Join(string(r.layout), fmt.Sprintf("rotation-%x-%d.json", r.operator.Archive.OrderKey[:8], state.ID))
}

// readGenerationStart names no revoked credential unless this machine has begun the newest generation of state.
func (r Register) readGenerationStart(state protocol.Collection) (start generationStart) {
	if r.operator != nil {
		if text, err := os.ReadFile(r.getGenerationStartPath(state)); err == nil && json.Unmarshal(text, &start) == nil && start.Generation == state.Generation {
			return start
		}
	}
	return generationStart{Generation: state.Generation}
}

// saveGenerationStart ignores a failure, after which a repetition only begins a further generation.
func (r Register) saveGenerationStart(state protocol.Collection, start generationStart) {
	if r.operator != nil && len(start.Revoked) > 0 {
		_ = fsutil.ReplaceFile(r.getGenerationStartPath(state), secretFileMode, func(file io.Writer) error { return json.NewEncoder(file).Encode(start) })
	}
}

func (a *Admin) isRevoked(credential Credential) bool {
	return readTable(a, func(table *directory.Table) bool { return table.Orders.IsCallerRevoked(credential.getCaller()) })
}
