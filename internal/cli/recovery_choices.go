package cli

import (
	"context"
	"fmt"
	"slices"

	"custody/internal/core/recovery"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// recoveryChoice is a way to continue a recovery without some peers.
type recoveryChoice struct {
	Command string            `json:"command"`
	Effect  string            `json:"effect"`
	Peers   []protocol.PeerID `json:"peers"`
	// DocumentCount documents that parity cannot decode are recorded on Peers, which may also hold some that have no record.
	// A revocation affects every group, so its count covers the archive. The other choices affect and count one group.
	DocumentCount int64 `json:"document_count"`
	// UncountedGroupCount other groups have no majority or are recovering, so DocumentCount may lack their documents.
	UncountedGroupCount int `json:"uncounted_group_count"`
	// ExposedCopyCount counts the further copies on those disks: of documents that parity has rebuilt, or would. Only a revocation has it.
	ExposedCopyCount int64 `json:"exposed_copy_count"`
}

// revocationPreviews has what the revocation of each peer that a recovery waits for would give up.
type revocationPreviews map[protocol.PeerID]admin.RevocationPreview

func hasRecoveryChoices(result recovery.Result) bool {
	return result.Err == nil && !result.IsFinished && !result.IsDryRun
}

// previewAwaitedPeers asks each group once, however many results there are.
func previewAwaitedPeers(ctx context.Context, archive *admin.Admin, results []recovery.Result) (revocationPreviews, error) {
	var awaited []protocol.PeerID
	for _, result := range results {
		if hasRecoveryChoices(result) {
			awaited = append(awaited, result.UnreachablePeers...)
		}
	}
	previews, err := archive.PreviewRevocations(ctx, awaited, admin.PreviewCounts)
	if err != nil {
		return nil, fmt.Errorf("the recovery has run, but counting the documents of the peers that it waits for failed, so repeat the command: %w", err)
	}
	previewsByPeer := revocationPreviews{}
	for _, preview := range previews {
		previewsByPeer[preview.ID] = preview
	}
	return previewsByPeer, nil
}

// newRevocationChoice requires that result has unreachable peers.
func newRevocationChoice(result recovery.Result, previews revocationPreviews) recoveryChoice {
	choice := recoveryChoice{Command: "custody revoke ID --force", Effect: "gives up for good, in every group,", Peers: result.UnreachablePeers}
	for _, peer := range choice.Peers {
		choice.DocumentCount += previews[peer].DocumentCount
		choice.ExposedCopyCount += previews[peer].DecodableCount + previews[peer].RebuiltCopyCount
	}
	for _, group := range previews[choice.Peers[0]].IncompleteGroups {
		if group != result.Group {
			choice.UncountedGroupCount++
		}
	}
	return choice
}

func listRecoveryChoices(result recovery.Result, previews revocationPreviews) []recoveryChoice {
	choices, unasked := []recoveryChoice{}, result.UnreachablePeers
	if !hasRecoveryChoices(result) {
		return choices
	}
	if len(unasked) > 0 {
		choices = append(choices, newRevocationChoice(result, previews))
	}
	addChoice := func(command string, peers []protocol.PeerID, effect string) {
		choice := recoveryChoice{Command: command, Effect: effect, Peers: peers}
		for _, peer := range peers {
			choice.DocumentCount += result.RecordCounts[peer]
		}
		if len(peers) > 0 {
			choices = append(choices, choice)
		}
	}
	command := fmt.Sprintf("custody recover-group %d", result.Group)
	if !result.IsOpen {
		addChoice(command+" --accept-stale", unasked, "opens the group, which may serve overwritten or deleted versions while it lacks")
	}
	if len(unasked) == 0 {
		addChoice(command+" --accept-loss", result.LostHolders, "restores listings and conditional creates, and gives up")
	} else if !result.ConfirmsAbsence {
		addChoice(command+" --accept-stale --accept-loss", slices.Concat(unasked, result.LostHolders),
			"also restores listings and conditional creates, and may answer \"not found\" wrongly while the group lacks")
	}
	return choices
}

// printRecoveryDetails prints the kept copies and the choices of a group as text.
func (a *application) printRecoveryDetails(row groupRecovery) (err error) {
	printLine := func(format string, arguments ...any) {
		if err == nil && !a.isJSON {
			err = a.printLine(format, arguments...)
		}
	}
	if len(row.KeptCopies) > 0 {
		printLine("Group %d keeps %d copies that it does not serve and cannot prove obsolete. See --save and --discard.", row.Group, len(row.KeptCopies))
	}
	for _, kept := range row.KeptCopies {
		if kept.IsChunk {
			kept.Name = "(a chunk of a large document, which --save writes whole)"
		}
		if kept.Damage != "" {
			printLine("  %s recorded on peer %s, but no readable copy was found  %s", kept.ID, kept.Holder, kept.Name)
		} else {
			printLine("  %s on peer %s  %s", kept.ID, kept.Holder, kept.Name)
		}
	}
	if len(row.Choices) > 0 {
		printLine("Instead of waiting ('custody revoke --dry-run ID' names a peer's documents):")
	}
	for _, choice := range row.Choices {
		printLine("  '%s' %s the peers %v, with %d recorded documents and any unrecorded ones.", choice.Command, choice.Effect, choice.Peers, choice.DocumentCount)
		if choice.ExposedCopyCount > 0 {
			printLine("    Their disks are NOT SAFE: they also keep the copies of %d documents that parity restores elsewhere.", choice.ExposedCopyCount)
		}
		if choice.UncountedGroupCount > 0 {
			printLine("    That is a lower bound: %d other groups have no majority or are recovering.", choice.UncountedGroupCount)
		}
	}
	return err
}
