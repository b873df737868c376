package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/base/fsutil"
	"custody/internal/frontend/filetree"
	"custody/internal/frontend/fixity"
)

func newAttestCommand(app *application) *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "attest PREFIX --out FILE",
		Short: "Write a signed manifest of the documents and their depositors",
		Long: `Read every document below PREFIX, and write its name, size, SHA-256 and depositor's signature to FILE, signed with this profile.
If any document cannot be listed or read, or does not match its evidence, nothing is written and the exit code is not 0.
FILE is not encrypted. 'custody check-attestation' checks it offline, and 'custody verify --manifest' compares the archive with it.`,
		Example: "  custody attest letters/1921 --out 1921.jsonl",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			prefix := filetree.NormalizePrefix(arguments[0])
			if err := client.ValidateName(prefix + "*"); err != nil {
				return newUsageError("prefix %q is not a valid bucket or bucket/directory: %w", arguments[0], errors.Unwrap(err))
			}
			if err := checkNewFile(outputPath); err != nil {
				return err
			}
			return app.runAttest(command.Context(), prefix, outputPath)
		},
	}
	command.Flags().StringVar(&outputPath, "out", "", "new `file` for the attestation")
	return command
}

// checkNewFile saves the reading of documents whose attestation could not be written.
func checkNewFile(path string) error {
	if path == "" || path == standardStream {
		return newUsageError("--out is %q, expected the path of a new file", path)
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, fmt.Errorf("--out %s exists, and an attestation replaces no file: choose another path", path))
	}
	probe, err := fsutil.CreateTemporaryFile(filepath.Dir(path), ".custody-")
	if err != nil {
		return fmt.Errorf("--out %s cannot be created: %w", path, err)
	}
	return probe.Close()
}

func (a *application) runAttest(ctx context.Context, prefix, outputPath string) error {
	var attestation *fixity.Attestation
	job := treeJob{app: a, restarts: true, emptyErr: newEmptyPrefixError(prefix), printSummary: func(filetree.Summary) error {
		if attestation == nil {
			if !a.isJSON {
				a.printNotice("No attestation was written.")
			}
			return nil
		}
		return a.printAttestation("Wrote "+outputPath, attestation)
	}}
	return job.runJob(ctx, func(ctx context.Context, archive *client.Client, tracker *filetree.Tracker) error {
		builder, err := filetree.CollectEvidence(ctx, archive, prefix, tracker)
		if builder == nil {
			return err
		}
		signed, contents, err := builder.SignAttestation(archive.GetIdentity(), prefix)
		if err == nil {
			err = fsutil.CreateFile(outputPath, contents, 0o600)
		}
		if err == nil {
			attestation = &signed
		}
		return err
	})
}

func (a *application) printAttestation(result string, attestation *fixity.Attestation) error {
	return a.printResult(attestation, "%s: %d documents below %s, of which %d have their depositor's signature and %d have no evidence.\nAttested by %s %s of archive %s at %s.",
		result, attestation.DocumentCount, attestation.Prefix, attestation.DocumentCount-attestation.UnsignedCount, attestation.UnsignedCount,
		attestation.AttesterRole, attestation.Attester, attestation.Archive, attestation.AttestedAt.Format(time.RFC3339))
}

func newCheckAttestationCommand(app *application) *cobra.Command {
	var fingerprint, directory string
	command := &cobra.Command{
		Use:   "check-attestation FILE --archive FINGERPRINT",
		Short: "Check the signatures of an attestation, without a profile or a network",
		Long: `Check the attester's and every depositor's signature in a file of 'custody attest'.

The command trusts only FINGERPRINT, that of the archive's certificate authority. Get it from the archive's owner,
for whom 'custody whoami' prints it, and not from FILE. Times are the signers' own statements, and revocations are not known offline.`,
		Example: "  custody check-attestation 1921.jsonl --archive 5d41402abc4b2a76b9719d911017c592 --against ./1921",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if fingerprint == "" {
				return newUsageError("--archive is missing, expected the fingerprint that 'custody whoami' prints for a profile of the archive")
			}
			if directory == "" && command.Flags().Changed("against") {
				return newUsageError("--against is empty, expected a directory")
			}
			manifest, err := fixity.ReadManifest(arguments[0])
			switch {
			case err != nil:
			case manifest.Attestation == nil:
				err = fmt.Errorf("%s is a list of checksums without a signature, expected a file of 'custody attest'", manifest.Path)
			default:
				err = manifest.Attestation.CheckArchive(fingerprint)
			}
			if err != nil {
				return newExitError(exitFailure, errorCheckFailed, "%w", err)
			}
			if directory == "" {
				return app.printAttestation("The signatures are valid", manifest.Attestation)
			}
			if err := app.compareFiles(command.Context(), directory, manifest); err != nil {
				return err
			}
			return app.printAttestation("The signatures are valid, and the files match", manifest.Attestation)
		},
	}
	command.Flags().StringVar(&fingerprint, "archive", "", "`fingerprint` of the archive that must have issued every certificate")
	command.Flags().StringVar(&directory, "against", "", "also require that this `directory` has exactly the documents, as 'custody export' writes them")
	return command
}

func (a *application) compareFiles(ctx context.Context, directory string, manifest *fixity.Manifest) error {
	var mutex sync.Mutex
	problemCount := 0
	tree, err := fixity.ListTree(ctx, directory, func(path string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		problemCount++
		a.printFileFailure(a.stderr, path, errorCheckFailed, err)
	})
	if err != nil {
		return err
	}
	tree.AddManifest(manifest)
	unattestedCount := a.reportUnattestedFiles(directory, tree.ListUnmatchedPaths(), manifest)
	if err := tree.CheckContents(ctx); err != nil || problemCount+unattestedCount == 0 {
		return err
	}
	return newExitError(exitFailure, errorCheckFailed, "the signatures are valid, but %d of the %d documents have no equal file in %s, and %d files there are not attested",
		problemCount, len(manifest.Entries), directory, unattestedCount)
}

// reportUnattestedFiles accepts only the attestation itself, and the attribute files that an export of its documents can have.
func (a *application) reportUnattestedFiles(directory string, relativePaths []string, manifest *fixity.Manifest) (unattestedCount int) {
	attested, hasAttributes := filetree.ListAttestedPaths(manifest), false
	for _, relative := range relativePaths {
		path, err := directory+string(filepath.Separator)+filepath.FromSlash(relative), fmt.Errorf("%s does not list it", manifest.Path)
		if filepath.Base(path) == filetree.AttributeFileName {
			err, hasAttributes = attested.CheckAttributeFile(directory, relative), true
		}
		if err != nil && !isSameFile(path, manifest.Path) {
			unattestedCount++
			a.printFileFailure(a.stderr, path, errorCheckFailed, err)
		}
	}
	if hasAttributes {
		a.printNotice("warning: the content types and metadata in %s are not signed, so their values are not checked", filetree.AttributeFileName)
	}
	return unattestedCount
}

// isSameFile is false if path is a symbolic link.
func isSameFile(path, otherPath string) bool {
	status, err := os.Lstat(path)
	otherStatus, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(status, otherStatus)
}
