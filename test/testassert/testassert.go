// Package testassert holds the assertions on errors that the tests of all packages share. Each ends the test if it fails.
package testassert

import (
	"errors"
	"os"
	"strings"
	"testing"

	"custody/internal/protocol"
)

// RequireNoError requires that err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireValue returns value, and panics if err is not nil. It has no testing.TB, so that a call can supply both arguments.
func RequireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// RequireErrorIs requires that err matches expected, as by errors.Is.
func RequireErrorIs(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// RequireErrorText requires that the message of err contains expected.
func RequireErrorText(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one that contains %q", err, expected)
	}
}

// RequireCode requires that err has the protocol code expected.
func RequireCode(t testing.TB, err error, expected protocol.Code) {
	t.Helper()
	if code := protocol.GetCode(err); code != expected {
		t.Fatalf("error is %v with code %s, expected code %s", err, code, expected)
	}
}

// SkipOutsideCI ends a test for which the machine lacks a tool or a privilege. It fails the test if the variable CI is "true".
func SkipOutsideCI(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatalf("no test may be skipped when CI is true: "+format, arguments...)
	}
	t.Skipf(format, arguments...)
}

// ExpectKnownIssue ends a test that is expected to fail. The test has run its case, and violation describes the broken
// promise that it observed. A nil violation fails the test, because docs/known-issues.md then lists an issue that does not exist.
func ExpectKnownIssue(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("the known issue did not occur: assert the promise instead, and delete the issue from docs/known-issues.md")
	}
	t.Logf("expected failure: %v", violation)
}
