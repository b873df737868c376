package admin

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"custody/internal/access/profile"
	"custody/internal/base/concurrency"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// collectionGroup allocates the IDs of the collections, and orders the changes of their states.
const collectionGroup protocol.GroupID = 0

// collectionNamePattern leaves a name no second spelling, under which a document would get the archive's key.
var collectionNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// Collection describes a collection.
type Collection struct {
	Name      string                `json:"name"`
	ID        protocol.CollectionID `json:"id"`
	HasAccess bool                  `json:"has_access"` // The profile has its keys.
	IsHeld    bool                  `json:"hold"`
	Epoch     profile.Duration      `json:"epoch"`
	// KeyGeneration is the newest. IsRotating means that documents may still have an earlier one.
	KeyGeneration protocol.KeyGeneration `json:"key_generation"`
	IsRotating    bool                   `json:"is_rotating"`
}

// ListCollections returns the collections that the profile may know, sorted by name.
func (a *Admin) ListCollections() (collections []Collection) {
	for _, state := range a.getCollectionStates() {
		collections = append(collections, a.describeCollection(state))
	}
	slices.SortFunc(collections, func(left, right Collection) int { return strings.Compare(left.Name, right.Name) })
	return collections
}

func (a *Admin) getCollectionStates() protocol.CollectionSet {
	return readTable(a, func(table *directory.Table) protocol.CollectionSet { return table.Orders.GetCollections() })
}

func (a *Admin) describeCollection(state protocol.Collection) Collection {
	name := a.getCollectionName(state)
	return Collection{
		Name: name, ID: state.ID, HasAccess: a.keys.SelectByName(name).GetGeneration() >= state.Generation, IsHeld: state.IsHeld,
		Epoch:         profile.Duration(max(state.Epoch, time.Duration(a.GetSettings().Epoch))),
		KeyGeneration: state.Generation, IsRotating: state.RotatedGeneration < state.Generation,
	}
}

func (a *Admin) getCollectionName(state protocol.Collection) string {
	if index := slices.IndexFunc(a.profile.Collections, func(own profile.Collection) bool { return own.ID == state.ID }); index >= 0 {
		return a.profile.Collections[index].Name
	}
	name, _ := a.keys.GetArchiveKeys().OpenName(state.Name) // The ID identifies a collection without a name.
	return name
}

func (a *Admin) findCollection(name string) (protocol.Collection, error) {
	if err := a.checkAdministrator(); err != nil {
		return protocol.Collection{}, err
	}
	state := a.getCollectionStates().FindByName(a.keys.GetArchiveKeys().SealName(name))
	if state.ID == protocol.NoCollection || !collectionNamePattern.MatchString(name) {
		return protocol.Collection{}, protocol.NewError(protocol.CodeNotFound, "there is no collection %q: 'custody collection list' shows all", name)
	}
	return state, nil
}

// CreateCollection returns once every group reserves the name, and the administrators have the keys. Repeating it completes an interrupted call, and otherwise changes nothing.
//
// A credential learns of the collection only from the final order. No document has its ID before every group has confirmed that ID for this name.
func (a *Admin) CreateCollection(ctx context.Context, issuer *Issuer, name string) (Collection, error) {
	if !collectionNamePattern.MatchString(name) {
		return Collection{}, protocol.NewError(protocol.CodeInvalid,
			"the name is %q, expected 1 to 63 lower-case ASCII letters, digits, dots, hyphens and underscores, with a letter or digit first", name)
	}
	if existing, err := a.findCollection(name); err == nil {
		err = a.PublishKeyGrants(ctx, issuer)
		return a.describeCollection(existing), err
	} else if protocol.GetCode(err) != protocol.CodeNotFound {
		return Collection{}, err
	}
	if readTable(a, func(table *directory.Table) protocol.FormatVersion { return table.Orders.GetTargetFormat() }) < protocol.FormatVersioned {
		return Collection{}, protocol.NewError(protocol.CodeIneligible, "the witnesses may not know collections yet: run 'custody upgrade finalize'")
	}
	state, err := a.reserveCollection(ctx, name)
	if protocol.GetCode(err) == protocol.CodePreconditionFailed {
		err = errors.Join(err, a.withdrawCollection(ctx, name))
	}
	if err == nil {
		err = a.publishCollections(ctx, issuer, state)
	}
	return a.describeCollection(state), err
}

func (a *Admin) reserveCollection(ctx context.Context, name string) (state protocol.Collection, err error) {
	if err = a.checkBucketAbsence(ctx, name); err != nil {
		return state, err
	}
	if state, err = a.reserveCollectionID(ctx, a.keys.GetArchiveKeys().SealName(name)); err != nil {
		return state, err
	}
	if err = a.confirmCollection(ctx, state); err != nil {
		return state, err
	}
	return state, a.checkBucketAbsence(ctx, name) // A store may have overtaken the reservation.
}

// reserveCollectionID draws the ID at random, so that even a recovery of collectionGroup is unlikely to repeat one that confirmCollection must then refuse.
func (a *Admin) reserveCollectionID(ctx context.Context, name protocol.SealedName) (protocol.Collection, error) {
	for {
		drawn := protocol.Collection{ID: 1 + rand.N(protocol.MaxCollectionID), Name: name, Revision: 1, Generation: 1, MinGeneration: 1, RotatedGeneration: 1}
		if a.getCollectionStates().FindByID(drawn.ID).ID != protocol.NoCollection {
			continue
		}
		switch state, err := a.proposeCollection(ctx, drawn); {
		case err != nil:
			return state, err
		case state.ID == protocol.NoCollection:
			return state, protocol.NewError(protocol.CodeInvalid, "the archive has its limit of %d collections", protocol.MaxCollectionCount)
		case string(state.Name) == string(name):
			return a.changeCollection(ctx, state, func(state *protocol.Collection) error { state.IsWithdrawn = false; return nil })
		}
	}
}

// withdrawCollection releases the name of a bucket that this call or an interrupted one has reserved.
func (a *Admin) withdrawCollection(ctx context.Context, name string) error {
	state, err := a.proposeCollection(ctx, protocol.Collection{Name: a.keys.GetArchiveKeys().SealName(name)}) // Revision 0 changes nothing.
	if err != nil || state.ID == protocol.NoCollection {
		return err
	}
	if state, err = a.changeCollection(ctx, state, func(state *protocol.Collection) error { state.IsWithdrawn = true; return nil }); err != nil {
		return err
	}
	return a.confirmCollection(ctx, state)
}

func (a *Admin) proposeCollection(ctx context.Context, state protocol.Collection) (protocol.Collection, error) {
	reply, err := callGroup[*protocol.CollectionStates](ctx, a, collectionGroup, &protocol.ChangeCollection{State: state})
	if err != nil {
		return state, fmt.Errorf("group %d orders the changes of all collections, and has not confirmed this one, which is safe to repeat: %w", collectionGroup, err)
	}
	return getOnlyState(reply), nil
}

func getOnlyState(reply *protocol.CollectionStates) protocol.Collection {
	if len(reply.States) != 1 {
		return protocol.Collection{}
	}
	return reply.States[0]
}

// changeCollection applies change, which must be idempotent, to the newest state in collectionGroup. No other group knows the result yet.
func (a *Admin) changeCollection(ctx context.Context, known protocol.Collection, change func(*protocol.Collection) error) (protocol.Collection, error) {
	current, err := a.mergeCollection(ctx, collectionGroup, known)
	for err == nil {
		changed := current
		if err := change(&changed); err != nil || changed.HasState(current) {
			return current, err
		}
		changed.Revision++
		if current, err = a.proposeCollection(ctx, changed); err == nil && current.HasState(changed) {
			return current, nil
		}
	}
	return current, err
}

// mergeCollection returns the state that a group has after it has merged state.
func (a *Admin) mergeCollection(ctx context.Context, group protocol.GroupID, state protocol.Collection) (protocol.Collection, error) {
	reply, err := callGroup[*protocol.CollectionStates](ctx, a, group, &protocol.SetCollections{States: []protocol.Collection{state}})
	if err != nil {
		return state, err
	}
	merged := getOnlyState(reply)
	if merged.ID != state.ID || string(merged.Name) != string(state.Name) {
		return state, protocol.NewError(protocol.CodeInvalid, "group %d has given the ID %d or its name to another collection: choose another name", group, state.ID)
	}
	return merged, nil
}

// confirmCollection succeeds once every ledger has state, or a later one.
func (a *Admin) confirmCollection(ctx context.Context, state protocol.Collection) error {
	return a.visitEveryGroup(ctx, "confirmed the change, and the others have applied it", func(ctx context.Context, group protocol.GroupID) error {
		_, err := a.mergeCollection(ctx, group, state)
		return err
	})
}

// checkBucketAbsence returns CodePreconditionFailed if a bucket has the name, whose documents the collection would hide.
func (a *Admin) checkBucketAbsence(ctx context.Context, name string) error {
	query := protocol.ListRecords{Prefix: a.keys.GetArchiveKeys().SealName(name), Shallow: true, Scope: protocol.ArchiveScope}
	exists := protocol.NewError(protocol.CodePreconditionFailed,
		"bucket %q exists, and keeps the archive's key: choose another name, and move its documents with 'custody export' and 'custody import'", name)
	marker := a.keys.GetArchiveKeys().GetObjectID(name)
	switch _, err := callGroup[*protocol.Record](ctx, a, marker.GetGroup(a.GetArchive().GroupCount), &protocol.GetRecord{Object: marker}); protocol.GetCode(err) {
	case protocol.CodeOK:
		return exists
	case protocol.CodeNotFound:
	default:
		return err
	}
	var hasBucket atomic.Bool
	err := a.visitEveryGroup(ctx, "shown that no bucket has the name", func(ctx context.Context, group protocol.GroupID) error {
		for page, err := range a.listRecords(ctx, group, query) {
			switch {
			case err != nil:
				return err
			case len(page.Directories) > 0 || slices.ContainsFunc(page.Records, func(record protocol.Record) bool { return len(record.Name) > 0 }):
				hasBucket.Store(true)
				return nil
			case page.Incomplete || len(page.Records) > 0:
				return protocol.NewError(protocol.CodeUnrecovered, "group %d cannot list all its names: see 'custody status'", group)
			}
		}
		return nil
	})
	if hasBucket.Load() {
		return exists
	}
	return err
}

// visitEveryGroup continues after a failure. Its error completes the sentence "groups have not" with result, and has the code of the first failure.
func (a *Admin) visitEveryGroup(ctx context.Context, result string, visit func(context.Context, protocol.GroupID) error) error {
	groups := a.GetArchive().ListGroupIDs()
	failures := make([]error, len(groups))
	err := concurrency.VisitItems(ctx, groups, groupConcurrency, func(ctx context.Context, index int, group protocol.GroupID) error {
		failures[index] = visit(ctx, group)
		return nil
	})
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		return fmt.Errorf("%d of %d groups have not %s, so repeat the command: %w", len(failures), len(groups), result, failures[0])
	}
	return err
}
