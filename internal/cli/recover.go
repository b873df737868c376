package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"custody/internal/core/recovery"
	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
	"custody/internal/protocol"
)

func newRecoverCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --seized FILE [--accept-lost-writes] [--accept-stale] [--accept-decoded]",
		Short: "After a raid: revoke the seized peers, recover their groups, and list what was lost",
		Long: `Permanently revoke the peers in FILE, rebuild the groups that have lost their majority, and list the documents that
are lost, or that wait for a peer which is asleep. Parity serves the other documents, and the groups rebuild them by themselves.
Each line of FILE starts with a peer's ID, or with the host:port of a peer that does not answer. List no peer that is only asleep.

Without flags the command only revokes, and states each risk with its number of documents. It can be repeated or interrupted at any time.
The exit code is 0 once every group serves reads and no risk awaits its flag, also if documents are lost. Otherwise it is 4.

A group is not rebuilt while its unreachable witnesses are a majority, or have its only ledger. It heals when they return.`,
		Example: "  custody recover --seized seized.txt --accept-lost-writes --accept-stale --accept-decoded",
		Args:    cobra.NoArgs,
	}
	var options recovery.Options
	listPath := command.Flags().String("seized", "", "`file` with one ID or host:port a line")
	for _, risk := range recoveryRisks {
		command.Flags().BoolVar(risk.getOption(&options), risk.flag, false, risk.usage)
	}
	requireFlags(command, "seized")
	var references []roster.PeerReference
	command.PreRunE = func(command *cobra.Command, _ []string) (err error) {
		if err := command.ValidateRequiredFlags(); err != nil {
			return newUsageError("%w", err)
		}
		options.AcceptsLoss = options.AcceptsLostWrites // A document without a record is a store that no survivor knows.
		references, err = parseListFile(app, *listPath, roster.ParsePeerReferences)
		return err
	}
	return app.setAdminAction(command, defaultRecoveryTimeout, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		report, err := recoverFromSeizure(ctx, app, archive, references, options)
		if err != nil {
			return err
		}
		return errors.Join(app.printSeizureReport(report), report.checkCompletion())
	})
}

// seizureReport is the output of recover.
type seizureReport struct {
	RevokedPeers []protocol.PeerID `json:"revoked_peers"`
	Groups       []seizedGroup     `json:"groups"` // Without those that need no recovery.
	Risks        []statedRisk      `json:"risks"`
	*admin.Losses
}

type seizedGroup struct {
	Group         protocol.GroupID `json:"group"`
	State         recoveryState    `json:"state"`
	DocumentCount int64            `json:"document_count"`
	KeptCopyCount int              `json:"kept_copy_count"`
	Reason        string           `json:"reason,omitempty"`
	// HasNoLedger means that no replica of the group has survived, so its records of the seized peers' documents are gone.
	HasNoLedger bool `json:"has_no_ledger"`
}

func recoverFromSeizure(ctx context.Context, app *application, archive *admin.Admin, references []roster.PeerReference, options recovery.Options) (*seizureReport, error) {
	revoked, err := archive.RevokeSeizedPeers(ctx, references)
	if err != nil {
		return nil, explainOrderError(err)
	}
	app.printNotice("%s revoked. Asking every peer about the groups.", english.Plural(len(revoked), "seized peer is", "seized peers are"))
	usesParity := archive.GetSettings().Parity == admin.ParityOn
	groups, err := archive.RecoverLostGroups(ctx, options, func(plan []admin.GroupRecovery) {
		for _, risk := range listRisks(plan, options, usesParity) {
			if risk.IsAccepted && options.AcceptsLostWrites {
				app.printNotice("Accepting --%s", risk)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	report := &seizureReport{RevokedPeers: revoked, Groups: []seizedGroup{}, Risks: listRisks(groups, options, usesParity)}
	var incompleteGroups []protocol.GroupID
	for _, group := range groups {
		report.Groups = append(report.Groups, describeSeizedGroup(group))
		if !group.IsFinished && len(group.UnreachablePeers) > 0 {
			incompleteGroups = append(incompleteGroups, group.Group)
		}
	}
	if report.Losses, err = archive.ListLosses(ctx, revoked, incompleteGroups); err != nil {
		return nil, fmt.Errorf("the recovery has run, but listing the losses failed, so repeat the command: %w", err)
	}
	for index := range report.Groups {
		group := &report.Groups[index]
		if group.HasNoLedger { // A planned recovery has no ledger that could say so.
			report.GroupsWithoutLedger = append(report.GroupsWithoutLedger, group.Group)
		}
		group.HasNoLedger = slices.Contains(report.GroupsWithoutLedger, group.Group)
	}
	slices.Sort(report.GroupsWithoutLedger)
	report.GroupsWithoutLedger = slices.Compact(report.GroupsWithoutLedger)
	return report, nil
}

func describeSeizedGroup(group admin.GroupRecovery) seizedGroup {
	row := seizedGroup{
		Group: group.Group, State: getRecoveryState(group.Result), DocumentCount: group.DocumentCount, KeptCopyCount: len(group.KeptRecords),
		HasNoLedger: group.NeededRebuild && len(group.Survivors) == 0,
	}
	switch row.State {
	case recoveryBlocked:
		row.Reason = group.Err.Error()
	case recoveryPlanned:
		row.Reason = "it has no majority, and its recovery needs --accept-lost-writes"
	case recoveryClosed:
		row.Reason = "it refuses reads and writes until the unreachable peers have returned, or a run has --accept-stale"
	case recoveryOpen:
		row.Reason = "it serves reads and writes, and adds the copies of each unreachable peer that returns"
	case recoveryFinished:
	}
	return row
}

// checkCompletion returns an error unless every group serves reads, and no risk awaits its flag.
func (r *seizureReport) checkCompletion() error {
	var flags []string
	for _, risk := range r.Risks {
		if !risk.IsAccepted {
			flags = append(flags, "--"+risk.Flag)
		}
	}
	if len(flags) > 0 {
		return newExitError(exitRefused, errorIncomplete, "the recovery is incomplete: to accept the stated risks, add %s and repeat the command", strings.Join(flags, " "))
	}
	if len(r.UncheckedGroups) > 0 || slices.ContainsFunc(r.Groups, func(group seizedGroup) bool { return group.State != recoveryOpen && group.State != recoveryFinished }) {
		return newExitError(exitRefused, errorIncomplete, "the recovery is incomplete, because not every group serves reads: have the unreachable peers switched on, and repeat the command")
	}
	return nil
}

func (a *application) printSeizureReport(report *seizureReport) (err error) {
	if a.isJSON {
		return a.printObject(report)
	}
	printLine := func(format string, arguments ...any) { err = cmp.Or(err, a.printLine(format, arguments...)) }
	printLine("Revoked peers: %d. Unreachable peers, which may return: %d.", len(report.RevokedPeers), len(report.UnreachablePeers))
	for _, group := range report.Groups {
		printLine("Group %d is %s%s.", group.Group, group.State, strings.TrimSuffix(": "+group.Reason, ": "))
		if group.KeptCopyCount > 0 {
			printLine("  It keeps %d copies that it does not serve. 'custody recover-group %d' lists them.", group.KeptCopyCount, group.Group)
		}
	}
	for _, risk := range report.Risks {
		if risk.IsAccepted {
			printLine("Accepted --%s", risk)
		} else {
			printLine("Needs --%s", risk)
		}
	}
	printLine("The seized disks are NOT SAFE: they have sealed copies of %d documents. Of those, %d are still being rebuilt, and are read through parity.",
		report.ExposedCount, report.RebuildingCount)
	if len(report.UncheckedGroups) > 0 {
		printLine("The groups %v have no majority, so these counts and lists omit their documents.", report.UncheckedGroups)
	}
	printDocuments := func(title string, documents []admin.RecordedCopy) {
		printLine("%s: %d", title, len(documents))
		for _, document := range documents {
			printLine("  %s", cmp.Or(document.Name, document.ID))
		}
	}
	printDocuments("Documents that wait for an unreachable peer", report.Waiting)
	if len(report.GroupsWithoutLedger) == 0 {
		printDocuments("Lost documents", report.Lost)
		return err
	}
	printDocuments("Lost documents that have a record", report.Lost)
	printLine("No witness has survived in the groups %v, so no list names their lost documents. Find them with 'custody verify PREFIX --against DIRECTORY'.", report.GroupsWithoutLedger)
	return err
}
