package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"

	"custody/client"
	"custody/internal/protocol"
)

// standardStream is the FILE argument that denotes stdin or stdout.
const standardStream = "-"

const lossAdvice = "waiting does not help, so store the contents again from the originals, with a writer's profile and 'custody import --repair-only'"

func newResearcherCommands(app *application) []*cobra.Command {
	return []*cobra.Command{
		newPutCommand(app), newGetCommand(app), newRemoveCommand(app), newImportCommand(app), newExportCommand(app),
		newVerifyCommand(app), newAttestCommand(app), newCheckAttestationCommand(app), newListCommand(app), newStatCommand(app), newHistoryCommand(app),
	}
}

// runWithClient connects to the archive for the duration of run. --timeout limits the time
// without progress, so that it does not end a large transfer on a slow link.
func (a *application) runWithClient(ctx context.Context, run func(*client.Client) error) error {
	path, err := a.getProfilePath()
	if err != nil {
		return err
	}
	archive, err := client.Open(ctx, path, client.Options{
		Timeout: a.getTimeout(client.DefaultTimeout), ReportWarning: func(message string) { a.printNotice("warning: %s", message) },
		GetPassphrase: a.getPassphraseSource(path),
	})
	if err != nil {
		return err
	}
	defer archive.Close()
	return run(archive)
}

// runWithDocument is runWithClient for one document. It refuses an invalid name before it connects.
func (a *application) runWithDocument(ctx context.Context, name string, run func(*client.Client) error) error {
	if err := client.ValidateName(name); err != nil {
		return err
	}
	return a.runWithClient(ctx, func(archive *client.Client) error { return explainDocumentError(ctx, archive, name, run(archive)) })
}

// explainDocumentError asks the archive for what the user needs to know about a failure. It returns nil for nil.
func explainDocumentError(ctx context.Context, archive *client.Client, name string, err error) error {
	if errors.Is(err, client.ErrNotFound) {
		return protocol.NewError(protocol.CodeNotFound, "document %q does not exist%s", name, findNormalizationHint(ctx, archive, name))
	}
	if client.GetCode(err) == client.CodeHolderUnreachable {
		if loss := archive.FindLoss(ctx, name); loss != nil {
			return newExitError(exitRefused, errorCode(client.CodeHolderUnreachable.String()), "%w: %s", loss, lossAdvice)
		}
	}
	return err
}

// findNormalizationHint describes an existing name that differs from name only in Unicode normalization, if there is one.
func findNormalizationHint(ctx context.Context, archive *client.Client, name string) string {
	for formName, form := range map[string]norm.Form{"NFC": norm.NFC, "NFD": norm.NFD} {
		if variant := form.String(name); variant != name {
			if _, err := archive.StatRecord(ctx, variant); err == nil {
				return fmt.Sprintf(", but its Unicode normalization %s does: copy the name %q (%+q)", formName, variant, variant)
			}
		}
	}
	return ""
}

// addPreconditionFlag defines --if-version, and returns a function that yields its value after parsing.
func addPreconditionFlag(command *cobra.Command) (getPrecondition func() client.Precondition) {
	const flagName = "if-version"
	version := command.Flags().Uint64(flagName, 0, "change nothing unless the current version is `N`; 0 means that the name must not exist")
	return func() client.Precondition {
		if !command.Flags().Changed(flagName) {
			return client.Precondition{}
		}
		return client.RequireVersion(client.Version(*version))
	}
}

// versionReport is the result of put and get.
type versionReport struct {
	Name     string          `json:"name"`
	ObjectID client.ObjectID `json:"object_id"`
	Size     int64           `json:"size"`
	Version  client.Version  `json:"version"`
}

func newVersionReport(info client.Info) versionReport {
	return versionReport{Name: info.Name, ObjectID: info.ObjectID, Size: info.Size, Version: info.Version}
}

// recordReport is the result of stat, and a row of ls --json.
type recordReport struct {
	versionReport
	Epoch       uint64            `json:"epoch"`
	Holder      client.PeerID     `json:"holder"`
	TransferID  client.TransferID `json:"transfer_id"`
	HeldSince   time.Time         `json:"held_since"`
	Group       client.GroupID    `json:"group"`
	ModifiedAt  time.Time         `json:"modified_at"`
	ETag        string            `json:"etag"`
	ContentType string            `json:"content_type,omitempty"`
	Metadata    metadataPairs     `json:"metadata,omitempty"`
	Damage      string            `json:"damage,omitempty"`
	CopyDamage  string            `json:"copy_damage,omitempty"` // Why reads decode the document.
	IsProtected bool              `json:"is_protected"`
	// The following fields describe a large document. Holder then has only its manifest.
	ChunkCount       int                `json:"chunk_count,omitempty"`
	UnreadableRanges []client.ByteRange `json:"unreadable_ranges,omitempty" table:"-"`
}

type metadataPairs map[string]string

func (m metadataPairs) String() string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(m)) {
		pairs = append(pairs, key+"="+m[key])
	}
	return strings.Join(pairs, "; ")
}

func newRecordReport(record client.Record) recordReport {
	report := recordReport{
		versionReport: newVersionReport(record.Info),
		Epoch:         record.Epoch, Holder: record.Holder, TransferID: record.TransferID, HeldSince: record.HeldSince, Group: record.Group,
		ModifiedAt: record.ModifiedAt, ETag: record.GetETag(), ContentType: record.ContentType, Metadata: record.Metadata, IsProtected: record.IsProtected,
		ChunkCount: record.Link.ChunkCount, UnreadableRanges: record.UnreadableRanges,
	}
	if record.Damage != client.CodeOK {
		report.Damage = record.Damage.String()
	}
	if record.CopyDamage != client.CodeOK {
		report.CopyDamage = record.CopyDamage.String()
	}
	return report
}
