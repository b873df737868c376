package testassert

import (
	"runtime"
	"sync"
	"testing"
)

// outcomeRecorder records how a test ended.
type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Fatalf(string, ...any) { r.outcome = "failed"; runtime.Goexit() }
func (r *outcomeRecorder) Skipf(string, ...any)  { r.outcome = "skipped"; runtime.Goexit() }

func TestMissingPrerequisiteFailsOnlyInCI(t *testing.T) {
	for value, expected := range map[string]string{"true": "failed", "": "skipped"} {
		t.Setenv("CI", value)
		recorder := &outcomeRecorder{TB: t}
		var test sync.WaitGroup
		test.Go(func() { SkipOutsideCI(recorder, "the tool is missing") })
		if test.Wait(); recorder.outcome != expected {
			t.Errorf("with CI=%q the outcome is %q, expected %q", value, recorder.outcome, expected)
		}
	}
}
