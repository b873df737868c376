package protocol

import "time"

// directoryRegistrations uses kinds 100 to 104.
var directoryRegistrations = []registration{
	register[CompareDirectory](100, RolePeer|RoleAdministrator),
	register[DirectoryDigests](101, noRoles),
	register[PullDirectory](102, RolePeer|RoleAdministrator),
	register[DirectoryPage](103, noRoles),
	register[DirectoryEntries](104, RolePeer|RoleAdministrator),
}

// PeerState is the state that a peer announces about itself.
type PeerState uint8

// The states of a peer.
const (
	PeerActive  PeerState = iota
	PeerDanger            // Evacuating copies and replicas until the report is cleared.
	PeerLeaving           // Evacuating copies and replicas permanently.
	PeerLeft              // Retired with an empty disk.
)

var peerStateNames = map[PeerState]string{
	PeerActive: "active", PeerDanger: "danger", PeerLeaving: "leaving", PeerLeft: "left",
}

func (s PeerState) String() string { return getEnumName(peerStateNames, s) }

// PeerRecord is a peer's directory entry. Only that peer changes it, except for AbsentSince, and the higher Revision is newer.
type PeerRecord struct {
	ID              PeerID
	Revision        uint64 // Increases at every start and every change.
	Address         string
	Domain          string // Failure domain.
	State           PeerState
	SoftwareVersion string // The text of its peerTraits.
	Reachability    Reachability
	Fault           RefusalReason // The fault of its own for which the peer accepts nothing, if any.
	// AbsentSince is the time at which other peers found that this revision does not answer, or zero.
	AbsentSince Timestamp
}

// IsExpired reports whether the record is that of an absent peer whose address has been dropped.
func (r *PeerRecord) IsExpired() bool { return r.AbsentSince != 0 && r.Address == "" }

// OrderKind selects the effect of an Order.
type OrderKind uint8

// The kinds of order. A peer relays an order of a kind that it does not know, and ignores its effect.
const (
	OrderSettings    OrderKind = iota + 1 // Replaces the settings for which Order.ChangesSetting holds.
	OrderAlert                            // Puts Peers, and every present or future peer of Domain, in danger.
	OrderClearAlert                       // Cancels earlier alerts for Peers and for the peers of Domain.
	OrderDrain                            // Makes Peers evacuate permanently.
	OrderRevoke                           // Revokes the certificates of Peers, which may be clients, permanently.
	OrderCredentials                      // Has no effect on peers. It carries SealedCredentials to the other administrators.
	OrderSalvage                          // Lets the revoked peer Peers[0] hand its current copies to Peers[1], or no longer if that is zero.
	OrderSuspend                          // Denies the connections of the administrators in Peers, and voids none of their orders. Only the authority signs it.
	OrderFormat                           // Raises the target version of the archive to Format.
	OrderCollections                      // Adds Collections and KeyGrants.
)

var orderKindNames = map[OrderKind]string{
	OrderSettings: "settings", OrderAlert: "alert", OrderClearAlert: "clear_alert", OrderDrain: "drain", OrderRevoke: "revoke",
	OrderCredentials: "credentials", OrderSalvage: "salvage", OrderSuspend: "suspend", OrderFormat: "format", OrderCollections: "collections",
}

func (k OrderKind) String() string { return getEnumName(orderKindNames, k) }

// Order is an instruction of the administrator. Orders take effect in Serial order, whatever their order of arrival.
type Order struct {
	Serial         uint64
	Kind           OrderKind
	Peers          []PeerID
	Domain         string // Empty means none.
	Epoch          time.Duration
	RotationPaused bool
	KeptSettings   SettingSet // The BaseSettings that an OrderSettings leaves as they are.

	Signer            SignerKind
	Administrator     PeerID // Zero unless Signer is SignerAdministrator.
	PackedPeers       []byte // Further Peers, as big-endian integers of 8 bytes in ascending order.
	UpheldOrders      []byte // In the authority's OrderRevoke: the concatenated hashes of the revoked signers' orders that stand.
	SealedCredentials []byte
	RemovesRecords    bool // In OrderRevoke: every ID is that of an absent peer, and its record is removed.

	// ClearedAlerts, in OrderClearAlert, has the digests of the alerts that it may end. Empty means all with a lower Serial.
	ClearedAlerts []uint64
	// DomainPeers, in OrderAlert, are those of Peers that are named because they were in Domain.
	DomainPeers []PeerID
	// Format is the target version of an OrderFormat. An OrderDrain that has one affects only peers of FormatBase, which ignore this field.
	// It makes them treat Peers as later releases treat those below the target, and it ends for each peer with its upgrade.
	Format FormatVersion

	// AddedSettings has the settings beyond BaseSettings that an OrderSettings changes.
	// A peer of FormatBase relays the signed bytes of the order, so it drops none of these fields.
	AddedSettings SettingSet
	IsParityOff   bool
	ParityEpoch   time.Duration // Zero selects the default.
	RebuildDelay  time.Duration // Zero selects the default.
	// AllowsGroupGrowth, in OrderFormat, gives each group seven voters while the archive has enough dialable peers.
	AllowsGroupGrowth bool

	Collections []Collection
	KeyGrants   []KeyGrant
}

// SignedOrder is an encoded Order with its Ed25519 signature by Order.Signer.
type SignedOrder struct {
	Body        []byte
	Signature   []byte
	Certificate []byte // That of Order.Administrator, in DER.
}

// CompareDirectory starts an anti-entropy exchange. The reply is DirectoryDigests.
type CompareDirectory struct {
	Root uint64 // Digest of the caller's whole directory.
	// Subscribe asks the peer to push its changes to the caller, which must be a peer, for the next minute.
	Subscribe bool
	// DigestModulus, unless zero, lets the reply have the remainder of each digest, which is shorter.
	DigestModulus uint64
	// RouteRoot, unless zero, is the part of Root that covers the routes. If all else is equal, the reply has only the route buckets.
	RouteRoot uint64
}

// DirectoryDigests has the digest of every bucket, or none if the root digests are equal.
type DirectoryDigests struct {
	Buckets []uint64
}

// PullDirectory asks for the entries of some parts of buckets. The reply is DirectoryPage.
type PullDirectory struct {
	Parts    []BucketPart
	Offset   int   // Number of entries to skip in the first part.
	PartBits uint8 // A peer bucket has 2^PartBits parts.
	// RoutePositions, unless empty, has the caller's position of each group of each route bucket in Parts. The reply omits routes that are not newer.
	RoutePositions []Position
}

// DirectoryPage is one page of the reply to PullDirectory.
type DirectoryPage struct {
	Entries           DirectoryEntries
	CompletePartCount int       // Number of requested parts that this page finishes.
	NextOffset        int       // Offset of the next page in the first unfinished part.
	OutdatedGroups    []GroupID // Those whose routes are older than PullDirectory.RoutePositions.
}

// DirectoryEntries is a set of directory entries. As a request it is a push, whose reply is Done.
// An administrator may push only Orders.
type DirectoryEntries struct {
	Peers  []PeerRecord
	Routes []GroupConfig
	Orders []SignedOrder
	// OfferedDigests stands for entries that the sender would push. The reply is DirectoryDigests with those that
	// the receiver needs. Any other reply asks for all.
	OfferedDigests []uint64
}

// DirectorySnapshot is the body of a directory file.
type DirectorySnapshot struct {
	OrderKey     []byte // Identifies the archive.
	Entries      DirectoryEntries
	Claims       []GenerationClaim // Those that this peer granted, in group order. They are not gossiped.
	ExpiredPeers []byte            // 16 bytes for each: the ID, and a word with the revision, the hour of AbsentSince and a bit for PeerLeft.
	// LateAbsences, in ID order, are the reports that reached this peer long after their AbsentSince. They are not gossiped.
	LateAbsences []LateAbsence
	// AbsencesKnownSince bounds the arrival of the late reports that LateAbsences omits.
	AbsencesKnownSince Timestamp
}

// LateAbsence has the time at which a peer received the report of another's absence.
type LateAbsence struct {
	Peer       PeerID
	ReceivedAt Timestamp
}
