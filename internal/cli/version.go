package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"custody/internal/base/version"
)

func newVersionCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the software version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			report := struct {
				Version  string `json:"version"`
				Platform string `json:"platform"`
			}{version.Get(), runtime.GOOS + "/" + runtime.GOARCH}
			return app.printResult(report, "custody %s %s", report.Version, report.Platform)
		},
	}
}
