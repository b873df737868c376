package cli

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"custody/client"
	"custody/internal/base/units"
)

// levelRow is a row of ls --one-level without --json. That of a directory has only the name.
type levelRow struct {
	Size       string    `json:"size"`
	ModifiedAt time.Time `json:"modified_at"`
	Damage     string    `json:"damage"`
	Name       string    `json:"name"`
}

// levelReport is a row of ls --one-level --json.
type levelReport struct {
	Name          string `json:"name"`
	IsDirectory   bool   `json:"is_directory"`
	*recordReport        // Nil for a directory.
}

// printLevel prints the subdirectories and then the documents of one directory, each in the order of their names.
func printLevel(ctx context.Context, app *application, archive *client.Client, options client.ListOptions, newReport func(client.Record) recordReport) error {
	var directories, documents []levelReport
	var listErr error
	for record, err := range reportUnconfirmedRecords(func(yield func(client.Record, error) bool) {
		for entry, err := range archive.ListLevel(ctx, options) {
			if entry.IsDirectory {
				directories = append(directories, levelReport{Name: entry.Name, IsDirectory: true})
			} else if !yield(entry.Record, err) {
				return
			}
		}
	}) {
		if listErr = err; err != nil {
			break
		}
		documents = append(documents, levelReport{Name: record.Name, recordReport: new(newReport(record))})
	}
	compareNames := func(left, right levelReport) int { return strings.Compare(left.Name, right.Name) }
	slices.SortFunc(directories, compareNames)
	slices.SortFunc(documents, compareNames)
	reports := slices.Concat(directories, documents)
	if app.isJSON {
		return errors.Join(listErr, printList(app, reports))
	}
	rows := make([]levelRow, len(reports))
	for index, report := range reports {
		rows[index] = levelRow{Name: report.Name}
		if !report.IsDirectory {
			rows[index] = levelRow{units.Size(report.Size).String(), report.ModifiedAt, report.Damage, report.Name}
		}
	}
	return errors.Join(listErr, printList(app, rows))
}
