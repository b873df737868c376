package admin

import (
	"context"
	"slices"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/sealing"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// maxGrantsSize keeps an order below directory.MaxOrderSize.
const maxGrantsSize = directory.MaxOrderSize / 2

// ScopedCollection is a collection to which an Issuer restricts a new profile.
type ScopedCollection struct {
	name  string
	state protocol.Collection
}

// FindCollections resolves the names of a new credential's scope. a may be nil if there is none.
func (a *Admin) FindCollections(names []string) (found []ScopedCollection, err error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > protocol.MaxScopeSize {
		return nil, protocol.NewError(protocol.CodeInvalid, "the scope has %d collections, expected at most %d", len(names), protocol.MaxScopeSize)
	}
	for _, name := range names {
		state, err := a.findCollection(name)
		if err != nil {
			return nil, err
		}
		found = append(found, ScopedCollection{name, state})
	}
	return found, nil
}

func (i *Issuer) getRootKey() sealing.RootKey {
	return sealing.NewRootKey(i.authority.GetKey(), i.operator.SealingKey)
}

func (i *Issuer) deriveKeyring(collection ScopedCollection, role protocol.Role) *sealing.Keyring {
	keyring := i.getRootKey().DeriveKeyring(collection.state.ID, collection.name, collection.state.Generation)
	if role == protocol.RoleDepositor {
		return keyring.GetDepositorKeyring()
	}
	return keyring
}

// describeIssued is DescribeCredential with what a later grant needs, if the credential can get one.
func (i *Issuer) describeIssued(credentials identity.Credentials, name string) Credential {
	credential := DescribeCredential(credentials.Certificate, name)
	if _, key, err := credentials.ParseKeyPair(); err == nil && (credential.HasRole(protocol.RoleAdministrator) || credential.Scope != "") {
		credential.SealedGrantKey = sealedKey(i.getRootKey().SealGrantKey(credential.getCaller(), sealing.NewGrantKey(key)))
	}
	return credential
}

// PublishKeyGrants gives each valid credential the keys that it lacks: an administrator those of every collection, and another those of its scope.
func (a *Admin) PublishKeyGrants(ctx context.Context, issuer *Issuer) error {
	return a.publishCollections(ctx, issuer)
}

// publishCollections is PublishKeyGrants with new states, which it publishes with the last grants.
func (a *Admin) publishCollections(ctx context.Context, issuer *Issuer, changed ...protocol.Collection) error {
	states := a.getCollectionStates()
	if states.MergeStates(changed...); len(states) == 0 {
		return nil
	}
	grants, err := a.createKeyGrants(issuer, states)
	if err != nil || len(grants)+len(changed) == 0 {
		return err
	}
	order, size := protocol.Order{Kind: protocol.OrderCollections}, 0
	for _, grant := range grants {
		if size += grant.Msgsize(); size > maxGrantsSize {
			if err := a.publishOrder(ctx, order); err != nil {
				return err
			}
			order.KeyGrants, size = nil, grant.Msgsize()
		}
		order.KeyGrants = append(order.KeyGrants, grant)
	}
	order.Collections = changed
	if err := a.publishOrder(ctx, order); err != nil {
		return err
	}
	return a.RefreshDirectory(ctx) // The session then opens its own grants.
}

func (a *Admin) createKeyGrants(issuer *Issuer, states protocol.CollectionSet) (grants []protocol.KeyGrant, err error) {
	if own := issuer.describeIssued(a.profile.Credentials, ""); !a.register.hasGrantKey(own.ID) {
		if err := a.register.RecordCredentials(own); err != nil {
			return nil, err
		}
	}
	local, published, err := a.readCredentials()
	if err != nil {
		return nil, err
	}
	for _, credential := range mergeCredentials(append(local, published...)) {
		owner := credential.getCaller()
		key, err := issuer.getRootKey().OpenGrantKey(owner, []byte(credential.SealedGrantKey))
		if err != nil || credential.Expiry.Before(time.Now()) || a.isRevoked(credential) {
			continue
		}
		for _, state := range states {
			isInProfile := owner.Collections != "" && state.Generation == 1
			if owner.GetScope().HasCollection(state.ID) && !isInProfile && a.getGrantedGeneration(owner.ID, state.ID) < state.Generation {
				grants = append(grants, key.SealKeyring(owner.ID, issuer.deriveKeyring(ScopedCollection{a.getCollectionName(state), state}, owner.Role)))
			}
		}
	}
	return grants, nil
}

func (a *Admin) getGrantedGeneration(credential protocol.PeerID, collection protocol.CollectionID) protocol.KeyGeneration {
	for _, grant := range readTable(a, func(table *directory.Table) []protocol.KeyGrant { return table.Orders.ListKeyGrants(credential) }) {
		if grant.Collection == collection {
			return grant.Generation
		}
	}
	return 0
}

func (r Register) hasGrantKey(id protocol.PeerID) bool {
	credentials, _ := r.ListCredentials() // The caller lists them again.
	return slices.ContainsFunc(credentials, func(credential Credential) bool { return credential.ID == id && credential.SealedGrantKey != "" })
}
