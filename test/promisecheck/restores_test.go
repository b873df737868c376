package main

import (
	"slices"
	"testing"

	"custody/client"
)

func TestPutMayHaveOnlyTheVersionsThatItAnnounces(t *testing.T) {
	for description, testCase := range map[string]struct {
		strandedVersions []client.Version
		version          client.Version
		isLinearizable   bool
	}{
		"no announcement":                  {nil, 7, false},
		"an announced store":               {[]client.Version{5}, 7, true},
		"an announced store of no outcome": {[]client.Version{5}, 5, true},
		"the store of another version":     {[]client.Version{6}, 7, false},
	} {
		put := operation{interval: interval{0, 10}, Kind: kindPut, Outcome: outcomeOK, Digest: "a", Version: testCase.version, strandedVersions: testCase.strandedVersions}
		reads := []operation{
			{interval: interval{1, 2}, Kind: kindGet, Outcome: outcomeOK, Digest: "a", Version: 5},
			{interval: interval{11, 12}, Kind: kindGet, Outcome: outcomeOK, Digest: "a", Version: 7},
		}
		if violations := checkLinearizability(&record{Operations: slices.Concat(splitStores(put), reads)}); (len(violations) == 0) != testCase.isLinearizable {
			t.Errorf("%s: the violations are %q, expected none: %t", description, violations, testCase.isLinearizable)
		}
	}
}
