package cli

import "github.com/spf13/cobra"

func newVolunteerCommands(*application) []*cobra.Command {
	return nil
}
