package protocol

import "time"

// gatherRegistrations uses kinds 240 to 249.
var gatherRegistrations = []registration{
	register[GatherRecords](240, readerRoles).since(FormatVersioned),
	register[GatheredRecords](241, noRoles).since(FormatVersioned),
	register[GatherPeerStatuses](242, RoleAdministrator).since(FormatVersioned),
	register[GatheredPeerStatuses](243, noRoles).since(FormatVersioned),
	register[DelegatedRequest](244, RolePeer).since(FormatVersioned),
}

const (
	// MaxGatherTargetCount is the largest number of groups or peers in one request to a gatherer.
	MaxGatherTargetCount = 512
	// MinGatherTargetCount is the number of targets from which a gatherer saves a client more than its additional hop costs.
	MinGatherTargetCount = 32
	// DelegationLifetime bounds the difference between Delegation.SignedAt and the clock of a peer that accepts it.
	// A larger offset between the clocks only makes the client ask each target itself.
	DelegationLifetime = 10 * time.Minute
)

// Delegation lets one peer, the gatherer, send one query in the name of the client that has signed it.
// Each target authorizes the query against Certificate, so a gatherer learns only what that client asks for.
type Delegation struct {
	Gatherer PeerID
	SignedAt Timestamp
	// IsForPeerStatus permits GetPeerStatus. Otherwise the delegation permits Query from any Start, and VerifyCopies.
	IsForPeerStatus bool
	Query           ListRecords
	Certificate     []byte // DER.
	Signature       []byte // Of the result of GetSignedBytes.
}

// GetSignedBytes has a prefix that keeps a signature made for another purpose from passing as a delegation.
func (d Delegation) GetSignedBytes() []byte {
	d.Certificate, d.Signature = nil, nil
	return append([]byte("custody delegation v1\x00"), Encode(&d)...)
}

// DelegatedRequest is a gatherer's request to one target. The reply is that of the request which GetRequest returns.
type DelegatedRequest struct {
	Delegation Delegation
	Group      GroupID
	Start      ObjectID
	Timeout    time.Duration // As in GroupRequest.
	Copies     []CopyRef
}

// GetRequest returns the request that the target answers as if the client had sent it.
func (r *DelegatedRequest) GetRequest() Message {
	switch {
	case r.Delegation.IsForPeerStatus:
		return &GetPeerStatus{}
	case len(r.Copies) > 0:
		return &VerifyCopies{Copies: r.Copies}
	}
	query := r.Delegation.Query
	query.Start = r.Start
	return &GroupRequest{Group: r.Group, Body: Operation{Message: &query}, Timeout: r.Timeout}
}

// GatherRecords asks a peer to list Groups for the caller. The reply is GatheredRecords.
type GatherRecords struct {
	Delegation   Delegation
	Groups       []GroupID
	ChecksCopies bool // Each holder must confirm its copies, as in VerifyCopies.
}

// GatheredRecords has the whole listings of those groups in which nothing was unusual. The caller asks the others itself.
type GatheredRecords struct {
	// Routes has, for each of GatherRecords.Groups, the position of the route with which it has answered, or zero if Page omits the group.
	Routes []Position
	// Page has only Records, Directories and DocumentCounts. Each record has a name and no damage.
	Page     RecordPage
	Contacts []PeerRecord // Of the holders.
}

// GatherPeerStatuses asks a peer to send GetPeerStatus to Peers for the caller. The reply is GatheredPeerStatuses.
type GatherPeerStatuses struct {
	Delegation Delegation
	Peers      []PeerID
}

// GatheredPeerStatuses omits the peers that have not answered promptly, which proves nothing about them.
type GatheredPeerStatuses struct {
	Statuses []PeerStatus
}

// GetDocumentCount returns the element of DocumentCounts for the directory at index, or 1 if there is none.
func (p *RecordPage) GetDocumentCount(index int) int {
	if index < len(p.DocumentCounts) {
		return p.DocumentCounts[index]
	}
	return 1
}
