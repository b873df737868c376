package cli

import (
	"strings"

	"custody/internal/base/health"
)

// printVerdict prints each finding with its next step, and a blank line. It prints nothing with --json.
func (a *application) printVerdict(verdict health.Verdict) error {
	if a.isJSON {
		return nil
	}
	for _, finding := range append([]health.Finding{verdict.Finding}, verdict.OtherFindings...) {
		if err := a.printLine("%s: %s.\n  Next step: %s.", strings.ToUpper(string(finding.Level)), finding.Summary, finding.NextStep); err != nil {
			return err
		}
	}
	return a.printLine("")
}
