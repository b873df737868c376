package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"custody/internal/access/profile"
	"custody/internal/operator/admin"
)

type renewalReport struct {
	Expiry           time.Time              `json:"expiry"`
	RenewedPaths     []string               `json:"renewed_paths"`
	RenewedPeerCount int                    `json:"renewed_peer_count"`
	FailedPeerCount  int                    `json:"failed_peer_count"`
	Failures         []admin.RenewalFailure `json:"failures,omitempty" table:"-"`
}

func newRenewCommand(app *application) *cobra.Command {
	var issuerOptions issuerFlags
	var lifetime time.Duration
	var stableContacts []string
	command := &cobra.Command{
		Use:   "renew [PATH...]",
		Short: "Renew certificates",
		Long: `Without arguments, renew the administrator's profile, the client.toml beside it, and every running peer.
The exit code is 4 if a peer was not reachable; repeat the command when it is back.

With arguments, renew only those client profiles, or data directories of stopped peers, in place.
Both also work after a certificate has expired. IDs and keys never change. Only --lifetime can shorten a validity.

A renewed profile gets current contacts. If all those of your own profile have left, name a running peer with --contact.
--stable-contacts lists addresses at which you keep a peer that runs with --stable-contact. A profile or invitation
that has them outlives its other contacts. Later ones get those of the administrator's profile.`,
		RunE: func(command *cobra.Command, paths []string) error {
			if err := cmp.Or(normalizeAddresses("--contact", issuerOptions.contactAddresses), normalizeAddresses("--stable-contacts", stableContacts)); err != nil {
				return err
			}
			if err := profile.ValidateStableContacts(stableContacts); err != nil {
				return newUsageError("--stable-contacts: %w", err)
			}
			return issuerOptions.runWithIssuer(command.Context(), app, func(issuer *admin.Issuer) error {
				issuer.Lifetime, issuer.KeepsLaterExpiry = lifetime, !command.Flags().Changed("lifetime")
				if command.Flags().Changed("stable-contacts") {
					issuer.StableContacts = append([]string{}, stableContacts...)
				}
				for _, err := range issuer.CheckStableContacts(command.Context()) {
					app.printNotice("warning: a stable contact does not answer: %v", err)
				}
				return runRenew(command.Context(), app, issuer, paths)
			})
		},
	}
	issuerOptions.addFlags(command)
	addLifetimeFlag(command, &lifetime)
	command.Flags().StringSliceVar(&issuerOptions.contactAddresses, "contact", nil, "`host:port` of a running peer; may be repeated")
	command.Flags().StringSliceVar(&stableContacts, "stable-contacts", nil, "`host:port,...` that replace the stable contacts of the renewed profiles; '' removes them")
	return command
}

func runRenew(ctx context.Context, app *application, issuer *admin.Issuer, paths []string) (err error) {
	report, renewsPeers := renewalReport{RenewedPaths: []string{}}, len(paths) == 0
	if renewsPeers {
		if paths, err = app.listOperatorProfiles(); err != nil {
			return err
		}
	}
	var pathErr error
	for _, path := range paths {
		switch err := issuer.RenewPath(path); {
		case renewsPeers && errors.Is(err, admin.ErrRevoked): // The caller has not named it.
			app.printNotice("warning: %v", err)
		case err != nil:
			pathErr = errors.Join(pathErr, err)
		default:
			report.RenewedPaths = append(report.RenewedPaths, path)
		}
	}
	if renewsPeers {
		report.RenewedPeerCount, report.Failures, err = renewPeers(ctx, app, issuer)
	}
	if err != nil || len(report.RenewedPaths)+report.RenewedPeerCount == 0 {
		return errors.Join(pathErr, err)
	}
	report.Expiry, report.FailedPeerCount = issuer.EarliestRenewedExpiry.UTC(), len(report.Failures)
	if err := app.printObject(report); err != nil {
		return err
	}
	for _, failure := range report.Failures {
		app.printNotice("%s: %s", failure.Peer, failure.Cause)
	}
	if pathErr != nil || report.FailedPeerCount == 0 {
		return pathErr
	}
	return newExitError(exitRefused, errorIncomplete, "%d peers keep their previous certificate: repeat the command when they are back", report.FailedPeerCount)
}

// listOperatorProfiles returns the selected profile, and the writer's profile that init wrote beside it.
func (a *application) listOperatorProfiles() ([]string, error) {
	path, err := a.getProfilePath()
	if clientPath := getProfileLayout(path).GetClientProfilePath(); admin.IsPathUsed(clientPath) {
		return []string{path, clientPath}, err
	}
	return []string{path}, err
}

// renewPeers loads the profile again, because its previous certificate may have expired.
func renewPeers(ctx context.Context, app *application, issuer *admin.Issuer) (int, []admin.RenewalFailure, error) {
	operator, _, err := app.loadProfile()
	if err != nil {
		return 0, nil, err
	}
	ctx, cancel := app.applyTimeout(ctx, 0)
	defer cancel()
	archive, err := openAdmin(ctx, operator, admin.Options{IgnoresExpiry: true})
	if err != nil {
		return 0, nil, err
	}
	defer archive.Close()
	return archive.RenewPeers(ctx, issuer)
}
