package cli

import (
	"io"
	"strings"
	"testing"
)

func TestWrongArgumentsNameTheExpectedOnes(t *testing.T) {
	t.Setenv(profileVariable, "")
	t.Chdir(t.TempDir())
	for _, testCase := range []struct {
		line     string
		exit     exitCode
		expected string
	}{
		{"join --invite f --max-storage 10 GB", exitUsage, `unexpected argument "GB", expected 'custody join --invite FILE'; quote a value`},
		{"get letters/a", exitUsage, `the arguments are ["letters/a"], expected 'custody get NAME FILE'`},
		{"collection create", exitUsage, `expected 'custody collection create NAME'`},
		{"revoke", exitUsage, "expected an ID or --peers FILE"},
		{"put a.txt letters/a.txt", exitFailure, "the order of the arguments in 'custody put NAME FILE'"},
		{"import scans letters/1974", exitFailure, "the order of the arguments in 'custody import DIRECTORY PREFIX'"},
		{"put s3://letters/a -", exitUsage, `"s3://letters/a" is a URL, expected a name such as "letters/a"`},
		{"import . s3://letters", exitUsage, `"s3://letters" is a URL, expected a name such as "letters"`},
	} {
		var stderr strings.Builder
		exit := Run(t.Context(), strings.Fields(testCase.line), strings.NewReader("text"), io.Discard, &stderr)
		if exit != int(testCase.exit) || !strings.Contains(stderr.String(), testCase.expected) {
			t.Errorf("%q exited with %d and stderr %q, expected %d and %q", testCase.line, exit, stderr.String(), testCase.exit, testCase.expected)
		}
	}
}
