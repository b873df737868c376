package protocol

// WireVersion is the version of the handshake, the frames and all messages. Both sides of a connection must have the same.
const WireVersion = 2

// CredentialStatus tells whether a caller's certificate is in force. A union of restricted standings is a bit set.
type CredentialStatus uint8

// The standings. Authorize denies a restricted caller every request whose registration does not admit its standing.
const (
	CredentialValid   CredentialStatus = 0
	CredentialExpired CredentialStatus = 1
	CredentialRevoked CredentialStatus = 2 // Whether or not it has also expired.
)

var standingNames = map[CredentialStatus]string{CredentialValid: "valid", CredentialExpired: "expired", CredentialRevoked: "revoked"}

func (s CredentialStatus) String() string { return getEnumName(standingNames, s) }

// IsRestricted reports whether the caller's certificate has expired or is revoked.
func (c Caller) IsRestricted() bool { return c.Standing != CredentialValid }

// admitRestricted lets callers with one of the standings send the request too, if their role permits it.
// CredentialRevoked admits only peers.
func (r registration) admitRestricted(standings CredentialStatus) registration {
	r.standings = standings
	return r
}

func (r registration) admitsStanding(caller Caller) bool {
	return caller.Standing&^r.standings == 0 && (caller.Standing != CredentialRevoked || caller.Role == RolePeer)
}

// NewCredentialDenial returns the reply to a request that the standing of a restricted caller does not permit.
func NewCredentialDenial(caller Caller) *Error {
	if caller.Standing == CredentialExpired {
		return NewError(CodeDenied, "the certificate of %s has expired: check the clock, or ask the administrator to renew it", caller.ID)
	}
	return NewError(CodeDenied, "the certificate of %s is revoked: ask the administrator for a new one", caller.ID)
}
