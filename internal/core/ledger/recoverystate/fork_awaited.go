package recoverystate

import "custody/internal/protocol"

// MayBeInOtherTimeline postpones a wipe until the other fork detectors have seen every ledger. It reports whether an
// obsolete copy may be current for a source replica that the first run of the recovery still awaits.
func (s *State) MayBeInOtherTimeline(ref protocol.CopyRef) bool {
	return s.IsAwaitingWitness() && len(s.progress.askedPeers) == 0 && isInherited(s.ledger, ref.Transfer)
}
