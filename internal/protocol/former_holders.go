package protocol

import (
	"cmp"
	"math"
)

// FormerCopyBound is the position of a group's last rebuild whose former holder may return with its copies, or 0.
type FormerCopyBound Position

// FindFormerCopyBound ignores the retired holders, which never serve again.
func FindFormerCopyBound(formerHolders []FormerHolder, isRetired func(PeerID) bool) (bound FormerCopyBound) {
	for _, former := range formerHolders {
		if former.RebuiltCount > 0 && !isRetired(former.Holder) {
			bound = max(bound, FormerCopyBound(cmp.Or(former.LastRebuild, math.MaxUint64))) // A leader of an earlier release omits the position.
		}
	}
	return bound
}

// MayHaveFormerCopy reports whether version precedes the bound. The ledger only counts the former copies, so any such version may be among them.
func (b FormerCopyBound) MayHaveFormerCopy(version Version) bool { return FormerCopyBound(version) < b }
