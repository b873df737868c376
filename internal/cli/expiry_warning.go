package cli

import (
	"os"

	"github.com/spf13/cobra"

	"custody/internal/access/identity"
)

// warnAboutProfileExpiry leaves the errors of an invalid profile to the command. It skips a pipe, which can be read only once.
func (a *application) warnAboutProfileExpiry(path string) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return
	}
	if loaded, err := a.readProfile(path); err == nil {
		a.warnAboutExpiry(loaded.Credentials.Certificate)
	}
}

// warnAboutPeerExpiry does nothing unless command has a valid --data-dir.
func (a *application) warnAboutPeerExpiry(command *cobra.Command) {
	if path, err := command.Flags().GetString("data-dir"); err == nil {
		if opened, err := (&dataDirectoryFlag{path: path}).openDirectory(); err == nil {
			a.warnAboutExpiry(opened.Identity.GetCertificate())
		}
	}
}

// warnAboutExpiry prints at most one warning in an invocation.
func (a *application) warnAboutExpiry(certificate string) {
	if description, err := identity.DescribeCertificate(certificate); err == nil && description.GetExpiryWarning() != "" {
		a.expiryWarning.Do(func() { a.printNotice("warning: %s", description.GetExpiryWarning()) })
	}
}
