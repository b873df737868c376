package cli

import (
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"custody/internal/protocol"
)

// requireFlags panics if command does not define one of the flags.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("command %s: %v", command.Name(), err))
		}
	}
}

// parseListFile parses a file, or stdin for "-", that must have at least one item.
func parseListFile[Item any](app *application, path string, parse func(io.Reader) ([]Item, error)) ([]Item, error) {
	source := app.stdin
	if path != standardStream {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	items, err := parse(source)
	if err != nil {
		return nil, newUsageError("%s: %w", path, err)
	}
	if len(items) == 0 {
		return nil, newUsageError("%s lists no peer", path)
	}
	return items, nil
}

func parseGroupID(text string) (protocol.GroupID, error) {
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, newUsageError("invalid group %q: expected a number that 'custody groups' lists", text)
	}
	return protocol.GroupID(value), nil
}
