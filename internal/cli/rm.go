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
		Use:   "rm NAME|--object-id ID",
		Short: "Delete one document",
		Long:  "Delete NAME. This also works while the holder is unreachable: it wipes its copy when it returns.",
		Args:  cobra.MaximumNArgs(1),
	}
	getPrecondition := addPreconditionFlag(command)
	var objectID *client.ObjectID
	command.Flags().Func("object-id", "delete the record with this object `ID`, which a recovery left without a name", func(text string) error {
		objectID = new(client.ObjectID)
		return objectID.UnmarshalText([]byte(text))
	})
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if (objectID == nil) == (len(arguments) == 0) {
			return newUsageError("expected either a name or --object-id")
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
