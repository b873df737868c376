package cli

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/network/session"
	"custody/internal/operator/admin"
	"custody/internal/operator/roster"
)

// issuerFlags holds the flags of the commands that need the CA key.
type issuerFlags struct {
	authorityPath    string
	contactAddresses []string // Running peers that precede the contacts of the profile.
	profilePath      string   // Set by loadIssuer.
}

func (f *issuerFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.authorityPath, "ca-key", "", "`file` with the CA key (default: ca.key beside the profile)")
}

func (f *issuerFlags) loadIssuer(app *application) (*admin.Issuer, *profile.Profile, error) {
	operator, profilePath, err := app.loadProfile()
	if err != nil {
		return nil, nil, err
	}
	f.profilePath = profilePath
	if f.authorityPath == "" {
		f.authorityPath = getProfileLayout(profilePath).GetAuthorityPath()
	}
	issuer, err := admin.LoadIssuer(operator, f.authorityPath)
	if err != nil {
		return nil, nil, err
	}
	issuer.Register, issuer.ReadProfile = getProfileLayout(profilePath).GetRegister(operator), app.readProfile
	return issuer, operator, nil
}

// getProfileLayout returns the directory of a profile, which also has the register and, by default, the CA key.
func getProfileLayout(profilePath string) admin.Layout {
	return admin.Layout(filepath.Dir(profilePath))
}

// runWithIssuer also works offline. If the archive is reachable, the issuer has
// the current contacts and epoch, and the register's clients and the keys that they lack are published after run.
func (f *issuerFlags) runWithIssuer(ctx context.Context, app *application, run func(*admin.Issuer) error) error {
	return f.runWithArchive(ctx, app, false, func(_ *admin.Admin, issuer *admin.Issuer) error { return run(issuer) })
}

// runWithArchive is runWithIssuer with the connection. That is nil if the archive is not reachable, which isRequired makes an error.
func (f *issuerFlags) runWithArchive(ctx context.Context, app *application, isRequired bool, run func(*admin.Admin, *admin.Issuer) error) error {
	issuer, operator, err := f.loadIssuer(app)
	if err != nil {
		return err
	}
	timeout := admin.DefaultReplyTimeout
	if isRequired {
		timeout = connectTimeout
	}
	connectContext, cancel := app.applyTimeout(ctx, timeout)
	defer cancel()
	if err := issuer.AddContacts(connectContext, f.contactAddresses); err != nil {
		return err
	}
	archive, err := admin.Open(connectContext, operator, admin.Options{Register: issuer.Register})
	if ctx.Err() == nil && err != nil && !isRequired {
		app.printNotice("The archive is not reachable, so the profile's contacts are used: %v", err)
		return run(nil, issuer)
	} else if err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	defer archive.Close()
	// An unavailable group does not stop the command, which may be needed to repair it. Its certificates then lack the check too.
	switch err := archive.GetSession().VerifyIssuerProfile(connectContext, operator); {
	case errors.Is(err, session.ErrWrongProfile), err != nil && isRequired:
		return err
	case err != nil:
		app.printNotice("warning: %v", err)
	default:
		issuer.ConfirmKeys()
	}
	issuer.Contacts, issuer.CurrentEpoch = archive.ChooseContacts(), archive.GetSettings().Epoch
	issuer.ListUnnamedPeers, issuer.IsRevoked, issuer.HasCurrentContacts = archive.ListUnnamedPeers, archive.IsCredentialRevoked, true
	runErr := run(archive, issuer) // An incomplete command has issued credentials too.
	publishContext, cancel := app.applyTimeout(ctx, admin.DefaultReplyTimeout)
	defer cancel()
	if err := archive.PublishKeyGrants(publishContext, issuer); err != nil {
		app.printNotice("warning: a credential may lack the keys of a collection until a later 'custody renew' reaches the archive: %v", err)
	}
	if err := archive.PublishCredentials(publishContext); err != nil {
		app.printNotice("warning: other administrators may not see the newest credentials until a later command of this profile reaches the archive: %v", err)
	}
	return runErr
}

// addLifetimeFlag defines and validates --lifetime.
func addLifetimeFlag(command *cobra.Command, lifetime *time.Duration) {
	command.Flags().DurationVar(lifetime, "lifetime", identity.DefaultLifetime, "validity of the new certificates, such as 30d")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *lifetime < time.Minute {
			return newUsageError("--lifetime is %s, expected at least 1m", *lifetime)
		}
		return nil
	}
}

// normalizeAddresses validates the host:port values of a flag, and replaces each by its canonical form.
func normalizeAddresses(flagName string, addresses []string) (err error) {
	for index, address := range addresses {
		if addresses[index], _, err = roster.ParseAddress(address); err != nil {
			return newUsageError("%s: %w", flagName, err)
		}
	}
	return nil
}
