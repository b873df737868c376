package cli

import (
	"github.com/spf13/cobra"

	"custody/client"
)

type removalReport struct {
	Name     string          `json:"name"`
	ObjectID client.ObjectID `json:"object_id"`
	Version  client.Version  `json:"version"` // The version that the name has afterwards: zero, which means absent.
}

func newRemoveCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "rm NAME|--object-id ID|--recursive PREFIX",
		Short: "Delete one document, or a directory",
		Long: `Delete NAME. This also works while the holder is unreachable: it wipes its copy when it returns.

--recursive counts the documents below the bucket or directory PREFIX, and deletes them only with --yes. There is no undo.
It deletes nothing unless it can list them all, and keeps a document that is stored meanwhile. Run it again to resume it.`,
		Args: cobra.MaximumNArgs(1),
	}
	getPrecondition := addPreconditionFlag(command)
	var objectID *client.ObjectID
	command.Flags().Func("object-id", "delete the record with this object `ID`, which a recovery left without a name", func(text string) error {
		objectID = new(client.ObjectID)
		return objectID.UnmarshalText([]byte(text))
	})
	isRecursive := command.Flags().BoolP("recursive", "r", false, "delete every document below a bucket or directory")
	isConfirmed := command.Flags().Bool("yes", false, "confirm --recursive")
	command.MarkFlagsMutuallyExclusive("recursive", "object-id")
	command.MarkFlagsMutuallyExclusive("recursive", "if-version")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (objectID == nil) == (len(arguments) == 0) {
			return newUsageError("expected either a name or --object-id")
		}
		if *isRecursive {
			return runRecursiveRemove(command.Context(), app, arguments[0], *isConfirmed)
		}
		if objectID != nil {
			return app.runWithClient(command.Context(), func(archive *client.Client) error {
				if err := archive.DeleteByID(command.Context(), *objectID, client.DeleteOptions{Precondition: getPrecondition()}); err != nil {
					return err
				}
				return app.printResult(removalReport{ObjectID: *objectID}, "Deleted object %s.", objectID)
			})
		}
		ctx, name := command.Context(), arguments[0]
		return app.runWithDocument(ctx, name, func(archive *client.Client) error {
			if err := archive.Delete(ctx, name, client.DeleteOptions{Precondition: getPrecondition()}); err != nil {
				return err
			}
			return app.printResult(removalReport{Name: name, ObjectID: archive.GetObjectID(name)}, "Deleted %s.", name)
		})
	}
	return command
}
