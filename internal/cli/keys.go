package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/text/unicode/norm"

	"custody/internal/base/textfile"
	"custody/internal/operator/admin"
)

const passphraseVariable = "CUSTODY_PASSPHRASE"

const passphraseHelp = "\n\nThe passphrase comes from --passphrase-file, else from $" + passphraseVariable + ", else from the terminal.\nWhite space at its ends is ignored."

func newKeysCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "keys", Short: "Back up or restore the archive's keys"}
	command.AddCommand(newKeysBackupCommand(app), newKeysRestoreCommand(app))
	return command
}

func newKeysBackupCommand(app *application) *cobra.Command {
	var issuerOptions issuerFlags
	var outputPath, passphrasePath string
	command := &cobra.Command{
		Use:   "backup --out FILE",
		Short: "Write the CA, sealing and order keys to one passphrase-protected file",
		Long: "Write the CA key, the administrator's profile with the sealing and order keys, and the list of credentials to one file in the age format.\n" +
			"Without the sealing key no document can be read again. The file also restores the keys of every collection, present or future." + passphraseHelp,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			passphrase, err := app.readPassphrase(passphrasePath, "Passphrase: ", "Repeat the passphrase: ")
			if err != nil {
				return err
			}
			err = issuerOptions.runWithIssuer(command.Context(), app, func(issuer *admin.Issuer) error {
				return issuer.WriteKeyBackup(outputPath, passphrase)
			})
			if err != nil {
				return err
			}
			return app.printResult(map[string]string{"path": outputPath}, "Wrote %s. Keep it apart from this machine and from its passphrase.", outputPath)
		},
	}
	issuerOptions.addFlags(command)
	command.Flags().StringVar(&outputPath, "out", "", "backup `file` to create")
	command.Flags().StringVar(&passphrasePath, "passphrase-file", "", "`file` whose first line is the passphrase")
	requireFlags(command, "out")
	return command
}

func (a *application) readPassphrase(path string, prompts ...string) (string, error) {
	return a.selectPassphrase(path, passphraseVariable, prompts...)
}

// selectPassphrase returns the passphrase in NFC and without surrounding white space, because
// a difference that the user cannot see would make a backup impossible to restore.
func (a *application) selectPassphrase(path, variable string, prompts ...string) (passphrase string, err error) {
	if path != "" {
		passphrase, err = textfile.ReadFile(path)
		passphrase, _, _ = strings.Cut(passphrase, "\n")
	} else if passphrase = os.Getenv(variable); passphrase == "" {
		passphrase, err = a.promptForPassphrase(prompts)
	}
	return norm.NFC.String(strings.TrimSpace(passphrase)), err
}

// findTerminal returns the standard input, or nil if that is no terminal.
func (a *application) findTerminal() *os.File {
	if file, isFile := a.stdin.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		return file
	}
	return nil
}

// promptForPassphrase asks once for each prompt, and requires equal answers.
func (a *application) promptForPassphrase(prompts []string) (string, error) {
	terminal := a.findTerminal()
	if terminal == nil {
		return "", newUsageError("no passphrase: pass --passphrase-file, set %s, or run the command in a terminal", passphraseVariable)
	}
	var passphrase string
	for index, prompt := range prompts {
		_, _ = a.stderr.Write([]byte(prompt))
		typed, err := term.ReadPassword(int(terminal.Fd()))
		a.printNotice("")
		if err != nil {
			return "", err
		}
		if index > 0 && string(typed) != passphrase {
			return "", newUsageError("the two passphrases differ")
		}
		passphrase = string(typed)
	}
	return passphrase, nil
}
