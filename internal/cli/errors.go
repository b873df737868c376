package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"custody/client"
	"custody/internal/protocol"
)

type exitCode int

const (
	exitDone exitCode = iota
	exitFailure
	exitUsage
	exitNotFound
	exitRefused
	exitOutcomeUnknown
)

const exitCodeHelp = `Exit codes:
  0  done
  1  other error, or audit found a violation
  2  usage
  3  not found, confirmed by a witness majority
  4  refused for now and nothing changed, or a listing or audit is incomplete
  5  the outcome of a write is unknown, or it is visible but unprotected`

// errorCode is the value of error.code in JSON output: the name of a protocol.Code, or one of the constants.
type errorCode string

const (
	errorOther       errorCode = "error"
	errorUsage       errorCode = "usage"
	errorTimeout     errorCode = "timeout"
	errorInterrupted errorCode = "interrupted"
	errorIncomplete  errorCode = "incomplete"
	errorViolation   errorCode = "violation"
	errorCheckFailed errorCode = "check_failed"
	// errorUnprotected means that a store is visible, and the wait for its parity has failed.
	errorUnprotected errorCode = "unprotected"
)

// exitError is a failure whose exit code and error.code the command chose. Its message includes the next step.
type exitError struct {
	exit  exitCode
	code  errorCode
	cause error
}

func (e *exitError) Error() string { return e.cause.Error() }

func (e *exitError) Unwrap() error { return e.cause }

// newExitError is for failures that no protocol.Code describes. Other errors need only be returned.
func newExitError(exit exitCode, code errorCode, format string, arguments ...any) error {
	return &exitError{exit: exit, code: code, cause: fmt.Errorf(format, arguments...)}
}

func newUsageError(format string, arguments ...any) error {
	return newExitError(exitUsage, errorUsage, format, arguments...)
}

// failureClass is what the command line reports about a kind of failure.
type failureClass struct {
	exit     exitCode
	nextStep string
}

const repairStep = "Reconnect the holder's disk, or store the document again with a writer's profile and 'custody import --repair-only'."

var failureClasses = map[protocol.Code]failureClass{
	protocol.CodeInvalid:            {exitUsage, ""},
	protocol.CodeDenied:             {exitFailure, "If the cause is the profile, whose role 'custody whoami' shows, ask the administrator for new credentials."},
	protocol.CodeNotFound:           {exitNotFound, "'custody ls' lists the names that exist."},
	protocol.CodePreconditionFailed: {exitFailure, "Nothing changed. 'custody stat NAME' shows the current version."},
	protocol.CodeNoMajority:         {exitRefused, "Retry later. 'custody groups' shows the groups that lack a majority."},
	protocol.CodeNotWitness:         {exitRefused, "Retry later."},
	protocol.CodeUnreachable:        {exitRefused, "Check the network connection and that the peers are running, then retry."},
	protocol.CodeHolderUnreachable:  {exitRefused, "Retry when the holder is back, or store the document again with a writer's profile and 'custody import --repair-only --force'. 'custody ls --stranded' lists such objects."},
	protocol.CodeOverloaded:         {exitRefused, "Retry later."},
	protocol.CodeIneligible:         {exitRefused, "Retry later. 'custody peers' shows the state of each peer."},
	protocol.CodeNoReceiver:         {exitRefused, "Add peers or free their storage. 'custody peers' shows the state of each peer."},
	protocol.CodeSuperseded:         {exitRefused, "Retry."},
	protocol.CodeOutcomeUnknown:     {exitOutcomeUnknown, "Check with 'custody stat NAME'. The write may still apply, so repeat it only with --if-version."},
	protocol.CodeMissing:            {exitRefused, repairStep},
	protocol.CodeCorrupt:            {exitRefused, repairStep},
	protocol.CodeHolderRevoked:      {exitRefused, "Store the document again with a writer's profile and 'custody import --repair-only'."},
	protocol.CodeUnrecovered:        {exitRefused, "Ask the administrator to complete 'custody recover-group'. If that lists a kept copy of the document, it must be saved or discarded."},
	protocol.CodeNotHolder:          {exitRefused, "'custody stat NAME' shows the current holder."},
}

// classifyError maps every error to its error.code, exit code and next step.
func classifyError(err error, commandPath string) (errorCode, failureClass) {
	if chosen, found := errors.AsType[*exitError](err); found {
		if chosen.exit == exitUsage {
			return chosen.code, failureClass{exitUsage, fmt.Sprintf("See '%s --help'.", commandPath)}
		}
		return chosen.code, failureClass{exit: chosen.exit}
	}
	if errors.Is(err, client.ErrUnconfirmed) {
		return errorUnprotected, failureClass{exitOutcomeUnknown, "Store it again once the cause is removed. 'custody stat NAME' shows whether parity protects it by then."}
	}
	code := protocol.GetCode(err)
	if class, found := failureClasses[code]; found {
		return errorCode(code.String()), class
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return errorTimeout, failureClass{exitRefused, "Retry, or raise --timeout."}
	case errors.Is(err, context.Canceled):
		return errorInterrupted, failureClass{exit: exitFailure}
	}
	return errorOther, failureClass{exit: exitFailure}
}

// errorReport is the JSON form of an error.
type errorReport struct {
	Code     errorCode `json:"code"`
	Message  string    `json:"message"`
	NextStep string    `json:"next_step"`
}

// reportError prints err and returns its exit code. With --json the error goes
// to stdout, unless the command has already written its result there.
func (a *application) reportError(command *cobra.Command, err error) exitCode {
	code, class := classifyError(err, command.CommandPath())
	if class.exit == exitRefused && errors.Is(err, context.Canceled) && command.Root().Context().Err() != nil { // A signal has caused the refusal.
		code, class = errorInterrupted, failureClass{exit: exitFailure}
	}
	if !a.isJSON {
		a.printNotice("custody: %v", err)
		if class.nextStep != "" {
			a.printNotice("%s", class.nextStep)
		}
		return class.exit
	}
	destination := a.stderr
	if !a.stdout.isUsed.Load() {
		destination = a.stdout
	}
	_ = newJSONEncoder(destination).Encode(map[string]errorReport{"error": {code, err.Error(), class.nextStep}})
	return class.exit
}
