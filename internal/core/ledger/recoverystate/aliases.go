package recoverystate

import (
	"slices"

	"custody/internal/protocol"
)

// Two timelines can store different contents under one version, so only its digest identifies an inherited content. The ledger
// lists each further content under an alias: a version that is derived from the digest, and is never served.
// The label on the disk does not change, so the leader translates the requests of its holder.

// MayHaveAlias reports whether version may name more than one content.
func (s *State) MayHaveAlias(version protocol.Version) bool {
	return s != nil && s.versions.mayHaveAlias(version)
}

func (t *versionTable) mayHaveAlias(version protocol.Version) bool {
	return t.metadata.isExtended && isInherited(t.ledger, version)
}

// IsOtherContent reports whether label may be from another timeline than listed, which has the same version.
func (s *State) IsOtherContent(label, listed protocol.Label) bool {
	return listed.Digest != label.Digest && s.MayHaveAlias(label.Version)
}

// assignAlias returns label with the version under which known lists its content, or would list it.
func (t *versionTable) assignAlias(label protocol.Label, known source) protocol.Label {
	listed := findVersion(known.versions, label.Version)
	if listed != nil && listed.Record.Label.Digest != label.Digest && t.mayHaveAlias(label.Version) || listed == nil && findVersion(known.versions, label.GetAlias()) != nil {
		label.Version = label.GetAlias()
	}
	return label
}

func (t *versionTable) resolveLabel(label protocol.Label) protocol.Label {
	if !t.mayHaveAlias(label.Version) {
		return label
	}
	return t.assignAlias(label, t.getSource(label.Object))
}

// ResolveCopyAliases returns copies with the versions under which the ledger lists their contents. It does not modify copies.
// A digest is missing only for an absent copy, or if the holder has not learned of the recovery, and that holder discards the answer.
func (s *State) ResolveCopyAliases(copies []protocol.CopyRef, digests protocol.CopyDigests) []protocol.CopyRef {
	if !s.HasExtendedMetadata() {
		return copies
	}
	resolved := slices.Clone(copies)
	for index, ref := range copies {
		if digest, isKnown := digests.FindDigest(index); isKnown {
			resolved[index].Version = s.versions.resolveLabel(protocol.Label{Object: ref.Object, Version: ref.Version, Digest: digest}).Version
		}
	}
	return resolved
}

// ResolveRescueAliases is ResolveCopyAliases for a valid command.
func (s *State) ResolveRescueAliases(command *protocol.PrepareHandoff) *protocol.PrepareHandoff {
	if s == nil || len(command.Labels) == 0 {
		return command
	}
	resolved := *command
	resolved.Copies, resolved.Labels = slices.Clone(command.Copies), slices.Clone(command.Labels)
	for index, label := range command.Labels {
		resolved.Labels[index] = s.versions.resolveLabel(label)
		resolved.Copies[index] = resolved.Labels[index].GetRef()
	}
	return &resolved
}
