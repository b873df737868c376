package cli

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"custody/internal/access/profile"
)

const profilePassphraseVariable = "CUSTODY_PROFILE_PASSPHRASE"

func newPassphraseCommand(app *application) *cobra.Command {
	var passphrasePath string
	setCommand := &cobra.Command{
		Use:   "set",
		Short: "Encrypt the profile under a new passphrase",
		Long: "Encrypt the profile under a new passphrase. Every command then asks for it on the terminal, or reads $" + profilePassphraseVariable + ".\n" +
			"Earlier copies of the file, and an administrator's ca.key, stay unprotected." + passphraseHelp,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return app.replacePassphrase(func() (string, error) {
				passphrase, err := app.readPassphrase(passphrasePath, "New passphrase: ", "Repeat the new passphrase: ")
				if err != nil {
					return "", err
				}
				return passphrase, profile.ValidatePassphrase(passphrase)
			})
		},
	}
	setCommand.Flags().StringVar(&passphrasePath, "passphrase-file", "", "`file` whose first line is the new passphrase")
	removeCommand := &cobra.Command{
		Use: "remove", Short: "Store the profile without a passphrase", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return app.replacePassphrase(func() (string, error) { return "", nil })
		},
	}
	command := &cobra.Command{Use: "passphrase", Short: "Set or remove the passphrase of the profile"}
	command.AddCommand(setCommand, removeCommand)
	return command
}

// replacePassphrase follows a symbolic link, whose target would otherwise keep the keys unprotected.
func (a *application) replacePassphrase(getPassphrase func() (string, error)) error {
	loaded, path, err := a.loadProfile()
	if err != nil {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	if loaded.Passphrase, err = getPassphrase(); err != nil {
		return err
	}
	if err := loaded.Save(path); err != nil {
		return err
	}
	return a.printResult(map[string]any{"path": path, "has_passphrase": loaded.Passphrase != ""}, "Wrote %s.", path)
}

// getPassphraseSource returns the function that supplies the passphrase of the profile at path. It asks at most once in an invocation.
func (a *application) getPassphraseSource(path string) func() (string, error) {
	source, _ := a.passphraseSources.LoadOrStore(path, sync.OnceValues(func() (string, error) {
		if os.Getenv(profilePassphraseVariable) == "" && a.findTerminal() == nil {
			return "", newUsageError("%w: set %s, or run the command in a terminal", profile.ErrPassphraseRequired, profilePassphraseVariable)
		}
		return a.selectPassphrase("", profilePassphraseVariable, "Passphrase of "+escapeText(path)+": ")
	}))
	return source.(func() (string, error))
}

// readProfile asks for the passphrase if the profile has one.
func (a *application) readProfile(path string) (*profile.Profile, error) {
	return profile.LoadProtected(path, a.getPassphraseSource(path))
}
