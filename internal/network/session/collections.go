package session

import (
	"context"
	"time"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
)

// GetCollections returns the keys of the credential's collections, which follow the grants that the session receives.
func (s *Session) GetCollections() *sealing.Collections { return &s.collections }

// MayLackCollection reports whether a witness has reserved more names than the keys of the credential know.
func (s *Session) MayLackCollection() (mayLack bool) {
	s.RunEvent(func() { mayLack = s.router.GetCollectionCount() > s.collections.CountReservedNames() })
	return mayLack
}

// grantRefreshTimeout bounds one comparison of views for which a read or a store waits.
const grantRefreshTimeout = 10 * time.Second

func (s *Session) refreshGrants() error {
	ctx, cancel := context.WithTimeout(s.lifetime, grantRefreshTimeout)
	defer cancel()
	return s.Refresh(ctx)
}

// updateCollections runs as an event after each comparison of views, before any answer that depends on that comparison.
func (s *Session) updateCollections() {
	revision := s.table.Orders.GetCollectionRevision()
	if revision == s.collectionRevision {
		return
	}
	s.collectionRevision = revision
	reservedNames := map[string]protocol.CollectionID{}
	for _, state := range s.table.Orders.GetCollections() {
		reservedNames[string(state.Name)] = state.ID
	}
	var keyrings []*sealing.Keyring
	for _, grant := range s.table.Orders.ListKeyGrants(s.self.ID) {
		// A damaged grant is like a missing one: the first use of its keys is refused.
		if keyring, err := s.grantKey.OpenKeyring(grant); err == nil {
			keyrings = append(keyrings, keyring)
		}
	}
	_ = s.collections.Update(keyrings, reservedNames) // An authentic keyring is valid.
}
