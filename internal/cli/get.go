package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/base/units"
	"custody/internal/frontend/filetree"
)

func newGetCommand(app *application) *cobra.Command {
	var options filetree.DownloadOptions
	command := &cobra.Command{
		Use:   "get NAME FILE",
		Short: "Read one document",
		Long: `Write the latest version of NAME to FILE, or to stdout if FILE is -.
FILE gets mode 0600, and is unchanged if the command fails. The same command resumes an interrupted download of a document above 64 MiB.
With stdout and --json, the report or the error goes to stderr; check the exit code before you use the output.`,
		Example: "  custody get letters/1921/june.pdf june.pdf",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Name, options.OpenTimeout = arguments[0], app.getTimeout(client.DefaultTimeout)
			return runGet(command.Context(), app, options, arguments[1])
		},
	}
	command.Flags().Func("via-peer", "ask only the peer with this `ID`, which must be the holder", newPeerIDParser(&options.ViaPeer))
	command.Flags().Func("range", "read only the bytes `FIRST-LAST`, counted from 0; without LAST, to the end", func(text string) (err error) {
		options.Offset, options.Length, err = parseByteRange(text)
		return err
	})
	command.Flags().BoolVar(&options.NoWait, "no-wait", false, "refuse within a second if most witnesses are known to be away, or the holder is and parity cannot decode the document")
	return command
}

// parseByteRange returns the Offset and Length of client.GetOptions.
func parseByteRange(text string) (offset, length int64, err error) {
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	switch {
	case hasDash && firstErr == nil && lastText == "":
		return int64(first), 0, nil
	case firstErr == nil && lastErr == nil && first <= last:
		return int64(first), int64(last - first + 1), nil
	default:
		return 0, 0, newUsageError("expected FIRST-LAST or FIRST-, in bytes and in ascending order, such as 0-1023")
	}
}

// runGet locates the document while it is still connecting.
func runGet(ctx context.Context, app *application, options filetree.DownloadOptions, path string) error {
	writesToStdout := path == standardStream || isFileOfStream(path, app.stdout.Writer)
	if writesToStdout { // Its reader would take the report of an error for the document.
		app.stdout.isUsed.Store(true)
	}
	if err := client.ValidateName(options.Name); err != nil {
		return err
	}
	profilePath, err := app.getProfilePath()
	if err != nil {
		return err
	}
	clientOptions := client.Options{Timeout: app.getTimeout(client.DefaultTimeout), GetPassphrase: app.getPassphraseSource(profilePath)}
	return client.OpenAndRun(ctx, profilePath, clientOptions, func(archive *client.Client) (err error) {
		switch {
		case writesToStdout:
			err = runGetToStream(ctx, app, archive, options, app.stdout, app.stderr)
		case isFileOfStream(path, app.stderr):
			err = runGetToStream(ctx, app, archive, options, app.stderr, app.stdout)
		default:
			err = runGetToFile(ctx, app, archive, options, path)
		}
		if options.NoWait && errors.Is(err, client.ErrRefused) {
			return err
		}
		return explainDocumentError(ctx, archive, options.Name, err)
	})
}

// isFileOfStream reports whether path, such as /dev/stdout, is the file or pipe of stream, which must then get no report.
// Replacing such a file would also discard what was written to it before and after the command.
func isFileOfStream(path string, stream io.Writer) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

func runGetToFile(ctx context.Context, app *application, archive *client.Client, options filetree.DownloadOptions, path string) error {
	var progress byteProgress
	options.OnProgress = func(byteCount, size int64) {
		progress.byteCount.Store(byteCount)
		progress.size.Store(size)
	}
	bar := app.startProgressBar(progress.getState)
	options.OnWarning = bar.printWarning
	info, err := filetree.DownloadFile(ctx, archive, options, path)
	bar.removeBar()
	if err != nil {
		return err
	}
	if !app.isJSON {
		subject := "version"
		if options.Offset+options.Length > 0 {
			subject = "a range of version"
		}
		app.printNotice("Wrote %s %d of %s (%s) to %s.", subject, info.Version, info.Name, units.Size(info.Size), path)
	} else if err := app.printObject(newVersionReport(info)); err != nil { // A failure would claim that FILE is unchanged.
		app.printNotice("warning: %s was written, but its report was not: %v", path, err)
	}
	return nil
}

func runGetToStream(ctx context.Context, app *application, archive *client.Client, options filetree.DownloadOptions, stream, reportStream io.Writer) error {
	info, err := filetree.DownloadStream(ctx, archive, options, stream)
	if err != nil || !app.isJSON {
		return err
	}
	return newJSONEncoder(reportStream).Encode(newVersionReport(info))
}

// newPeerIDParser returns the parser of a flag whose value is a peer ID.
func newPeerIDParser(destination *client.PeerID) func(string) error {
	return func(text string) (err error) {
		if *destination, err = client.ParsePeerID(text); err == nil && *destination == 0 {
			err = newUsageError("no peer has the ID %s", text)
		}
		return err
	}
}
