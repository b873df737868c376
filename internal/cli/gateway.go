package cli

import (
	"context"

	"github.com/spf13/cobra"

	"custody/internal/frontend/gateway"
	"custody/internal/frontend/webserver"
	"custody/internal/protocol"
)

const defaultGatewayAddress = "127.0.0.1:7099"

func newGatewayCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the archive through the S3 API",
		Long: `Serve the archive through the S3 API: path-style, with SigV4 and the profile's S3 keys.
It prints a line that starts with "ready", and runs until it is interrupted.
'custody s3-config' prints the settings for S3 clients.`,
		Args: cobra.NoArgs,
	}
	listenConfig := addListenFlags(command, defaultGatewayAddress)
	hostNames := command.Flags().StringSlice("hostname", nil, "a DNS `name` of the gateway itself; needed if it begins with a bucket's name and is not in --tls-cert")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return app.runServer(command.Context(), *listenConfig, func(listener *webserver.Listener, connection *serverConnection) error {
			if err := app.printLine("ready %s", listener.GetURL()); err != nil {
				return err
			}
			return connection.serveGateway(command.Context(), listener, *hostNames...)
		})
	}
	return markAsService(command)
}

// serveGateway returns nil when ctx ends.
func (c *serverConnection) serveGateway(ctx context.Context, listener *webserver.Listener, hostNames ...string) error {
	return gateway.Serve(ctx, listener, gateway.Config{
		Client:     c.client,
		AccessKey:  c.profile.S3AccessKey,
		SecretKey:  c.profile.S3SecretKey,
		IsReadOnly: c.admin.GetSession().GetSelf().Role == protocol.RoleReader,
		HostNames:  hostNames,
		Logger:     c.logger,
	})
}
