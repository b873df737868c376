package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/base/units"
	"custody/internal/frontend/filetree"
	"custody/internal/protocol"
)

func newPutCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "put NAME FILE",
		Short: "Store one document",
		Long: `Store FILE, or stdin if FILE is -, under NAME, which is bucket/key. A document may have up to 64 GiB.
If the upload of a file above 64 MiB is interrupted, the same command resumes it within --upload-timeout.
If NAME ends in / or /., the name of FILE is appended, as cp does.
The command returns once parity protects the document against the loss of any one peer. If that fails, the document is visible,
but the exit code is 5: keep the original. An archive with parity off, or with too few peers, stores one copy, and the command warns.
It replaces the only copy of an existing document. Empty contents, as from a failed pipeline, do so only with --force.`,
		Example: "  custody put letters/1921/june.pdf june.pdf",
		Args:    cobra.ExactArgs(2),
	}
	getPrecondition := addPreconditionFlag(command)
	contentType := command.Flags().String("content-type", "", "media `type` that S3 clients receive with the document")
	pairs := command.Flags().StringArray("meta", nil, "store the metadata `KEY=VALUE`, which the reading page searches; may be repeated")
	isForced := command.Flags().Bool("force", false, "let empty contents replace a document that is not empty")
	requiresParity := command.Flags().Bool("wait-protected", false, "also fail in an archive that protects no document; exit with 1 whenever the document is unprotected")
	uploadTimeout := command.Flags().Duration("upload-timeout", 0, "remove the chunks of an interrupted upload after this `duration`, from 1s to 24h (default 24h for a file, 1h for a pipe)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		options := client.PutOptions{Precondition: getPrecondition(), ContentType: *contentType, UploadTimeout: *uploadTimeout, KeepsEvidence: true}
		if timeout := *uploadTimeout; command.Flags().Changed("upload-timeout") && (timeout < protocol.MinUploadTimeout || timeout > protocol.MaxUploadTimeout) {
			return newUsageError("--upload-timeout is %s, expected 1s to 24h", timeout)
		}
		options.Metadata = map[string]string{}
		for _, pair := range *pairs {
			key, value, hasValue := strings.Cut(pair, "=")
			if !hasValue {
				return newUsageError("--meta is %q, expected KEY=VALUE", pair)
			}
			if err := filetree.AddMetadata(options.Metadata, key, value); err != nil {
				return newUsageError("--meta: %w", err)
			}
		}
		name, path := arguments[0], arguments[1]
		if err := checkDestinationName(name); err != nil {
			return err
		}
		return explainMissingSource(command, path, runPut(command.Context(), app, name, path, options, *isForced, *requiresParity))
	}
	return command
}

func runPut(ctx context.Context, app *application, name, path string, options client.PutOptions, isForced, requiresParity bool) error {
	name = appendFileName(name, path)
	source, checkSource, err := app.openDocument(ctx, name, path, &options)
	if err != nil {
		return err
	}
	defer source.Close()
	return app.runWithDocument(ctx, name, func(archive *client.Client) error {
		body := bufio.NewReader(source)
		var contents io.Reader = body
		if file, isFile := source.(io.Seeker); isFile {
			contents = &bufferedFile{body, source, file}
		}
		storeDocument := func() (client.Info, error) { return archive.Put(ctx, name, contents, options) }
		switch _, err := body.Peek(1); {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case err == nil && strings.HasSuffix(name, "/"): // Empty contents are the marker of a directory, as in S3.
			return newUsageError("%q names a directory, and the input has no file name to append: add the document's own name", name)
		case err != nil && !isForced:
			storeDocument = func() (client.Info, error) { return app.storeEmptyDocument(ctx, archive, name, options) }
		}
		var progress byteProgress
		progress.size.Store(options.ExpectedSize)
		options.OnSent = progress.byteCount.Store
		options.Finalize = func(attributes *client.Attributes) error {
			progress.size.Store(attributes.Size)
			return checkSource()
		}
		bar := app.startProgressBar(progress.getState)
		info, err := storeDocument()
		bar.removeBar()
		if err != nil && (!requiresParity || !errors.Is(err, client.ErrUnconfirmed)) {
			return err
		}
		if printErr := app.printResult(newVersionReport(info), "Stored %s (%s) as version %d.", name, units.Size(info.Size), info.Version); printErr != nil || !requiresParity {
			return printErr
		}
		if err != nil {
			return newExitError(exitFailure, errorUnprotected, "%w", err)
		}
		if cause := archive.GetWaivedProtection(); cause != nil {
			// The exit code of a refusal would claim that nothing has changed.
			return newExitError(exitFailure, errorUnprotected, "%q is stored, but unprotected: %v", name, cause)
		}
		return nil
	})
}

// bufferedFile lets the client read a file again after the first bytes were inspected.
type bufferedFile struct {
	buffer *bufio.Reader
	source io.Reader
	seeker io.Seeker
}

func (f *bufferedFile) Read(destination []byte) (int, error) { return f.buffer.Read(destination) }

func (f *bufferedFile) Seek(offset int64, whence int) (int64, error) {
	position, err := f.seeker.Seek(offset, whence)
	if whence == io.SeekCurrent {
		return position - int64(f.buffer.Buffered()), err
	}
	f.buffer.Reset(f.source)
	return position, err
}

// appendFileName completes the name of a directory, which ends in "/" or "/.", with the name of a regular file.
// A pipe or a descriptor such as /dev/stdin has the same path for every document, so the result then ends in a slash.
func appendFileName(name, path string) string {
	if strings.HasSuffix(name, "/.") {
		name = strings.TrimSuffix(name, ".")
	}
	if !strings.HasSuffix(name, "/") || path == standardStream {
		return name
	}
	if descriptor, _ := fsutil.OpenInheritedDescriptor(path); descriptor != nil {
		_ = descriptor.Close()
		return name
	}
	if status, err := os.Stat(path); err != nil || !status.Mode().IsRegular() {
		return name
	}
	return name + filepath.Base(path)
}

// storeEmptyDocument stores empty contents unless they would replace any bytes.
func (a *application) storeEmptyDocument(ctx context.Context, archive *client.Client, name string, options client.PutOptions) (info client.Info, err error) {
	requested, timeout := options.Precondition, a.getTimeout(client.DefaultTimeout)
	loaded, _, err := a.loadProfile()
	if err != nil {
		return client.Info{}, err
	}
	// A depositor replaces nothing, and may repeat a store only without a precondition.
	if self, err := loaded.LoadIdentity(); err == nil && self.Role == protocol.RoleDepositor {
		return archive.Put(ctx, name, strings.NewReader(""), options)
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if options.Precondition, err = guardEmptyStore(ctx, archive, name, requested); err != nil {
			return client.Info{}, err
		}
		info, err = archive.Put(ctx, name, strings.NewReader(""), options)
		if options.Precondition == requested || !errors.Is(err, client.ErrPreconditionFailed) {
			return info, err
		}
	}
	return client.Info{}, protocol.NewError(protocol.CodeOverloaded, "other writes have kept replacing %q for %s: retry, or pass --force", name, timeout)
}

// guardEmptyStore returns the precondition under which empty contents replace no bytes. requested is that of the user.
func guardEmptyStore(ctx context.Context, archive *client.Client, name string, requested client.Precondition) (client.Precondition, error) {
	record, err := archive.StatRecord(ctx, name)
	switch {
	case err != nil && !errors.Is(err, client.ErrNotFound):
		return requested, err
	case record.Size > 0:
		return requested, protocol.NewError(protocol.CodePreconditionFailed,
			"the input is empty, and %q has %s: pass --force to replace its only copy", name, units.Size(record.Size))
	case requested != client.Precondition{}:
		return requested, nil
	}
	return client.RequireVersion(record.Version), nil
}

// openDocument refuses an oversized file before any byte is read. checkSource fails if the file has changed since.
// It sets the ExpectedSize and ResumeKey of options.
func (a *application) openDocument(ctx context.Context, name, path string, options *client.PutOptions) (source io.ReadCloser, checkSource func() error, err error) {
	newReader := func(file *os.File, status os.FileInfo) *fsutil.SnapshotReader {
		reader := fsutil.NewSnapshotReader(file, status)
		options.ResumeKey = reader.DescribeSource()
		if options.ResumeKey != "" {
			options.ExpectedSize = reader.Size()
		}
		return reader
	}
	if path == standardStream {
		if file, isFile := a.stdin.(*os.File); isFile {
			if status, err := file.Stat(); err == nil {
				reader := newReader(file, status)
				return newInterruptibleReader(ctx, reader), reader.CheckSnapshot, nil
			}
		}
		return newInterruptibleReader(ctx, a.stdin), func() error { return nil }, nil
	}
	status, err := os.Stat(path)
	if err != nil {
		return nil, nil, err
	}
	if status.IsDir() {
		return nil, nil, fmt.Errorf("%s is a directory: store a tree with 'custody import'", path)
	}
	if err := client.ValidateSize(name, status.Size()); err != nil {
		return nil, nil, err
	}
	file, err := fsutil.OpenInterruptibly(ctx, path, os.O_RDONLY, a.getTimeout(client.DefaultTimeout))
	if err != nil {
		return nil, nil, err
	}
	reader := newReader(file, status)
	return struct {
		io.ReadSeeker
		io.Closer
	}{reader, file}, reader.CheckSnapshot, nil
}

// newInterruptibleReader returns a reader that fails when ctx ends, even while source blocks.
func newInterruptibleReader(ctx context.Context, source io.Reader) io.ReadCloser {
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, source)
		writer.CloseWithError(err)
	}()
	return reader
}
