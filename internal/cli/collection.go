package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

func newCollectionCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "collection",
		Short: "Create and manage collections: buckets with their own keys, credentials and settings",
	}
	listCommand := &cobra.Command{Use: "list", Short: "List the collections that the profile may know", Args: cobra.NoArgs}
	app.setAdminAction(listCommand, defaultOrderTimeout, func(_ context.Context, archive *admin.Admin, _ []string) error {
		return printList(app, archive.ListCollections())
	})
	command.AddCommand(newCollectionCreateCommand(app), listCommand, newCollectionSetCommand(app), newCollectionRotateCommand(app))
	return command
}

func newCollectionCreateCommand(app *application) *cobra.Command {
	var issuerOptions issuerFlags
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a collection, whose documents are named NAME/KEY",
		Long: `Create a collection, whose documents are named NAME/KEY. It needs the CA key and every group, and refuses the name of a bucket.
Only administrators, and the profiles of 'custody invite --collection NAME', have access to it. Every key backup restores its keys.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return issuerOptions.runWithArchive(command.Context(), app, true, func(archive *admin.Admin, issuer *admin.Issuer) error {
				ctx, cancel := app.applyTimeout(command.Context(), defaultOrderTimeout)
				defer cancel()
				created, err := archive.CreateCollection(ctx, issuer, arguments[0])
				if err != nil {
					return explainCollectionError(err)
				}
				return app.printObject(created)
			})
		},
	}
	issuerOptions.addFlags(command)
	return command
}

func newCollectionSetCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME (hold=on|off | epoch=DURATION|default)...",
		Short: "Change the settings of a collection, and wait until every group enforces them",
		Long: `Change the settings of a collection, and wait until every group enforces them. After a failure some may, and repeating the command is safe.

hold=on makes the witnesses refuse every delete and overwrite, also an administrator's. Documents can still be added.
epoch is the time after which a document changes holder, and at least the archive's. Danger still moves it at once.`,
		Args: cobra.MinimumNArgs(2),
	}
	return app.setAdminAction(command, defaultOrderTimeout, func(ctx context.Context, archive *admin.Admin, arguments []string) error {
		var changes admin.CollectionSettings
		for _, assignment := range arguments[1:] {
			if err := changes.ApplyAssignment(assignment); err != nil {
				return err
			}
		}
		changed, err := archive.SetCollection(ctx, arguments[0], changes)
		if err != nil {
			return explainCollectionError(err)
		}
		return app.printObject(changed)
	})
}

func newCollectionRotateCommand(app *application) *cobra.Command {
	var issuerOptions issuerFlags
	var options client.ResealOptions
	command := &cobra.Command{
		Use:   "rotate-key NAME",
		Short: "Store each document of a collection again under a new key",
		Long: `Store each document of a collection again under a new key, which every valid credential gets by itself. Revoke the others first.
Readers and writers keep running, but the store of a large document that has begun must be repeated. It needs the CA key, and refuses a collection under a hold.

Every document passes through this machine, which keeps about 1 GiB at a time, or one larger document, encrypted in --copy-directory until parity protects it again.
After an interruption or a failure, repeat the command with that directory: it repairs the documents whose holders have failed, and continues with those that remain.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return issuerOptions.runWithArchive(command.Context(), app, true, func(archive *admin.Admin, issuer *admin.Issuer) error {
				options.Directory = cmp.Or(options.Directory, filepath.Dir(issuerOptions.profilePath))
				return runKeyRotation(command.Context(), app, archive, issuer, arguments[0], options)
			})
		},
	}
	command.Flags().StringVar(&options.Directory, "copy-directory", "", "`directory` for the encrypted copies (default: that of the profile)")
	command.Flags().BoolVar(&options.RestoresAbsent, "restore-absent", false, "store the copies of the documents that a rebuilt group no longer records, although a deleted one may return")
	issuerOptions.addFlags(command)
	return command
}

func runKeyRotation(ctx context.Context, app *application, archive *admin.Admin, issuer *admin.Issuer, name string, options client.ResealOptions) error {
	var storedCount atomic.Int64
	bar := app.startProgressBar(func() progressState {
		return progressState{label: fmt.Sprintf("%d documents stored", storedCount.Load())}
	})
	options.OnStored = func(client.Info) { storedCount.Add(1) }
	options.OnFailure = func(_ string, err error) { bar.printWarning(err.Error()) }
	rotation, err := archive.RotateCollectionKey(ctx, issuer, name, options)
	bar.removeBar()
	switch {
	case err == nil:
		return app.printObject(rotation)
	case rotation.IsRotating && protocol.GetCode(err) != protocol.CodePreconditionFailed:
		return newExitError(exitRefused, errorIncomplete, "the rotation to key generation %d has stored %d documents and is unfinished, so repeat the command: %w",
			rotation.KeyGeneration, rotation.StoredCount, err)
	default:
		return explainCollectionError(err)
	}
}

// explainCollectionError keeps the guidance about documents from following an error about a collection, whose message has the next step.
func explainCollectionError(err error) error {
	if code := protocol.GetCode(err); code == protocol.CodeNotFound || code == protocol.CodePreconditionFailed {
		return newExitError(failureClasses[code].exit, errorCode(code.String()), "%w", err)
	}
	return explainOrderError(err)
}
