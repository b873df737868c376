package holder

import (
	"slices"

	"custody/internal/protocol"
)

// ReportDamage records that copies are missing or corrupt. The holder keeps
// them, stops sending them, and tells their group if they are still current.
func (h *Holder) ReportDamage(id protocol.GroupID, damage protocol.Code, refs []protocol.CopyRef) {
	for _, ref := range refs {
		if held := h.inventory.findCopy(id, ref); held != nil && !held.isObsolete() && held.state != stateDamaged {
			held.setState(stateDamaged)
			held.damage = damage
			h.requestCheck(held.batch, 0)
		}
	}
}

// sendDamageReports has the group mark damaged copies, so that operators can list them.
func (h *Holder) sendDamageReports(g *group, copies []*heldCopy) {
	for _, damage := range []protocol.Code{protocol.CodeMissing, protocol.CodeCorrupt} {
		selected := slices.DeleteFunc(slices.Clone(copies), func(held *heldCopy) bool { return held.damage != damage })
		if len(selected) == 0 {
			continue
		}
		h.requestCopyStatuses(g, &protocol.ReportDamage{Damage: damage, Copies: getRefs(selected)}, selected, func(statuses []protocol.CopyStatus) {
			if statuses == nil {
				return
			}
			reportedCount := 0
			for index, held := range selected {
				if held.isReported = statuses[index] == protocol.CopyStatusCurrent || statuses[index] == protocol.CopyStatusLeaving; held.isReported {
					reportedCount++
				}
			}
			if reportedCount > 0 {
				h.reactor.Logger.Error("current copies are unreadable", "group", g.id, "copy_count", reportedCount, "damage", damage)
			}
			h.applyCopyStatuses(g, selected, statuses)
		})
	}
}

// verifyDamagedCopies returns to rotation the damaged copies that are readable again, as after a transient disk error.
func (h *Holder) verifyDamagedCopies() {
	var refs []protocol.CopyRef
	for _, b := range h.inventory.batches {
		for _, held := range b.copies {
			if held.state == stateDamaged && !held.isAbsent {
				refs = append(refs, held.label.GetRef())
			}
		}
	}
	if len(refs) == 0 || h.isVerifying {
		return
	}
	h.isVerifying = true
	h.store.FindReadable(refs, func(readable []protocol.CopyRef) {
		h.isVerifying = false
		for _, ref := range readable {
			if held := h.inventory.findCopy(ref.Object.GetGroup(h.table.GetArchive().GroupCount), ref); held != nil && held.state == stateDamaged {
				held.setState(stateUnconfirmed)
				held.damage, held.isReported = protocol.CodeOK, false
				h.requestCheck(held.batch, 0)
			}
		}
	})
}

// addAbsentCopy records a copy that the group may list on this peer although the disk has no trace of it.
// It then goes through reconciliation like any damaged copy, which discards it if the listing was stale.
func (h *Holder) addAbsentCopy(id protocol.GroupID, ref protocol.CopyRef) {
	b := h.inventory.findBatch(id, ref.Transfer)
	if b == nil {
		b = h.addBatch(id, ref.Transfer, nil, 0)
	}
	if len(b.copies) < protocol.MaxBatchCount {
		label := protocol.Label{Object: ref.Object, Transfer: ref.Transfer, Version: ref.Version}
		b.copies = append(b.copies, &heldCopy{label: label, batch: b, state: stateDamaged, damage: protocol.CodeMissing, isAbsent: true})
		h.requestCheck(b, 0)
	}
}
