package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// The limits that keep one revocation order below directory.MaxOrderSize.
const (
	maxRevokedIDCount   = 1 << 15
	maxUpheldOrderCount = 1 << 15
)

// RevokeMode selects what RevokeIDs does about a peer's objects.
type RevokeMode uint8

// The modes of RevokeIDs.
const (
	RevokeIfUnused RevokeMode = iota // Refuse a peer that holds objects or is unreachable. Otherwise like RevokeDrained.
	RevokeDrained                    // First wait until the peer reports an empty disk.
	RevokeForced                     // Revoke at once, also an unknown ID. A peer's objects stay stranded.
)

// RevokeOptions holds the parameters of RevokeIDs.
type RevokeOptions struct {
	Mode RevokeMode
	// LoadIssuer supplies the CA key. It runs only for an administrator or an unknown ID, and may be nil.
	LoadIssuer func() (*Issuer, error)
}

// Revocation reports one ID of a completed RevokeIDs.
type Revocation struct {
	ID     protocol.PeerID `json:"id"`
	IsPeer bool            `json:"is_peer"`        // False for a client, and for an invitation that was never used.
	Role   string          `json:"role,omitempty"` // Empty if the ID is neither issued nor known.
	Name   string          `json:"name,omitempty"`
}

func (r Revocation) mayBeUnlistedPeer() bool {
	return !r.IsPeer && (r.Role == "" || r.Role == protocol.RolePeer.String())
}

// RevokeIDs permanently revokes the certificates of peers and clients, which closes their connections.
// It checks all IDs before it revokes the first.
func (a *Admin) RevokeIDs(ctx context.Context, options RevokeOptions, ids ...protocol.PeerID) ([]Revocation, error) {
	if err := a.checkAdministrator(); err != nil {
		return nil, err
	}
	if self := a.session.GetSelf().ID; slices.Contains(ids, self) {
		return nil, protocol.NewError(protocol.CodeInvalid,
			"%s is the ID of this profile, which cannot revoke itself: use a new one from 'custody invite --role admin' or 'custody keys restore'", self)
	}
	ids = sortIDs(ids)
	revocations, err := a.describeRevocations(ids)
	// The directory comes from few peers, which may not have heard of a recent joiner or invitation.
	if err == nil && options.Mode != RevokeForced && slices.ContainsFunc(revocations, Revocation.mayBeUnlistedPeer) {
		if err = a.synchronizeWithSample(ctx); err == nil {
			revocations, err = a.describeRevocations(ids)
		}
	}
	if err != nil {
		return nil, err
	}
	issuer, administrators, err := options.selectAdministrators(revocations)
	var unverified []protocol.PeerID
	if err == nil && options.Mode != RevokeForced {
		unverified, err = a.emptyPeers(ctx, revocations, options.Mode)
	}
	if err != nil {
		return nil, err
	}
	var uncheckedErr error
	if len(administrators) > 0 {
		uncheckedErr = a.revokeAdministrators(ctx, issuer, administrators, options.Mode)
	}
	if uncheckedErr != nil && !errors.Is(uncheckedErr, ErrUnchecked) {
		return nil, uncheckedErr
	}
	// The other IDs are often those of the same lost machine, so they do not wait for the peers that an administrator's revocation needs.
	others := subtractIDs(ids, administrators)
	if err := a.publishInBatches(ctx, protocol.Order{Kind: protocol.OrderRevoke, Peers: others}); err != nil {
		return nil, err
	}
	if options.Mode == RevokeForced {
		if err := a.endSalvages(ctx, ids); err != nil {
			return nil, err
		}
	}
	if uncheckedErr != nil && len(others) > 0 {
		uncheckedErr = fmt.Errorf("%w. Every ID that is not an administrator's is revoked", uncheckedErr)
	}
	return revocations, errors.Join(a.checkRevokedLoads(ctx, unverified), uncheckedErr)
}

// publishInBatches publishes one order for each maxRevokedIDCount of order.Peers.
func (a *Admin) publishInBatches(ctx context.Context, order protocol.Order) error {
	for order.Peers = range slices.Chunk(order.Peers, maxRevokedIDCount) {
		if err := a.publishOrder(ctx, order); err != nil {
			return err
		}
	}
	return nil
}

func (a *Admin) describeRevocations(ids []protocol.PeerID) ([]Revocation, error) {
	statuses, err := a.ListCredentials()
	issued := map[protocol.PeerID]Credential{}
	for _, status := range statuses {
		issued[status.ID] = status.Credential
	}
	return readTable(a, func(table *directory.Table) (revocations []Revocation) {
		for _, id := range ids {
			revocation := Revocation{ID: id, Role: issued[id].Role, Name: issued[id].Name}
			if _, revocation.IsPeer = table.Peers.GetPeer(id); revocation.IsPeer {
				revocation.Role = cmp.Or(revocation.Role, protocol.RolePeer.String())
			}
			revocations = append(revocations, revocation)
		}
		return revocations
	}), err
}

// selectAdministrators returns the IDs that the authority revokes. If its key is available, they include the unknown IDs.
func (o RevokeOptions) selectAdministrators(revocations []Revocation) (issuer *Issuer, ids []protocol.PeerID, err error) {
	var administrator protocol.PeerID
	for _, revocation := range revocations {
		if revocation.Role == protocol.RoleAdministrator.String() {
			administrator, ids = revocation.ID, append(ids, revocation.ID)
		} else if revocation.Role == "" && o.Mode == RevokeForced {
			ids = append(ids, revocation.ID)
		}
	}
	if err = protocol.NewError(protocol.CodeDenied, "it was not given"); len(ids) > 0 && o.LoadIssuer != nil {
		issuer, err = o.LoadIssuer()
	}
	switch {
	case err == nil:
		return issuer, ids, nil
	case administrator != 0:
		return nil, nil, fmt.Errorf("revoking administrator %s needs the CA key: %w", administrator, err)
	}
	return nil, nil, nil
}
