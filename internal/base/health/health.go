// Package health ranks findings into the verdict with which status, doctor and the dashboard begin.
package health

import (
	"cmp"
	"fmt"
	"slices"
)

// Level is the severity of a Finding.
type Level string

// The levels.
const (
	LevelOK      Level = "ok"
	LevelUnknown Level = "unknown" // The evidence is incomplete or outdated.
	LevelWarning Level = "warning"
	LevelFailed  Level = "failed"
)

var levelsBySeverity = []Level{LevelFailed, LevelWarning, LevelUnknown, LevelOK}

// Code identifies the kind of a Finding. Scripts depend on its values.
type Code string

// Finding is one condition, and what to do about it.
type Finding struct {
	Level    Level  `json:"level"`
	Code     Code   `json:"code"`
	Summary  string `json:"summary"`
	NextStep string `json:"next_step"`
}

// NewFinding returns a Finding with a formatted summary.
func NewFinding(level Level, code Code, format string, arguments ...any) Finding {
	return Finding{Level: level, Code: code, Summary: fmt.Sprintf(format, arguments...)}
}

// WithNextStep returns a copy of f with a formatted next step.
func (f Finding) WithNextStep(format string, arguments ...any) Finding {
	f.NextStep = fmt.Sprintf(format, arguments...)
	return f
}

// Verdict is the most severe finding, followed by the others in descending severity.
type Verdict struct {
	Finding
	OtherFindings []Finding `json:"other_findings,omitempty"`
}

// NewVerdict ignores zero findings and those of LevelOK. Findings of one level keep their order.
// If none remains, the verdict has LevelOK and healthySummary.
func NewVerdict(healthySummary string, findings []Finding) Verdict {
	problems := slices.DeleteFunc(slices.Clone(findings), func(f Finding) bool { return f.Level == "" || f.Level == LevelOK })
	if len(problems) == 0 {
		return Verdict{Finding: Finding{Level: LevelOK, Code: "healthy", Summary: healthySummary, NextStep: "nothing to do"}}
	}
	slices.SortStableFunc(problems, func(left, right Finding) int {
		return cmp.Compare(slices.Index(levelsBySeverity, left.Level), slices.Index(levelsBySeverity, right.Level))
	})
	return Verdict{Finding: problems[0], OtherFindings: problems[1:]}
}
