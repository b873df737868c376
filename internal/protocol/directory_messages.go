package protocol

// directoryRegistrations uses kinds 100 to 129.
var directoryRegistrations = []registration{}

// PeerState is the state that a peer announces about itself.
type PeerState uint8

// The states of a peer.
const (
	PeerActive  PeerState = iota
	PeerDanger            // Evacuating copies and seats until the report is cleared.
	PeerLeaving           // Evacuating copies and seats permanently.
	PeerLeft              // Retired with an empty disk.
)

var peerStateNames = map[PeerState]string{
	PeerActive: "active", PeerDanger: "danger", PeerLeaving: "leaving", PeerLeft: "left",
}

func (s PeerState) String() string { return getEnumName(peerStateNames, s) }

// PeerRecord is a peer's directory entry. Only that peer changes it, and the higher Revision is newer.
type PeerRecord struct {
	ID              PeerID
	Revision        uint64 // Increases at every start and every change.
	Address         string
	Domain          string // Failure domain.
	State           PeerState
	SoftwareVersion string
}
