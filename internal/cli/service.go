package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"custody/internal/base/fsutil"
	"custody/internal/peer/systemd"
	"custody/internal/storage/datadir"
)

// userUnitLink is where 'systemctl --user enable' links packaging/custody.service, relative to the home directory.
const userUnitLink = ".config/systemd/user/default.target.wants/custody.service"

type serviceReport struct {
	Files []string `json:"files"`
}

func newServiceCommand(app *application) *cobra.Command {
	var directory dataDirectoryFlag
	var root string
	installCommand := &cobra.Command{
		Use:   "install",
		Short: "Start the peer with the machine, and hand off before a shutdown or suspend",
		Long: `Install and start a systemd service that runs the peer as the owner of its data directory. Run it with sudo.

A shutdown waits up to 10 minutes for the handoffs, and a suspend up to 1 minute. Repeating the command is safe.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runServiceInstall(command.Context(), app, &directory, root)
		},
	}
	directory.addFlag(installCommand)
	uninstallCommand := &cobra.Command{
		Use:   "uninstall",
		Short: "Stop the peer, and remove the service; the data directory stays",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runServiceUninstall(command.Context(), app, root)
		},
	}
	command := &cobra.Command{Use: "service", Short: "Run the peer as a service of this machine (Linux)"}
	for _, child := range []*cobra.Command{installCommand, uninstallCommand} {
		child.Flags().StringVar(&root, "root", "", "change only the files below this `directory`, such as a system image, and run no command")
		command.AddCommand(child)
	}
	return command
}

func openSystem(root string) (systemd.System, error) {
	if root != "" {
		return systemd.System{Root: root}, nil
	}
	return systemd.OpenRunningSystem()
}

func runServiceInstall(ctx context.Context, app *application, flag *dataDirectoryFlag, root string) error {
	system, err := openSystem(root)
	if err != nil {
		return err
	}
	// Under sudo the default directory would be that of root.
	if volunteer, err := user.LookupId(os.Getenv("SUDO_UID")); err == nil && flag.path == "" && os.Getenv(dataDirectoryVariable) == "" {
		flag.path = datadir.GetPathInHome(volunteer.HomeDir)
	}
	directory, err := flag.openDirectory()
	if err != nil {
		return err
	}
	service, err := describeService(directory)
	if err != nil {
		return err
	}
	files, err := system.InstallService(ctx, service)
	if err != nil {
		return err
	}
	return app.printResult(serviceReport{files}, "Installed the service for %s.\nCheck the peer with '%s', and read its log with 'journalctl -u custody'.",
		service.DataDirectory, flag.formatCommand("doctor"))
}

// describeService refuses what would only make the service fail at each of its starts.
func describeService(directory *datadir.Directory) (systemd.Service, error) {
	_, configErr := directory.ReadConfig()
	executable, executableErr := os.Executable()
	path, pathErr := filepath.Abs(directory.Path)
	userID, isFound := fsutil.FindUnprivilegedOwner(directory.GetIdentityPath())
	if !isFound {
		userID = os.Getuid()
	}
	if owner, err := user.LookupId(strconv.Itoa(userID)); err == nil {
		if _, err := os.Lstat(filepath.Join(owner.HomeDir, userUnitLink)); err == nil {
			return systemd.Service{}, fmt.Errorf("a user unit of %s already starts a peer: as that user, run 'systemctl --user disable --now custody', and repeat this command", owner.Username)
		}
	}
	return systemd.Service{Executable: executable, DataDirectory: path, UserID: userID}, errors.Join(configErr, executableErr, pathErr)
}

func runServiceUninstall(ctx context.Context, app *application, root string) error {
	system, err := openSystem(root)
	if err != nil {
		return err
	}
	files, err := system.UninstallService(ctx)
	if err != nil {
		return err
	}
	if len(files) == 0 {
		return app.printResult(serviceReport{[]string{}}, "The service is not installed.")
	}
	return app.printResult(serviceReport{files}, "Removed the service. The data directory stays, and 'custody inspect' lists any document in it.")
}
