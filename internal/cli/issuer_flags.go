package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	"custody/internal/access/profile"
	"custody/internal/operator/admin"
)

// issuerFlags holds the flags of the commands that need the CA key.
type issuerFlags struct {
	authorityPath string
}

func (f *issuerFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.authorityPath, "ca-key", "", "`file` with the CA key (default: ca.key beside the profile)")
}

func (f *issuerFlags) loadIssuer(app *application) (*admin.Issuer, *profile.Profile, error) {
	operator, profilePath, err := app.loadProfile()
	if err != nil {
		return nil, nil, err
	}
	if f.authorityPath == "" {
		f.authorityPath = admin.Layout(filepath.Dir(profilePath)).GetAuthorityPath()
	}
	issuer, err := admin.LoadIssuer(operator, f.authorityPath)
	return issuer, operator, err
}

// loadIssuerWithContacts gives the issuer the current contacts and epoch if the archive is reachable.
func (f *issuerFlags) loadIssuerWithContacts(ctx context.Context, app *application) (*admin.Issuer, error) {
	issuer, operator, err := f.loadIssuer(app)
	if err != nil {
		return nil, err
	}
	connectContext, cancel := app.applyTimeout(ctx, admin.DefaultReplyTimeout)
	defer cancel()
	archive, err := admin.Open(connectContext, operator, admin.Options{})
	if err != nil {
		app.printNotice("The archive is not reachable, so the profile's contacts are used: %v", err)
		return issuer, ctx.Err()
	}
	defer archive.Close()
	issuer.Contacts, issuer.CurrentEpoch = archive.ChooseContacts(), archive.GetSettings().Epoch
	return issuer, nil
}
