package protocol

// membershipRegistrations uses kinds 170 to 179.
var membershipRegistrations = []registration{
	register[ProbePeer](170, RolePeer),
	register[ProbeResult](171, noRoles),
	register[CompareParts](172, RolePeer|RoleAdministrator),
}

// ProbePeer asks a peer to ping another that the caller could not reach. The reply is ProbeResult.
type ProbePeer struct {
	Peer PeerID
}

// ProbeResult is the reply to ProbePeer.
type ProbeResult struct {
	IsAlive  bool
	Revision uint64    // Of the record whose address the answering peer used.
	Time     Timestamp // The answering peer's clock.
}

// CompareParts asks for the DirectoryDigests of the 2^PartBits parts of each of some peer buckets.
type CompareParts struct {
	Buckets       []uint16
	PartBits      uint8
	DigestModulus uint64 // As in CompareDirectory.
}

// BucketPart names one of the equal ranges of IDs in a peer bucket, or a whole bucket of another kind.
type BucketPart struct {
	Bucket uint16
	Part   uint8
}
