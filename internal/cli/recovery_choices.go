package cli

import (
	"fmt"
	"slices"

	"custody/internal/core/recovery"
	"custody/internal/protocol"
)

// recoveryChoice is a way to continue a recovery without some peers.
type recoveryChoice struct {
	Command string            `json:"command"`
	Effect  string            `json:"effect"`
	Peers   []protocol.PeerID `json:"peers"`
	// DocumentCount documents are recorded on Peers, which may also hold some that have no record.
	DocumentCount int64 `json:"document_count"`
}

func listRecoveryChoices(result recovery.Result) []recoveryChoice {
	choices, unasked := []recoveryChoice{}, result.UnreachablePeers
	if result.Err != nil || result.IsFinished || result.IsDryRun {
		return choices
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
	addChoice("custody revoke ID --force", unasked, "gives up for good")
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
	}
	return err
}
