package protocol

// RefusalReason tells why a peer accepts no transfer at all.
type RefusalReason string

// The reasons.
const (
	RefusalNone            RefusalReason = ""
	RefusalDamagedDisk     RefusalReason = "damaged_disk" // It lasts until the volunteer clears it.
	RefusalEvacuating      RefusalReason = "evacuating"
	RefusalNoSpace         RefusalReason = "no_space"
	RefusalHungDisk        RefusalReason = "hung_disk"
	RefusalUnwritableDisk  RefusalReason = "unwritable_disk"
	RefusalCannotDial      RefusalReason = "cannot_dial"
	RefusalFailingHandoffs RefusalReason = "failing_handoffs"
)

var faultDescriptions = map[RefusalReason]string{
	RefusalDamagedDisk:     "the disk has damaged documents: test or replace it, then run 'custody doctor --clear-damage'",
	RefusalHungDisk:        "writes to the disk do not finish: check the disk and its cable, or restart the machine",
	RefusalUnwritableDisk:  "the disk refuses writes: repair the file system, and mount it writable",
	RefusalCannotDial:      "outgoing connections fail although other peers connect to this one: allow them in the firewall and on the router",
	RefusalFailingHandoffs: "uploads to several peers fail although they answer: check the disk, the firewall and any VPN",
}

// DescribeFault returns the symptom and the volunteer's next step, or the empty string if the reason is no fault.
func (r RefusalReason) DescribeFault() string { return faultDescriptions[r] }

// IsDiskFault includes the faults that a peer announces in preference to RefusalDamagedDisk.
func (r RefusalReason) IsDiskFault() bool {
	return r == RefusalDamagedDisk || r == RefusalUnwritableDisk || r == RefusalHungDisk
}
