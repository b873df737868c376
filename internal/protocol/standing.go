package protocol

// WireVersion is the version of the handshake, the frames and all messages. Both sides of a connection must have the same.
const WireVersion = 2

// Standing tells whether a caller's certificate is in force. A union of restricted standings is a bit set.
type Standing uint8

// The standings. Authorize denies a restricted caller every request whose registration does not admit its standing.
const (
	StandingValid   Standing = 0
	StandingExpired Standing = 1
	StandingRevoked Standing = 2 // Whether or not it has also expired.
)

var standingNames = map[Standing]string{StandingValid: "valid", StandingExpired: "expired", StandingRevoked: "revoked"}

func (s Standing) String() string { return getEnumName(standingNames, s) }

// IsRestricted reports whether the caller's certificate has expired or is revoked.
func (c Caller) IsRestricted() bool { return c.Standing != StandingValid }

// admitRestricted lets callers with one of the standings send the request too, if their role permits it.
// StandingRevoked admits only peers.
func (r registration) admitRestricted(standings Standing) registration {
	r.standings = standings
	return r
}

func (r registration) admitsStanding(caller Caller) bool {
	return caller.Standing&^r.standings == 0 && (caller.Standing != StandingRevoked || caller.Role == RolePeer)
}

// NewStandingDenial returns the reply to a request that the standing of a restricted caller does not permit.
func NewStandingDenial(caller Caller) *Error {
	if caller.Standing == StandingExpired {
		return NewError(CodeDenied, "the certificate of %s has expired: check the clock, or ask the administrator to renew it", caller.ID)
	}
	return NewError(CodeDenied, "the certificate of %s is revoked: ask the administrator for a new one", caller.ID)
}
