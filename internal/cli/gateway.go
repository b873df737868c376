package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"custody/internal/frontend/gateway"
	"custody/internal/frontend/webserver"
	"custody/internal/protocol"
)

const defaultGatewayAddress = "127.0.0.1:7099"

func newGatewayCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the archive through the S3 API and a reading page",
		Long: `Serve the archive through the S3 API: path-style, with SigV4 and the profile's S3 keys.
It prints a line that starts with "ready", and runs until it is interrupted.
'custody s3-config' prints the settings for S3 clients. A browser finds the reading page at the same URL, and signs in with the same keys.`,
		Args: cobra.NoArgs,
	}
	listenConfig := addListenFlags(command, defaultGatewayAddress)
	hostNames := command.Flags().StringSlice("hostname", nil, "a DNS `name` of the gateway itself; needed if it begins with a bucket's name and is not in --tls-cert")
	logPath := command.Flags().String("access-log", "", "append one JSON line for each request to this `file`; it reveals names, searches and addresses")
	command.RunE = func(command *cobra.Command, _ []string) error {
		limitMemory()
		config := gateway.Config{HostNames: *hostNames}
		if *logPath != "" {
			file, err := os.OpenFile(*logPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
			if err != nil {
				return fmt.Errorf("open --access-log: %w", err)
			}
			defer file.Close()
			config.AccessLog = file
		}
		return app.runServer(command.Context(), *listenConfig, func(listener *webserver.Listener, connection *serverConnection) error {
			if err := app.printLine("ready %s", listener.GetURL()); err != nil {
				return err
			}
			return connection.serveGateway(command.Context(), listener, config)
		})
	}
	return markAsService(command)
}

// serveGateway adds the connection to config. It returns nil when ctx ends.
func (c *serverConnection) serveGateway(ctx context.Context, listener *webserver.Listener, config gateway.Config) error {
	config.Client, config.Logger = c.client, c.logger
	config.AccessKey, config.SecretKey = c.profile.S3AccessKey, c.profile.S3SecretKey
	config.IsReadOnly = c.admin.GetSession().GetSelf().Role == protocol.RoleReader
	return gateway.Serve(ctx, listener, config)
}
