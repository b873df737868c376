package cli

import (
	"github.com/spf13/cobra"

	"custody/internal/protocol"
)

type inspectedCopy struct {
	ObjectID   protocol.ObjectID   `json:"object_id"`
	Kind       protocol.ObjectKind `json:"kind"`
	TransferID protocol.TransferID `json:"transfer_id"`
	Version    protocol.Version    `json:"version"`
	Group      protocol.GroupID    `json:"group"`
	Size       int64               `json:"size"`
	Path       string              `json:"path"`
	Offset     int64               `json:"offset"`
}

func newInspectCommand(app *application) *cobra.Command {
	var directory dataDirectoryFlag
	command := &cobra.Command{
		Use:   "inspect",
		Short: "List every readable copy on a peer's disk, from the files alone",
		Long: `List every readable copy on a peer's disk, from the files alone. The peer may be running or stopped.
Each copy is decrypted with its local key and authenticated. Those that fail are named on standard error.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return runInspect(app, &directory) },
	}
	directory.addFlag(command)
	return command
}

func runInspect(app *application, flag *dataDirectoryFlag) error {
	directory, err := flag.openDirectory()
	if err != nil {
		return err
	}
	scan, err := directory.ScanCopies(true)
	if err != nil {
		return err
	}
	for _, found := range scan.Unreadable {
		app.printNotice("not listed: the copy of object %s is %s", found.Label.Object, found.Damage)
	}
	if scan.DamagedLabelCount > 0 {
		app.printNotice("not listed: %d damaged labels", scan.DamagedLabelCount)
	}
	rows := make([]inspectedCopy, len(scan.Copies))
	for index, found := range scan.Copies {
		rows[index] = inspectedCopy{
			ObjectID: found.Label.Object, Kind: found.Label.Object.GetKind(), TransferID: found.Label.Transfer, Version: found.Label.Version,
			Group: found.Group, Size: found.Label.Size, Path: found.Path, Offset: found.Offset,
		}
	}
	return printList(app, rows)
}
