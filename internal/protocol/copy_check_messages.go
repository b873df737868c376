package protocol

// FindRetiredPeers asks which of at most MaxCopyRefCount peers have left or were revoked, according to
// the directory of the answering peer. The reply is RetiredPeers.
type FindRetiredPeers struct {
	Peers []PeerID
}

// RetiredPeers lists the requested peers that never serve again.
type RetiredPeers struct {
	Peers []PeerID
}
