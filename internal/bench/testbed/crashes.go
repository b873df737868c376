package testbed

import "regexp"

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)`)

// FindCrash returns a peer's log from its first panic, fatal error or data race on, or nil if it has none.
func FindCrash(log []byte) []byte {
	if match := crashPattern.FindIndex(log); match != nil {
		return log[match[0]:]
	}
	return nil
}
