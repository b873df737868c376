package cli

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/access/profile"
	"custody/internal/frontend/webserver"
	"custody/internal/operator/admin"
)

const renewalCheckInterval = 2 * time.Second

func newGatewayCommands(app *application) []*cobra.Command {
	return []*cobra.Command{newGatewayCommand(app), newS3ConfigCommand(app), newDashboardCommand(app)}
}

// addListenFlags defines the flags of an HTTP server, and returns the configuration that parsing fills.
func addListenFlags(command *cobra.Command, defaultAddress string) *webserver.Config {
	config := &webserver.Config{}
	flags := command.Flags()
	flags.StringVar(&config.Address, "listen", defaultAddress, "`host:port` to listen on; a non-loopback address requires TLS")
	flags.StringVar(&config.CertificatePath, "tls-cert", "", "PEM `file` with the server's certificate chain")
	flags.StringVar(&config.KeyPath, "tls-key", "", "PEM `file` with the server's private key")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return config
}

// serverConnection is the connection to the archive that an HTTP server uses for its lifetime.
type serverConnection struct {
	profile *profile.Profile
	admin   *admin.Admin
	client  *client.Client
	logger  *slog.Logger
}

func (a *application) openServerConnection(ctx context.Context, profilePath string) (*serverConnection, error) {
	loaded, err := a.readProfile(profilePath)
	if err != nil {
		return nil, err
	}
	ctx, cancel := a.applyTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	opened, err := admin.Open(ctx, loaded, admin.Options{Register: getProfileLayout(profilePath).GetRegister(loaded)})
	if err != nil {
		return nil, err
	}
	if err := opened.GetSession().VerifyProfile(ctx, loaded); err != nil {
		opened.Close()
		return nil, err
	}
	logger := slog.New(slog.NewJSONHandler(a.stderr, nil))
	archive, err := client.NewFromSession(opened.GetSession(), loaded.SealingKey, client.Options{
		Timeout: a.timeout, ReportWarning: func(message string) { logger.Warn("the client reports a warning", "warning", message) },
	})
	if err != nil {
		opened.Close()
		return nil, err
	}
	connection := &serverConnection{profile: loaded, admin: opened, client: archive, logger: logger}
	go connection.followRenewals(profilePath)
	return connection, nil
}

// followRenewals adopts each renewed certificate in the profile, until the session is closed. It logs each distinct failure once.
func (c *serverConnection) followRenewals(profilePath string) {
	connection, lastFailure := c.admin.GetSession(), ""
	for ticks := time.Tick(renewalCheckInterval); ; {
		select {
		case <-connection.GetStopSignal():
			return
		case <-ticks:
		}
		if status, err := os.Stat(profilePath); err != nil || !status.Mode().IsRegular() {
			continue // A profile from a pipe or a removed disk cannot be read again.
		}
		loaded, err := profile.LoadProtected(profilePath, func() (string, error) { return c.profile.Passphrase, nil })
		if err == nil {
			err = connection.RenewCertificate(loaded.Credentials.Certificate)
		}
		if err != nil && err.Error() != lastFailure {
			lastFailure = err.Error()
			c.logger.Warn("the profile has no valid renewal of the certificate in use; run 'custody renew', or restart for other credentials", "cause", err)
		}
	}
}

func (c *serverConnection) closeSession() {
	_ = c.client.Close() // It always returns nil.
	c.admin.Close()
}

// runServer binds an address and connects to the archive of the selected profile for the duration of serve.
func (a *application) runServer(ctx context.Context, config webserver.Config, serve func(*webserver.Listener, *serverConnection) error) error {
	profilePath, err := a.getProfilePath()
	if err != nil {
		return err
	}
	listener, err := webserver.Listen(config)
	if errors.Is(err, webserver.ErrTLSRequired) {
		return newUsageError("%w", err)
	} else if err != nil {
		return err
	}
	defer listener.Close()
	connection, err := a.openServerConnection(ctx, profilePath)
	if err != nil {
		return err
	}
	defer connection.closeSession()
	return serve(listener, connection)
}
