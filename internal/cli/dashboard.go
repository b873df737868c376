package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"custody/internal/base/textfile"
	"custody/internal/frontend/dashboard"
	"custody/internal/frontend/webpage"
	"custody/internal/frontend/webserver"
)

const defaultDashboardAddress = "127.0.0.1:7098"

func newDashboardCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the operator page",
		Long: `Serve the operator page, with an administrator's profile. It prints "ready URL#token=TOKEN", and runs until it is interrupted.
The page shows nothing without the token. A non-loopback address requires TLS.`,
		Args: cobra.NoArgs,
	}
	listenConfig := addListenFlags(command, defaultDashboardAddress)
	tokenPath := command.Flags().String("token-file", "", "`file` with the access token, of at least 16 characters (default: a new random token)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		token, err := readDashboardToken(*tokenPath)
		if err != nil {
			return err
		}
		return app.runServer(command.Context(), *listenConfig, func(listener *webserver.Listener, connection *serverConnection) error {
			if err := app.printLine("ready %s", formatDashboardURL(listener, token)); err != nil {
				return err
			}
			return connection.serveDashboard(command.Context(), listener, token)
		})
	}
	return markAsService(command)
}

// readDashboardToken returns a random token if path is empty.
func readDashboardToken(path string) (string, error) {
	if path == "" {
		return rand.Text(), nil
	}
	text, err := textfile.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read --token-file: %w", err)
	}
	token := strings.TrimSpace(text)
	if token == "" || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", newUsageError("--token-file %s has no valid token, expected one word of printable ASCII characters", path)
	}
	if err := webpage.ValidateToken(token); err != nil {
		return "", newUsageError("--token-file: %w", err)
	}
	return token, nil
}

func formatDashboardURL(listener *webserver.Listener, token string) string {
	return webpage.FormatURL(listener.GetURL(), token)
}

// serveDashboard returns nil when ctx ends.
func (c *serverConnection) serveDashboard(ctx context.Context, listener *webserver.Listener, token string) error {
	return dashboard.Serve(ctx, listener, dashboard.Config{Surveyor: c.admin, Catalog: c.client, Token: token, Logger: c.logger})
}
