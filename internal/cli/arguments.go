package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"custody/internal/base/units"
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

// explainArgumentErrors replaces the errors of cobra's validators, which call a surplus argument an unknown command, by the command's syntax.
// A validator keeps its own message by returning a usage error.
func explainArgumentErrors(validate cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		err := validate(command, arguments)
		if _, isExplained := errors.AsType[*exitError](err); err == nil || isExplained {
			return err
		}
		syntax := command.Parent().CommandPath() + " " + command.Use
		if last := len(arguments) - 1; last >= 0 && validate(command, arguments[:last]) == nil {
			return newUsageError("unexpected argument %q, expected '%s'; quote a value that contains a space", arguments[last], syntax)
		}
		return newUsageError("the arguments are %q, expected '%s'", arguments, syntax)
	}
}

// explainMissingSource adds the order of the command's arguments to err, if that says that sourcePath does not exist.
func explainMissingSource(command *cobra.Command, sourcePath string, err error) error {
	if pathErr, found := errors.AsType[*os.PathError](err); found && pathErr.Path == sourcePath && errors.Is(pathErr, os.ErrNotExist) {
		return fmt.Errorf("%w: check the path, and the order of the arguments in 'custody %s'", err, command.Use)
	}
	return err
}

// checkDestinationName refuses an S3 URL. It is a valid name in the bucket "s3:", so its document would be outside the intended bucket or collection.
func checkDestinationName(name string) error {
	if intendedName, isURL := strings.CutPrefix(name, "s3://"); isURL {
		return newUsageError("%q is a URL, expected a name such as %q", name, intendedName)
	}
	return nil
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

// durationValue is a pflag duration that also accepts the units of units.ParseDuration.
type durationValue struct{ pflag.Value }

func (v durationValue) Set(text string) error {
	value, err := units.ParseDuration(text)
	if err != nil {
		return err
	}
	return v.Value.Set(value.String())
}

// extendDurationFlag does nothing unless flag is a duration.
func extendDurationFlag(flag *pflag.Flag) {
	if flag.Value.Type() != "duration" {
		return
	}
	flag.Value = durationValue{flag.Value}
	if flag.DefValue == "0s" { // The help text omits a default of "0", whatever the type.
		flag.DefValue = "0"
	}
}

// suggestCommands returns the end of a message that names the subcommands like the argument that usageErr calls unknown, if there are any.
func suggestCommands(parent *cobra.Command, arguments []string, usageErr error) string {
	parent.SuggestionsMinimumDistance = 2 // The default of cobra, which only its own message applies.
	for _, argument := range arguments {
		if strings.HasPrefix(usageErr.Error(), fmt.Sprintf("unknown command %q", argument)) {
			if suggestions := parent.SuggestionsFor(argument); len(suggestions) > 0 {
				return ": did you mean " + strings.Join(suggestions, " or ") + "?"
			}
		}
	}
	return ""
}
