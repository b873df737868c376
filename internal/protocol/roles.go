package protocol

import "fmt"

// Role is the authority that a certificate grants. A union of roles is a bit set.
type Role uint8

// The roles of an archive.
const (
	RolePeer Role = 1 << iota
	RoleReader
	RoleWriter
	RoleAdministrator
	RoleDepositor // Adds documents, but overwrites and deletes none. It reads only buckets, and no collection.
)

const (
	noRoles     Role = 0
	writerRoles      = RoleWriter | RoleAdministrator
	storeRoles       = RoleDepositor | writerRoles
	readerRoles      = RoleReader | storeRoles
	allRoles         = RolePeer | readerRoles
)

var roleNames = map[Role]string{
	RolePeer: "peer", RoleReader: "reader", RoleDepositor: "depositor", RoleWriter: "writer", RoleAdministrator: "administrator",
}

// ParseRole parses the name that Role.String returns.
func ParseRole(text string) (Role, error) {
	for role, name := range roleNames {
		if name == text {
			return role, nil
		}
	}
	return 0, fmt.Errorf("invalid role %q: expected peer, reader, depositor, writer or administrator", text)
}

func (r Role) String() string { return getEnumName(roleNames, r) }

// Caller is the authenticated origin of a message.
type Caller struct {
	ID       PeerID
	Role     Role
	Standing CredentialStatus
	// Collections are those to which the certificate restricts a client, if any. GetScope has the effect.
	Collections Scope
}

func getEnumName[Enum ~uint8](names map[Enum]string, value Enum) string {
	if name, found := names[value]; found {
		return name
	}
	return fmt.Sprintf("unknown_%d", uint8(value))
}
