package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"custody/internal/core/recovery"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

const (
	defaultRecoveryTimeout           = 30 * time.Minute
	errorGroupIsAlive      errorCode = "group_is_alive"
	errorWritesMayBeLost   errorCode = "writes_may_be_lost"
)

func newRecoverGroupCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover-group ID|--all [--dry-run] [--accept-lost-writes] [--accept-stale] [--accept-loss] [--accept-decoded]",
		Short: "Rebuild groups whose majority is gone for good",
		Long: `Rebuild a group from its freshest surviving replica and the copies on all disks. Use it only if a majority of
the group's witnesses will never return, and revoke those first. During a network split, wait instead.

The lost witnesses may have acknowledged writes that no survivor knows, and a recovery can undo those. So the command
changes nothing, and exits with 4, unless it gets --accept-lost-writes. First make sure that the revoked witnesses are
switched off: while they are cut off together with a client, they still answer it.

Rotation and evacuation resume at once. The group refuses all reads and writes, and the exit code is 4, until every
peer has been asked or is revoked. The group asks a returning peer, and opens, by itself. Until then the command
prints the other choices. Repeating it resumes the recovery, and restores the names of documents that had no record.

If any peer was revoked unasked, the command waits 32 s before it opens the group, until no client trusts that peer.
The group then confirms no absence and no listing until a run has --accept-loss.

Parity may be able to decode a document of which no copy was found. The lost writes may have deleted or overwritten
that document, so the command counts such documents, and the group serves them only after a run with --accept-decoded.

A copy that is not served, and not known to be refused, deleted or overwritten, is kept. The command lists those.`,
		Args: cobra.MaximumNArgs(1),
	}
	var options recovery.Options
	selectsAll := command.Flags().Bool("all", false, "rebuild every lost group, and list those that cannot be rebuilt with the reason")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "report what survives, and change nothing")
	command.Flags().BoolVar(&options.AcceptsLostWrites, "accept-lost-writes", false,
		"start a recovery, although it may undo the deletes, overwrites and refusals that only the lost witnesses knew")
	command.Flags().BoolVar(&options.AcceptsStale, "accept-stale", false,
		"open the group without waiting for unreachable peers, although it may then serve overwritten or deleted versions")
	command.Flags().BoolVar(&options.AcceptsLoss, "accept-loss", false,
		"let a rebuilt group answer \"not found\" again, also for the documents that were lost with revoked peers")
	command.Flags().BoolVar(&options.AcceptsDecoded, "accept-decoded", false,
		"serve and rebuild from parity the documents of which no copy was found, although a deleted or overwritten one may return")
	var keptOptions keptCopyOptions
	keptOptions.addFlags(command)
	var groups []protocol.GroupID
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		if *selectsAll == (len(arguments) == 1) {
			return newUsageError("expected either a group ID or --all")
		}
		for _, argument := range arguments {
			group, err := parseGroupID(argument)
			if err != nil {
				return err
			}
			groups = append(groups, group)
		}
		return nil
	}
	return app.setAdminAction(command, defaultRecoveryTimeout, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		if slices.ContainsFunc([]string{"save", "discard", "discard-all", "discard-chunks"}, command.Flags().Changed) {
			return keptOptions.runAction(ctx, app, archive, groups[0])
		}
		if *selectsAll {
			groups = archive.GetArchive().ListGroupIDs()
		}
		return runRecoverGroups(ctx, app, archive, groups, options, *selectsAll)
	})
}

func runRecoverGroups(ctx context.Context, app *application, archive *admin.Admin, groups []protocol.GroupID, options recovery.Options, selectsAll bool) error {
	results, err := archive.RecoverGroups(ctx, groups, options)
	if err != nil {
		return err
	}
	switch previews, err := previewAwaitedPeers(ctx, archive, results); {
	case err != nil:
		return err
	case selectsAll:
		return app.printRecoverySummary(archive, results, previews)
	case results[0].Err != nil:
		return describeObstacle(results[0])
	default:
		row, err := newGroupRecovery(archive, results[0], previews)
		return errors.Join(err, app.printObject(row), app.printRecoveryDetails(row), describeObstacle(results[0]))
	}
}

// describeObstacle returns the reason why a group's recovery is unfinished, with the next step, or nil.
func describeObstacle(result recovery.Result) error {
	switch {
	case errors.Is(result.Err, recovery.ErrGroupIsAlive):
		return newExitError(exitFailure, errorGroupIsAlive, "%w", result.Err)
	case errors.Is(result.Err, recovery.ErrWritesMayBeLost):
		return newExitError(exitRefused, errorWritesMayBeLost,
			"%w. Nothing was changed. A deleted or overwritten document may return, a refused store may be served, and a retried write may apply twice. "+
				"Revoked witnesses that still run can answer a client that is cut off with them, so make sure that they are switched off. "+
				"Then repeat the command with --accept-lost-writes", result.Err)
	case result.Err == nil && result.IsOpen && result.DecodableCount > 0 && !result.IsDryRun:
		return newExitError(exitRefused, errorIncomplete,
			"group %d has found no copy of %s that parity can decode. A delete or an overwrite that only the lost witnesses knew leaves the same trace, "+
				"so such a document may return: repeat the command with --accept-decoded to serve and rebuild them",
			result.Group, english.Plural(int(result.DecodableCount), "document", ""))
	case result.Err != nil || result.IsFinished || result.IsDryRun:
		return result.Err
	case len(result.UnreachableWitnesses) > 0:
		return newExitError(exitRefused, errorIncomplete,
			"group %d rotates again, but refuses all reads and writes until it has the ledgers of the witnesses %v: "+
				"it opens once each has returned or is revoked with 'custody revoke ID --force'", result.Group, result.UnreachableWitnesses)
	case len(result.DamagedPeers) > 0 && len(result.UnreachablePeers) > 0:
		return newExitError(exitRefused, errorIncomplete,
			"the recovery of group %d waits for %d peers. The peers %v have damaged labels, which may hide its newest copies: "+
				"repeat the command after their volunteers have repaired the disks, or have given those copies up with 'custody doctor --clear-damage'",
			result.Group, len(result.UnreachablePeers), result.DamagedPeers)
	case len(result.UnreachablePeers) == 0 && len(result.LostHolders) > 0:
		return newExitError(exitRefused, errorIncomplete,
			"group %d serves the copies that were found, but confirms no absence and no listing, because %d revoked peers may have held documents that it has no record of: "+
				"first run 'custody salvage' for each that may still turn up, then repeat the command with --accept-loss to give up those documents",
			result.Group, len(result.LostHolders))
	}
	state := "refuses all reads and writes"
	if result.IsOpen {
		state = "serves the copies that were found"
	}
	return newExitError(exitRefused, errorIncomplete,
		"group %d %s, and its recovery is unfinished, with %d peers unreachable and %d objects nameless: "+
			"it asks each peer that returns, unless that is revoked with 'custody revoke ID --force'; repeat the command for the names",
		result.Group, state, len(result.UnreachablePeers), result.NamelessCount)
}

// recoveryState summarizes the result of a run for one group.
type recoveryState string

const (
	recoveryBlocked  recoveryState = "blocked"
	recoveryPlanned  recoveryState = "planned"
	recoveryClosed   recoveryState = "closed"
	recoveryOpen     recoveryState = "open"
	recoveryFinished recoveryState = "finished"
)

func getRecoveryState(result recovery.Result) recoveryState {
	switch {
	case result.Err != nil:
		return recoveryBlocked
	case result.IsDryRun:
		return recoveryPlanned
	case result.IsFinished:
		return recoveryFinished
	case result.IsOpen:
		return recoveryOpen
	default:
		return recoveryClosed
	}
}

// groupRecovery is one group in the output of recover-group.
type groupRecovery struct {
	recovery.Report
	State      recoveryState        `json:"state"`
	Reason     string               `json:"reason,omitempty" table:"-"`
	KeptCopies []admin.RecordedCopy `json:"kept_copies" table:"-"`
	Choices    []recoveryChoice     `json:"choices" table:"-"`
}

func newGroupRecovery(archive *admin.Admin, result recovery.Result, previews revocationPreviews) (row groupRecovery, err error) {
	row = groupRecovery{Report: result.Report, State: getRecoveryState(result), Choices: listRecoveryChoices(result, previews)}
	if obstacle := describeObstacle(result); obstacle != nil {
		row.Reason = obstacle.Error()
	}
	row.KeptCopies, err = archive.DescribeRecords(result.KeptRecords)
	return row, err
}

// recoverySummary is the output of recover-group --all.
type recoverySummary struct {
	HealthyCount    int `json:"healthy_count"` // Groups that need no recovery. Groups omits them.
	FinishedCount   int `json:"finished_count"`
	UnfinishedCount int `json:"unfinished_count"`
	BlockedCount    int `json:"blocked_count"`
	// UnreachableWitnesses must return or be revoked before their groups can be rebuilt.
	UnreachableWitnesses []protocol.PeerID `json:"unreachable_witnesses"`
	Groups               []groupRecovery   `json:"groups" table:"-"`
}

func summarizeRecoveries(archive *admin.Admin, results []recovery.Result, previews revocationPreviews) (recoverySummary, error) {
	summary := recoverySummary{UnreachableWitnesses: []protocol.PeerID{}, Groups: []groupRecovery{}}
	for _, result := range results {
		row, err := newGroupRecovery(archive, result, previews)
		switch {
		case err != nil:
			return summary, err
		case result.HasMajority:
			summary.HealthyCount++
			continue
		case row.State == recoveryFinished:
			summary.FinishedCount++
		case row.State == recoveryBlocked:
			summary.BlockedCount++
		default:
			summary.UnfinishedCount++
		}
		summary.Groups, summary.UnreachableWitnesses = append(summary.Groups, row), append(summary.UnreachableWitnesses, result.UnreachableWitnesses...)
	}
	slices.Sort(summary.UnreachableWitnesses)
	summary.UnreachableWitnesses = slices.Compact(summary.UnreachableWitnesses)
	return summary, nil
}

func (a *application) printRecoverySummary(archive *admin.Admin, results []recovery.Result, previews revocationPreviews) error {
	summary, err := summarizeRecoveries(archive, results, previews)
	if err != nil {
		return err
	}
	obstacleCount := 0
	for _, row := range summary.Groups {
		if row.Reason != "" {
			obstacleCount++
		}
		if a.isJSON {
			continue
		}
		if err := a.printLine("Group %d is %s: %d survivors, %d objects found, %d adopted, %d unrecovered. %s",
			row.Group, row.State, len(row.Survivors), row.FoundObjectCount, row.AdoptedCount, row.UnrecoveredCount, row.Reason); err != nil {
			return err
		}
		if err := a.printRecoveryDetails(row); err != nil {
			return err
		}
	}
	if err := a.printObject(summary); err != nil || obstacleCount == 0 {
		return err
	}
	return newExitError(exitRefused, errorIncomplete, "the recovery of %s is incomplete: follow the reason that each has, and repeat the command",
		english.Plural(obstacleCount, "group", ""))
}
