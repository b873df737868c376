package testcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"custody/test/testassert"
)

// Command is one invocation of the custody executable. It is killed after Timeout, and when its test ends.
type Command struct {
	*exec.Cmd
	t              testing.TB
	stdout, stderr bytes.Buffer
}

// Output is the result of a Command.
type Output struct {
	ExitCode       int // -1 if a signal ended the process.
	Stdout, Stderr string

	t         testing.TB
	arguments []string
}

// NewCommand returns a command without a profile. Set its Stdin, Dir or Env before it starts.
func NewCommand(t testing.TB, arguments ...string) *Command {
	t.Helper()
	binaryPath := GetBinary(t) // Its build is no part of the command's time.
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	command := &Command{Cmd: exec.CommandContext(ctx, binaryPath, arguments...), t: t}
	command.Env = append(os.Environ(), "CUSTODY_PROFILE=")
	command.Stdout, command.Stderr = &command.stdout, &command.stderr
	return command
}

// NewCommand returns a command whose default profile is the administrator's.
func (c *Cluster) NewCommand(arguments ...string) *Command {
	c.t.Helper()
	command := NewCommand(c.t, arguments...)
	command.Env = append(command.Env, "CUSTODY_PROFILE="+c.GetAdminProfilePath())
	return command
}

// RunCommand runs a command to its end, whatever its exit code. The default profile is the administrator's.
func (c *Cluster) RunCommand(arguments ...string) Output {
	c.t.Helper()
	return c.NewCommand(arguments...).WaitForOutput()
}

// WaitForOutput starts the command unless Start was called, and waits for its end.
func (c *Command) WaitForOutput() Output {
	c.t.Helper()
	if c.Process == nil {
		testassert.RequireNoError(c.t, c.Start())
	}
	err := c.Wait()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		testassert.RequireNoError(c.t, err)
	}
	return Output{ExitCode: c.ProcessState.ExitCode(), Stdout: c.stdout.String(), Stderr: c.stderr.String(), t: c.t, arguments: c.Args[1:]}
}

// ExpectExitCode ends the test unless the command exited with expected.
func (o Output) ExpectExitCode(expected int) Output {
	o.t.Helper()
	if o.ExitCode != expected {
		o.t.Fatalf("custody %q exited with %d, expected %d\nstdout: %s\nstderr: %s", o.arguments, o.ExitCode, expected, o.Stdout, o.Stderr)
	}
	return o
}

// ParseJSONLines decodes every JSON value on the standard output of a command.
func ParseJSONLines[Row any](output Output) (rows []Row) {
	output.t.Helper()
	decoder := json.NewDecoder(strings.NewReader(output.Stdout))
	for {
		var row Row
		if err := decoder.Decode(&row); errors.Is(err, io.EOF) {
			return rows
		} else if err != nil {
			output.t.Fatalf("output of custody %q is not JSON: %v\n%s", output.arguments, err, output.Stdout)
		}
		rows = append(rows, row)
	}
}

// ParseJSON decodes the only JSON value on the standard output of a command.
func ParseJSON[Object any](output Output) Object {
	output.t.Helper()
	rows := ParseJSONLines[Object](output)
	if len(rows) != 1 {
		output.t.Fatalf("custody %q printed %d JSON values, expected 1\nstdout: %s\nstderr: %s", output.arguments, len(rows), output.Stdout, output.Stderr)
	}
	return rows[0]
}

// GetErrorCode returns the error.code that a failed command printed under --json.
func (o Output) GetErrorCode() string {
	o.t.Helper()
	return ParseJSON[struct{ Error struct{ Code string } }](o).Error.Code
}
