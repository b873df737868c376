package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"custody/internal/protocol"
)

func TestInvalidCommandLinesAreUsageErrors(t *testing.T) {
	t.Setenv(profileVariable, "")
	for _, line := range []string{
		"absent", "version extra", "version --absent", "version --timeout -1s", "version --timeout 5",
		"join", "danger --wait --clear", "stat b/k", "settings", "settings absent",
	} {
		var stdout, stderr strings.Builder
		exit := Run(t.Context(), strings.Fields(line), nil, &stdout, &stderr)
		if exit != int(exitUsage) || stdout.Len() > 0 || !strings.Contains(stderr.String(), "--help") {
			t.Errorf("%q exited with %d, stdout %q and stderr %q", line, exit, stdout.String(), stderr.String())
		}
	}
}

func TestUsageErrorsAreJSONWhereverTheFlagStands(t *testing.T) {
	for _, line := range []string{"absent --json", "version --absent --json", "version --json --absent", "version extra --json"} {
		var stdout, stderr strings.Builder
		exit := Run(t.Context(), strings.Fields(line), nil, &stdout, &stderr)
		if exit != int(exitUsage) || !strings.HasPrefix(stdout.String(), `{"error":{"code":"usage"`) {
			t.Errorf("%q exited with %d, stdout %q and stderr %q", line, exit, stdout.String(), stderr.String())
		}
	}
}

func TestErrorsMapToExitCodes(t *testing.T) {
	unknown := protocol.NewError(protocol.CodeOutcomeUnknown, "no reply")
	for _, testCase := range []struct {
		err  error
		code errorCode
		exit exitCode
	}{
		{errors.New("disk failed"), "error", 1},
		{protocol.NewError(protocol.CodeDenied, "reader"), "denied", 1},
		{fmt.Errorf("get: %w", protocol.NewError(protocol.CodeNotFound, "absent")), "not_found", 3},
		{protocol.NewError(protocol.CodeMissing, "lost"), "missing", 4},
		{context.DeadlineExceeded, "timeout", 4},
		{errors.Join(context.DeadlineExceeded, unknown), "outcome_unknown", 5},
	} {
		if code, class := classifyError(testCase.err, "custody"); code != testCase.code || class.exit != testCase.exit {
			t.Errorf("%v gave code %s and exit %d, expected %s and %d", testCase.err, code, class.exit, testCase.code, testCase.exit)
		}
	}
}

func TestListKeepsUsersTextAsText(t *testing.T) {
	type row struct {
		Name   string    `json:"name"`
		Size   int64     `json:"size" table:"size"`
		Since  time.Time `json:"since,omitzero"`
		Hidden int       `json:"hidden" table:"-"`
	}
	for isJSON, expected := range map[bool]string{
		false: "NAME          SIZE    SINCE\né<\\x1b[2J\\t\\n  2.0 kB  -\n",
		true:  `{"name":"é<\u001b[2J\t\n","size":2000,"hidden":1}` + "\n",
	} {
		var stdout strings.Builder
		app := &application{stdout: &trackedWriter{Writer: &stdout}, isJSON: isJSON}
		err := printList(app, []row{{Name: "é<\x1b[2J\t\n", Size: 2000, Hidden: 1}})
		if err != nil || !slices.Equal(strings.Fields(stdout.String()), strings.Fields(expected)) {
			t.Errorf("output is %q and error is %v, expected %q", stdout.String(), err, expected)
		}
	}
}

func TestUnknownCommandGetsSuggestionsOnOneLine(t *testing.T) {
	for line, expected := range map[string]string{
		"stauts":       `unknown command "stauts" for "custody": did you mean stat or status?`,
		"settings gte": `unknown command "gte" for "custody settings": did you mean get?`,
	} {
		var stderr strings.Builder
		if Run(t.Context(), strings.Fields(line), nil, io.Discard, &stderr); !strings.HasPrefix(stderr.String(), "custody: "+expected+"\n") {
			t.Errorf("%q printed %q, expected %q", line, stderr.String(), expected)
		}
	}
}

func TestEveryDurationFlagAcceptsDays(t *testing.T) {
	var checkCommand func(command *cobra.Command)
	flagCount := 0
	checkCommand = func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if flag.Value.Type() != "duration" {
				return
			}
			flagCount++
			if err := flag.Value.Set("30d"); err != nil || flag.Value.String() != "720h0m0s" {
				t.Errorf("%s --%s 30d is %s with the error %v", command.CommandPath(), flag.Name, flag.Value, err)
			}
		})
		for _, child := range command.Commands() {
			checkCommand(child)
		}
	}
	if checkCommand(newRootCommand(&application{stdout: &trackedWriter{}})); flagCount == 0 {
		t.Error("no flag is a duration")
	}
}
