package ledger

import (
	"slices"

	"custody/internal/protocol"
)

// Two histories can store different contents under one version. The ledger keeps the second under the alias of that version.
// Its label on the disk does not change, so the leader translates the requests of its holder.

// assignAlias returns label, with the alias of its version if known has that version of a forked generation with another digest.
func (l *Ledger) assignAlias(label protocol.Label, known source) protocol.Label {
	if listed := findVersion(known.versions, label.Version); listed != nil && l.isOtherContent(label, listed.Record.Label) {
		label.Version = label.Version.GetAlias()
	}
	return label
}

func (l *Ledger) mayHaveFork() bool {
	return len(l.recovery.forks) > 0 || l.recovery.uncomparedBelow != 0
}

// isOtherContent reports whether label may be from another history than listed, which has the same version.
func (l *Ledger) isOtherContent(label, listed protocol.Label) bool {
	isForked := func(fork protocol.Position) bool {
		return fork.GetGeneration() == protocol.Position(label.Version).GetGeneration()
	}
	return listed.Digest != label.Digest && (label.Version < l.recovery.uncomparedBelow || slices.ContainsFunc(l.recovery.forks, isForked))
}

// isAliased reports whether the copy of holder is kept under an alias, or was until its handoff.
func (l *Ledger) isAliased(holder protocol.PeerID, ref protocol.CopyRef) bool {
	kept := findVersion(l.recovery.kept[ref.Object], ref.Version.GetAlias())
	if kept == nil {
		return false
	}
	if other, otherHolder := l.FindListedCopy(ref.Object, ref.Version); other == ref {
		return otherHolder != holder
	}
	return kept.Record.Label.Transfer == ref.Transfer && kept.Record.GetHolder() == holder
}

// ResolveCopyAliases is ResolveAliases for a list of copies.
func (l *Ledger) ResolveCopyAliases(holder protocol.PeerID, copies []protocol.CopyRef) []protocol.CopyRef {
	if !l.mayHaveFork() {
		return copies
	}
	resolved := slices.Clone(copies)
	for index, ref := range copies {
		if l.isAliased(holder, ref) {
			resolved[index].Version = ref.Version.GetAlias()
		}
	}
	return resolved
}

// ResolveAliases returns request with the versions under which the ledger lists the copies of holder. It does not modify request.
func (l *Ledger) ResolveAliases(holder protocol.PeerID, request protocol.Message) protocol.Message {
	if !l.mayHaveFork() {
		return request
	}
	switch request := request.(type) {
	case *protocol.CheckCopies:
		resolved := *request
		resolved.Copies = l.ResolveCopyAliases(holder, request.Copies)
		return &resolved
	case *protocol.ReportDamage:
		resolved := *request
		resolved.Copies = l.ResolveCopyAliases(holder, request.Copies)
		return &resolved
	case *protocol.PrepareHandoff:
		resolved := *request
		resolved.Copies, resolved.Labels = l.ResolveCopyAliases(holder, request.Copies), slices.Clone(request.Labels)
		for index := range min(len(resolved.Copies), len(resolved.Labels)) {
			if resolved.Copies[index] != request.Copies[index] {
				resolved.Labels[index].Version = resolved.Labels[index].Version.GetAlias()
			}
		}
		return &resolved
	default:
		return request
	}
}
