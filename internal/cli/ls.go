package cli

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/frontend/filetree"
)

// documentRow is a row of ls without --json. It fits a terminal, with the name last.
type documentRow struct {
	Size      int64          `json:"size" table:"size"`
	Version   client.Version `json:"version"`
	Epoch     uint64         `json:"epoch"`
	Holder    client.PeerID  `json:"holder"`
	HeldSince time.Time      `json:"held_since"`
	Damage    string         `json:"damage"`
	Name      string         `json:"name"`
}

func newDocumentRow(report recordReport) documentRow {
	return documentRow{report.Size, report.Version, report.Epoch, report.Holder, report.HeldSince, report.Damage, report.Name}
}

// newUncheckedReport describes a record whose holder was not asked.
func newUncheckedReport(record client.Record) recordReport {
	report := newRecordReport(record)
	report.Damage = cmp.Or(report.Damage, "unchecked")
	return report
}

func newListCommand(app *application) *cobra.Command {
	options := client.ListOptions{ContinueOnError: true}
	var listsOneLevel bool
	command := &cobra.Command{
		Use:   "ls [PREFIX]",
		Short: "List documents",
		Long: `List the documents whose names start with PREFIX, at every depth and in no particular order.
If a witness group is unavailable, the others are listed and the exit code is 4. --json shows every field of 'custody stat'.
The exit code is also 4 if a row is "unrecovered": its group was rebuilt, and cannot confirm that the document still exists.
Each holder is asked about its copies, and damage says why a document cannot be read. Only 'custody verify' reads every byte.`,
		Example: "  custody ls letters/1921/",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				options.Prefix = arguments[0]
			}
			return app.runWithClient(command.Context(), func(archive *client.Client) error {
				if options.Holder != 0 && !archive.IsPeerKnown(options.Holder) {
					app.printNotice("warning: no peer has the ID %s: 'custody peers' lists them", options.Holder)
				}
				newReport := newRecordReport
				if options.RecordsOnly {
					newReport = newUncheckedReport
				}
				if listsOneLevel {
					options.Prefix = filetree.NormalizePrefix(options.Prefix)
					return printLevel(command.Context(), app, archive, options, newReport)
				}
				records := archive.List(command.Context(), options)
				if !options.Stranded {
					records = reportUnconfirmedRecords(records)
				}
				if options.Holder != 0 {
					records = app.reportFormerCopies(command.Context(), archive, options.Holder, records)
				}
				if app.isJSON {
					return printRecords(app, records, newReport)
				}
				return printRecords(app, records, func(record client.Record) documentRow { return newDocumentRow(newReport(record)) })
			})
		},
	}
	command.Flags().BoolVar(&options.Stranded, "stranded", false, "list only documents that cannot be read")
	command.Flags().BoolVar(&options.RecordsOnly, "records-only", false, "ask no holder, which is faster; damage is then \"unchecked\" unless the witnesses record one")
	command.MarkFlagsMutuallyExclusive("stranded", "records-only")
	command.Flags().Func("holder", "list only the documents of the peer with this `ID`", newPeerIDParser(&options.Holder))
	command.Flags().BoolVar(&listsOneLevel, "one-level", false, "list only the subdirectories and documents of the directory PREFIX, sorted; without PREFIX, the buckets")
	command.MarkFlagsMutuallyExclusive("one-level", "stranded")
	command.MarkFlagsMutuallyExclusive("one-level", "holder")
	return command
}

// reportUnconfirmedRecords ends a listing with an error if a rebuilt group cannot confirm some of its records.
func reportUnconfirmedRecords(records iter.Seq2[client.Record, error]) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		unconfirmedCount := 0
		for record, err := range records {
			if record.Damage == client.CodeUnrecovered {
				unconfirmedCount++
			}
			if !yield(record, err) {
				return
			}
		}
		if unconfirmedCount > 0 {
			yield(client.Record{}, newExitError(exitRefused, errorIncomplete,
				"%d listed documents are unrecovered, so each was either deleted or lost: a writer can remove the deleted ones with 'custody rm', and store the others again with 'custody import --repair-only --force'", unconfirmedCount))
		}
	}
}

// reportFormerCopies ends a listing with an error if holder may have documents that no record names. A count after the listing includes each rebuild during it.
func (a *application) reportFormerCopies(ctx context.Context, archive *client.Client, holder client.PeerID, records iter.Seq2[client.Record, error]) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		for record, err := range records {
			if !yield(record, err) {
				return
			}
		}
		if count, err := archive.CountFormerCopies(ctx, holder); count > 0 {
			yield(client.Record{}, newExitError(exitRefused, errorIncomplete,
				"the listing omits %d documents that were rebuilt elsewhere, and that peer %s may still have: the archive keeps only their number", count, holder))
		} else if client.GetCode(err) == client.CodeDenied {
			a.printNotice("warning: the listing omits any document that was rebuilt elsewhere, and only a profile of the whole archive can count those")
		} else if err != nil {
			yield(client.Record{}, err)
		}
	}
}

func printRecords[Row any](app *application, records iter.Seq2[client.Record, error], newRow func(client.Record) Row) error {
	printer := newListPrinter[Row](app)
	for record, err := range records {
		if err != nil {
			return errors.Join(err, printer.flushRows())
		}
		if err := printer.printRow(newRow(record)); err != nil {
			return err
		}
	}
	return printer.flushRows()
}
