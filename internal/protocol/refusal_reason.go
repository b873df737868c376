package protocol

// RefusalReason tells why a peer accepts no transfer at all.
type RefusalReason string

// The reasons.
const (
	RefusalNone        RefusalReason = ""
	RefusalDamagedDisk RefusalReason = "damaged_disk" // It lasts until the volunteer clears it.
	RefusalEvacuating  RefusalReason = "evacuating"
	RefusalNoSpace     RefusalReason = "no_space"
)
