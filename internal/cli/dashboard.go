package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"custody/internal/base/textfile"
	"custody/internal/frontend/dashboard"
	"custody/internal/frontend/webserver"
)

const defaultDashboardAddress = "127.0.0.1:7098"

func newDashboardCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the operator page",
		Long: `Serve the operator page. It prints a line that starts with "ready", and runs until it is interrupted.
A non-loopback address requires TLS and a token. The page asks for the token, or reads it from URL#token=TOKEN.`,
		Args: cobra.NoArgs,
	}
	listenConfig := addListenFlags(command, defaultDashboardAddress)
	tokenPath := command.Flags().String("token-file", "", "`file` with the access token, of at least 16 characters")
	command.RunE = func(command *cobra.Command, _ []string) error {
		token, err := readDashboardToken(*tokenPath)
		if err != nil {
			return err
		}
		return app.runServer(command.Context(), *listenConfig, func(listener *webserver.Listener, connection *serverConnection) error {
			if err := dashboard.ValidateToken(token, listener.IsLoopback()); err != nil {
				return newUsageError("--token-file: %w", err)
			}
			if err := app.printLine("ready %s", listener.GetURL()); err != nil {
				return err
			}
			return connection.serveDashboard(command.Context(), listener, token)
		})
	}
	return command
}

// readDashboardToken returns an empty token if, and only if, path is empty.
func readDashboardToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	text, err := textfile.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read --token-file: %w", err)
	}
	token := strings.TrimSpace(text)
	if token == "" || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", newUsageError("--token-file %s has no valid token, expected one word of printable ASCII characters", path)
	}
	return token, nil
}

// serveDashboard returns nil when ctx ends.
func (c *serverConnection) serveDashboard(ctx context.Context, listener *webserver.Listener, token string) error {
	return dashboard.Serve(ctx, listener, dashboard.Config{Surveyor: c.admin, Catalog: c.client, Token: token, Logger: c.logger})
}
