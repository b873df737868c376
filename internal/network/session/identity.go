package session

import "custody/internal/access/identity"

// GetIdentity returns the credential, which also signs evidence.
func (s *Session) GetIdentity() *identity.Identity { return s.identity }
