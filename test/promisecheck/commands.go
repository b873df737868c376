package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
)

// commandResult is the result of one invocation of the custody executable.
type commandResult struct {
	exitCode       int // -1 if the process did not start or was killed.
	stdout, stderr []byte
}

// commandRunner starts the custody executable with one profile.
type commandRunner struct {
	executablePath, profilePath string
	environment                 []string // Added to that of this process.
}

func (r commandRunner) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, r.executablePath, append([]string{"--json", "--profile", r.profilePath}, arguments...)...)
	command.Env = append(command.Environ(), r.environment...)
	return command
}

func (r commandRunner) runCommand(ctx context.Context, stdin []byte, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	command := r.newCommand(ctx, arguments...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return commandResult{command.ProcessState.ExitCode(), stdout.Bytes(), stderr.Bytes()}
}

// getFailure returns nil for exit code 0.
func (c commandResult) getFailure() error {
	if c.exitCode == 0 {
		return nil
	}
	getTail := func(text []byte) string { return strings.TrimSpace(string(text[max(0, len(text)-500):])) }
	return fmt.Errorf("exit code %d: %s %s", c.exitCode, getTail(c.stdout), getTail(c.stderr))
}

// decodeReport sets the fields of report that stdout or stderr has. One has the result or the error, and the other the error or nothing.
func (c commandResult) decodeReport(report any) {
	for _, output := range [][]byte{c.stdout, c.stderr} {
		_ = json.Unmarshal(output, report)
	}
}

// queryRows runs a command that must succeed, and decodes its JSON Lines.
func queryRows[Row any](ctx context.Context, e *experiment, arguments ...string) ([]Row, error) {
	result := e.runCommand(ctx, nil, arguments...)
	if err := result.getFailure(); err != nil {
		return nil, fmt.Errorf("custody %q: %w", arguments, err)
	}
	var rows []Row
	err := decodeRows(bytes.NewReader(result.stdout), func(row Row) { rows = append(rows, row) })
	return rows, err
}

func decodeRows[Row any](source io.Reader, handle func(Row)) error {
	for decoder := json.NewDecoder(source); ; {
		var row Row
		if err := decoder.Decode(&row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		handle(row)
	}
}
