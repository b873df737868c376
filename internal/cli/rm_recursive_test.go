package cli

import (
	"context"
	"io"
	"testing"

	"custody/client"
)

// versionTable is an archive in which a delete only reports whether its precondition holds.
type versionTable map[string]client.Version

func (v versionTable) Delete(_ context.Context, name string, options client.DeleteOptions) error {
	if options.Precondition != (client.Precondition{}) && options.Precondition != client.RequireRecordedVersion(v[name]) {
		return client.ErrPreconditionFailed
	}
	return nil
}

func (v versionTable) StatRecord(_ context.Context, name string) (client.Record, error) {
	if v[name] == 0 {
		return client.Record{}, client.ErrNotFound
	}
	return client.Record{}, nil
}

func TestRecursiveRemovalKeepsWhatWasStoredAfterItsListing(t *testing.T) {
	var report treeRemovalReport
	listed := []listedVersion{{"unchanged", 1}, {"replaced", 2}, {"deleted", 3}}
	err := deleteVersions(t.Context(), &application{stderr: io.Discard}, versionTable{"unchanged": 1, "replaced": 4}, listed, &report)
	if err != nil || report.DeletedCount != 2 || report.ReplacedCount != 1 {
		t.Errorf("the report is %+v with error %v, expected 2 deleted and 1 replaced", report, err)
	}
}
