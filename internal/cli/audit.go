package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
)

func newAuditCommand(app *application) *cobra.Command {
	var options admin.AuditOptions
	command := &cobra.Command{
		Use:   "audit",
		Short: "Compare every custody record with the peers' disks",
		Long: `Check that every custody record has its copy on its holder's disk, and that every copy on a disk is current
or pending. Rotation may continue. A sample of the documents is also decoded from parity.
The report lists up to 1,000 findings of each kind.

A peer or group that fails is asked again for five times --reply-timeout, or for half of what remains of --timeout
if that is less. A peer that is listed as absent is not waited for.

The exit code is 1 if an object is lost with a revoked holder, missing, corrupt, duplicated or overdue, or if a stripe is wrong.
Otherwise it is 4 if a peer or a group did not answer; objects on an unreachable holder count as stranded, not as missing.
A document that parity can decode is neither lost nor stranded.
The report lists every disk that was not checked. Peers that have left or are revoked are not audited.`,
		Args: cobra.NoArgs,
	}
	command.Flags().Var(&options.Shard, "shard", "audit only one of COUNT disjoint parts, from 0")
	command.Flags().DurationVar(&options.RecheckPeriod, "recheck", admin.DefaultRecheckPeriod, "how long an obsolete copy may remain before it is a duplicate")
	sampleSize := command.Flags().Uint16("sample", admin.DefaultSampleSize, "`number` of documents to decode from parity; each downloads up to 8 times its size")
	return app.setAdminAction(command, 0, func(ctx context.Context, archive *admin.Admin, _ []string) error {
		options.SampleSize = cmp.Or(int(*sampleSize), -1)
		report, err := archive.AuditArchive(ctx, options)
		if err != nil {
			return err
		}
		return cmp.Or(printAuditReport(app, report), convertAuditToError(report))
	})
}

func printAuditReport(app *application, report *admin.AuditReport) error {
	if err := app.printObject(report); err != nil || app.isJSON {
		return err
	}
	if len(report.UnreachablePeers) > 0 {
		app.printNotice("Unreachable peers, whose disks were not checked: %v", report.UnreachablePeers)
	}
	if len(report.UnsafePeers) > 0 {
		app.printNotice("NOT SAFE: the disks of the peers %v may still have the copies of %d documents that were rebuilt elsewhere.", report.UnsafePeers, report.RebuiltCopyCount)
	}
	if len(report.IncompleteGroups) > 0 {
		app.printNotice("Groups that have no majority or are recovering: %v", report.IncompleteGroups)
	}
	if len(report.Findings) == 0 {
		return nil
	}
	return cmp.Or(app.printLine(""), printList(app, report.Findings))
}

func convertAuditToError(report *admin.AuditReport) error {
	switch {
	case report.HasViolation():
		return newExitError(exitFailure, errorViolation, "the audit found %d lost, %d missing, %d corrupt, %d duplicate and %d overdue copies, and %d wrong stripes",
			report.LostCount, report.MissingCount, report.CorruptCount, report.DuplicateCount, report.OverdueCount, report.WrongStripeCount)
	case !report.IsComplete() && report.HasCheckedEveryRecord():
		return newExitError(exitRefused, errorIncomplete,
			"every recorded document is on its holder's disk or can be decoded, but %d unreachable peers were not checked for spare copies: "+
				"repeat the audit when they are back, or revoke those that are gone for good", report.UnreachablePeerCount)
	case !report.IsComplete():
		return newExitError(exitRefused, errorIncomplete,
			"the audit found no violation, but is incomplete: %d unreachable peers, %d stranded objects, %d incomplete groups, %d undecided copies, %d undecoded samples",
			report.UnreachablePeerCount, report.StrandedCount, report.IncompleteGroupCount, report.UndecidedCount, report.UndecodedCount)
	}
	return nil
}
