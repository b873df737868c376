package protocol

import "cmp"

// identityRegistrations uses kinds 142 to 149.
var identityRegistrations = []registration{
	register[GetOwnRecord](142, RolePeer),
	register[OwnRecord](143, noRoles),
	register[AnnounceRecord](144, RolePeer).admitRestricted(CredentialExpired),
	register[Instance](145, RolePeer),
}

// GetOwnRecord asks for the directory record of the caller's ID. The reply is OwnRecord.
type GetOwnRecord struct{}

// OwnRecord has what is needed to connect to the process that last announced the caller's ID.
type OwnRecord struct {
	Record PeerRecord // Zero if the ID has never been announced.
	Relays []PeerRecord
}

// AnnounceRecord lets an expired peer, which may not gossip, tell where it can be renewed. The reply is Done.
type AnnounceRecord struct {
	Record PeerRecord
}

// Instance describes a process to another one with the same ID, which replies with its own Instance.
type Instance struct {
	Nonce      uint64 // Random. It shows that a call has reached its own sender.
	IsYielding bool   // The process is already stopping in favour of another.
	ItemCount  int    // Its copies and witness replicas.
	StartedAt  Timestamp
	Address    string
}

// YieldsTo reports whether i must stop: it is the process that has less to lose, or else the one that started later.
func (i *Instance) YieldsTo(other *Instance) bool {
	return i.Nonce != other.Nonce && !other.IsYielding &&
		cmp.Or(cmp.Compare(i.ItemCount, other.ItemCount), cmp.Compare(other.StartedAt, i.StartedAt), cmp.Compare(i.Nonce, other.Nonce)) < 0
}
