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

func (e *experiment) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, e.binary, append([]string{"--json", "--profile", e.archive.GetAdminProfilePath()}, arguments...)...)
}

func (e *experiment) runCommand(ctx context.Context, stdin []byte, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	command := e.newCommand(ctx, arguments...)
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
