package directory

import "custody/internal/protocol"

// AuthorizeGroupRequest returns a CodeDenied error unless caller may send body to a group.
// A revoked peer may only ask about copies.
func (t *Table) AuthorizeGroupRequest(caller protocol.Caller, body protocol.Message) *protocol.Error {
	if t.IsCallerRevoked(caller) {
		caller.Standing = protocol.StandingRevoked
	}
	return protocol.Authorize(caller, body)
}
