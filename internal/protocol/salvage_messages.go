package protocol

// SalvageReport tells the receiver of a salvage what the revoked peer still has. As a request its reply is Done.
type SalvageReport struct {
	Serial    uint64 // That of the OrderSalvage.
	SentCount uint64 // Copies that were handed off since the peer learned of the order, or restarted.
	// PendingCount is the number of copies that may still be sent or wiped.
	PendingCount int
	// KeptCount is the number of copies and labels that are damaged, or that their groups cannot evaluate.
	KeptCount int
	// Unrecorded has at most MaxBatchCount of the kept copies, which a recovering group may still adopt.
	Unrecorded []Label
}

// GetSalvageReport asks the receiver of a salvage for the last SalvageReport of Source, which is zero before the first.
type GetSalvageReport struct {
	Source PeerID
}
