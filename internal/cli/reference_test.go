package cli

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const referencePath = "../../docs/cli.md"

var flagPattern = regexp.MustCompile(`--[a-z][a-z-]*`)

// sharedFlags are described once for a whole table of the reference.
var sharedFlags = map[string]bool{"data-dir": true, "reply-timeout": true}

func readReference(t *testing.T) string {
	t.Helper()
	text, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestReferenceListsEveryCommandAndFlag(t *testing.T) {
	reference := readReference(t)
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		for _, child := range command.Commands() {
			checkCommand(child)
		}
		if !command.HasSubCommands() {
			checkSynopsis(t, reference, command)
		}
	}
	checkCommand(newRootCommand(&application{stdout: &trackedWriter{}}))
}

// checkSynopsis compares the flags in the first cell of the command's row with those that it defines.
func checkSynopsis(t *testing.T, reference string, command *cobra.Command) {
	t.Helper()
	name := strings.TrimPrefix(command.CommandPath(), "custody ")
	synopsis := regexp.MustCompile("(?m)^\\| `" + name + "( [^`]*)?`").FindString(reference)
	if synopsis == "" {
		t.Errorf("%s has no row for the command %q", referencePath, name)
		return
	}
	documented := map[string]bool{}
	for _, text := range flagPattern.FindAllString(synopsis, -1) {
		if documented[text[2:]] = true; command.Flags().Lookup(text[2:]) == nil {
			t.Errorf("%s lists %s for %q, which has no such flag", referencePath, text, name)
		}
	}
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		// The reference leaves the flags of the benchmark to its help text.
		if !documented[flag.Name] && !sharedFlags[flag.Name] && command.Parent().Name() != "bench" {
			t.Errorf("%s lacks --%s for %q", referencePath, flag.Name, name)
		}
	})
}

func TestReferenceListsEveryErrorCodeWithItsExitCode(t *testing.T) {
	reference := readReference(t)
	for code, class := range failureClasses {
		if !regexp.MustCompile(fmt.Sprintf("(?m)^\\| %d \\|.*`%s`", class.exit, code)).MatchString(reference) {
			t.Errorf("%s does not list %s with exit code %d", referencePath, code, class.exit)
		}
	}
}
