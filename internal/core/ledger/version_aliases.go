package ledger

import (
	"slices"

	"custody/internal/protocol"
)

// Two histories can store different contents under one version, so only its digest identifies an inherited content.
// The ledger lists each further one under its alias. The label on the disk does not change, so the leader translates the requests of its holder.

// assignAlias returns label with the version under which known lists its content, or would list it.
func (l *Ledger) assignAlias(label protocol.Label, known source) protocol.Label {
	listed := findVersion(known.versions, label.Version)
	if listed != nil && l.isOtherContent(label, listed.Record.Label) || listed == nil && findVersion(known.versions, label.GetAlias()) != nil {
		label.Version = label.GetAlias()
	}
	return label
}

func (l *Ledger) resolveLabel(label protocol.Label) protocol.Label {
	if !l.mayHaveAlias(label.Version) {
		return label
	}
	return l.assignAlias(label, l.getSource(label.Object, l.findObject(label.Object)))
}

func (l *Ledger) mayHaveAlias(version protocol.Version) bool {
	return l.recovery.isExtended && l.isInherited(protocol.Position(version))
}

// isOtherContent reports whether label may be from another history than listed, which has the same version.
func (l *Ledger) isOtherContent(label, listed protocol.Label) bool {
	return listed.Digest != label.Digest && l.mayHaveAlias(label.Version)
}

// NeedsDigest reports whether the recovery has seen signs of two histories, so that ref may not be the listed content of its version.
func (l *Ledger) NeedsDigest(ref protocol.CopyRef) bool {
	isForked := func(fork protocol.Position) bool {
		return fork.GetGeneration() == protocol.Position(ref.Version).GetGeneration()
	}
	return (ref.Version < l.recovery.uncomparedBelow || slices.ContainsFunc(l.recovery.forks, isForked)) &&
		findVersion(l.getSource(ref.Object, l.findObject(ref.Object)).versions, ref.Version) != nil
}

// IsUnasked reports whether a running recovery has not been offered the labels of peer.
func (l *Ledger) IsUnasked(peer protocol.PeerID) bool {
	_, isAsked := slices.BinarySearch(l.recovery.askedPeers, peer)
	return l.recovery.isActive && !isAsked
}

// ResolveCopyAliases returns copies with the versions under which the ledger lists their contents. It does not modify copies.
func (l *Ledger) ResolveCopyAliases(holder protocol.PeerID, copies []protocol.CopyRef, digests protocol.CopyDigests) []protocol.CopyRef {
	if !l.recovery.isExtended {
		return copies
	}
	resolved := slices.Clone(copies)
	for index, ref := range copies {
		if digest, isKnown := digests.FindDigest(index); isKnown {
			resolved[index].Version = l.resolveLabel(protocol.Label{Object: ref.Object, Version: ref.Version, Digest: digest}).Version
		} else {
			resolved[index].Version = l.inferVersion(holder, ref)
		}
	}
	return resolved
}

// inferVersion resolves a copy without a digest. One that equals a listed copy on another peer
// has some other listed content if holder was asked. It gets an obsolete alias only if all are obsolete for it.
func (l *Ledger) inferVersion(holder protocol.PeerID, ref protocol.CopyRef) protocol.Version {
	listed, listedHolder := l.FindListedCopy(ref.Object, ref.Version)
	isOtherCopy, inferred := listed == ref && listedHolder != holder && !l.IsUnasked(holder), ref
	for _, kept := range l.recovery.kept[ref.Object] {
		switch label := kept.Record.Label; {
		case !label.Version.IsAlias():
		case label.Transfer == ref.Transfer && kept.Record.GetHolder() == holder:
			return label.Version
		case isOtherCopy && (inferred == ref || !l.isKept(inferred, nil)):
			inferred.Version = label.Version
		}
	}
	return inferred.Version
}

// ResolveRescueAliases is ResolveCopyAliases for a valid command.
func (l *Ledger) ResolveRescueAliases(command *protocol.PrepareHandoff) *protocol.PrepareHandoff {
	if len(command.Labels) == 0 {
		return command
	}
	resolved := *command
	resolved.Copies, resolved.Labels = slices.Clone(command.Copies), slices.Clone(command.Labels)
	for index, label := range command.Labels {
		resolved.Labels[index] = l.resolveLabel(label)
		resolved.Copies[index] = resolved.Labels[index].GetRef()
	}
	return &resolved
}
