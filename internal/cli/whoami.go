package cli

import (
	"time"

	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

type identityReport struct {
	ID          protocol.PeerID `json:"id"`
	Role        string          `json:"role"`
	Expiry      time.Time       `json:"expiry"`
	Collections []string        `json:"collections,omitempty"`
	Archive     string          `json:"archive"` // The fingerprint of its authority.
}

func newWhoamiCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "whoami",
		Short: "Print the ID, role, expiry, collections and archive fingerprint of the profile, without connecting",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			loaded, _, err := app.loadProfile()
			if err != nil {
				return err
			}
			subject, err := loaded.LoadIdentity()
			if err != nil {
				return err
			}
			credential := admin.DescribeCredential(loaded.Credentials.Certificate, "")
			report := identityReport{ID: credential.ID, Role: credential.Role, Expiry: credential.Expiry, Archive: subject.GetArchiveFingerprint()}
			for _, collection := range loaded.Collections {
				report.Collections = append(report.Collections, collection.Name)
			}
			return app.printObject(report)
		},
	}
}
