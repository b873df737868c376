package protocol

import "time"

// viewRegistrations uses kinds 105 to 119.
var viewRegistrations = []registration{
	register[GetView](105, allRoles).admitRestricted(CredentialRevoked),
	register[View](106, noRoles),
	register[Revocation](107, noRoles),
	register[SalvageReport](108, RolePeer).admitRestricted(CredentialRevoked),
	register[GetSalvageReport](109, RoleAdministrator),
}

const (
	// MaxViewGroupCount is the largest number of groups in one GetView.
	MaxViewGroupCount = 256
	// MaxViewPeerCount is the largest number of peers in one GetView.
	MaxViewPeerCount = 256
)

// GetView asks a peer what it knows about the archive. The reply is View, or Revocation for a revoked peer.
type GetView struct {
	Groups []GroupID // Those whose routes the caller needs.
	Peers  []PeerID  // Those of which the caller needs to know whether they are retired.
	// ConfirmsLease delays the reply to a client until a check that began after the request has decided View.IsConnected.
	ConfirmsLease bool
	// OmitsContacts asks for a View without Contacts.
	OmitsContacts bool
	// KnownRoutes are the positions that a client knows for the groups that it uses, or those of a revoked peer's replicas.
	KnownRoutes []GroupPosition
}

// GroupPosition is the position of a route.
type GroupPosition struct {
	Group    GroupID
	Position Position
}

// View is the part of a peer's directory that any member of the archive may learn.
type View struct {
	// IsConnected means that most of the peers that the answering one checks with have answered within its lease, and none knew it as revoked.
	IsConnected    bool
	Epoch          time.Duration
	RotationPaused bool
	Generations    []GroupGeneration // Of every group that was recovered.
	Routes         []GroupConfig
	Witnesses      []PeerRecord // The contacts of the members of Routes.
	Retired        []PeerID     // Those of GetView.Peers that have left or are revoked.
	// Contacts are peers to ask in the future. They depend on the caller's ID, so asking again reveals no others.
	Contacts []PeerRecord
	// NewerRoutes has the position of each route that is newer than its element of GetView.KnownRoutes.
	NewerRoutes []GroupPosition

	// The next four fields are those of directory.Settings.
	IsParityOff     bool
	HasParityFormat bool
	ParityEpoch     time.Duration
	RebuildDelay    time.Duration

	// Collections and KeyGrants are the caller's part of the directory's. Only a client without the directory gets them, and only without Routes.
	Collections []Collection
	KeyGrants   []KeyGrant

	IsGatherer bool // The peer accepts GatherRecords.
	// AuthorityRevocationCount counts the credentials that the authority has revoked. A revocation can become void only when it grows.
	AuthorityRevocationCount int
}

// GroupGeneration is the newest known generation of a group.
type GroupGeneration struct {
	Group      GroupID
	Generation Generation
}

// Revocation is all that a revoked peer may learn about the archive.
type Revocation struct {
	Orders []SignedOrder // Its revocation, and the newest order to salvage its copies, if there is one.
	// Contacts has the receiver that such an order names, and is otherwise empty.
	Contacts []PeerRecord
	IsProxy  bool // The answering peer passes the caller's GroupRequests on, because it is not revoked itself.
	// FormerGroups are those of GetView.KnownRoutes that have removed the caller, which may therefore delete their custody logs.
	FormerGroups []GroupID
}

// ListNamedPeers returns the holders and receivers that a reply of a group directs a client to.
func ListNamedPeers(reply Message) (peers []PeerID) {
	switch reply := reply.(type) {
	case *Location:
		return appendShardHolders([]PeerID{reply.Holder}, reply.StripeHints)
	case *Prepared:
		return []PeerID{reply.Receiver}
	case *Record:
		return []PeerID{reply.GetHolder()}
	case *ObjectStripes:
		return appendShardHolders([]PeerID{reply.Record.GetHolder()}, reply.Stripes)
	case *ReplicaReport:
		for index := range reply.Objects {
			peers = append(peers, reply.Objects[index].Location.Holder)
		}
	case *RecordPage:
		for index := range reply.Records {
			peers = append(peers, reply.Records[index].GetHolder())
		}
	}
	return peers
}

func appendShardHolders(peers []PeerID, stripes []StripeLayout) []PeerID {
	for _, stripe := range stripes {
		for _, shard := range stripe.Shards {
			peers = append(peers, shard.Holder)
		}
	}
	return peers
}
