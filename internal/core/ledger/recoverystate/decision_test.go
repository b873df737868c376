package recoverystate

import (
	"maps"
	"slices"
	"testing"

	"custody/internal/protocol"
)

// The tests use one object, whose ID is zero. Its versions are from generation 0, and the group is in generation 1.

func newVersion(version protocol.Version, state protocol.VersionState) protocol.KnownVersion {
	return protocol.KnownVersion{Record: protocol.Record{Label: protocol.Label{Version: version, Transfer: protocol.TransferID(version)}}, Verdict: state}
}

func newTombstones(tombstone protocol.Tombstone) map[protocol.ObjectID]protocol.Tombstone {
	return map[protocol.ObjectID]protocol.Tombstone{{}: tombstone}
}

func TestClassifyVersion(t *testing.T) {
	const version, candidate, withheld, obsolete = 10, protocol.VersionCandidate, protocol.VersionWithheld, protocol.VersionObsolete
	horizon, listed := []protocol.Position{version}, []protocol.KnownVersion{newVersion(version, candidate)}
	for name, test := range map[string]struct {
		known    metadata
		listed   []protocol.KnownVersion
		expected protocol.VersionState
	}{
		"label":                                 {listed: listed, expected: candidate},
		"listed within the horizon":             {known: metadata{horizons: horizon}, listed: listed, expected: candidate},
		"listed as discarded":                   {listed: []protocol.KnownVersion{newVersion(version, obsolete)}, expected: obsolete},
		"listed below a tombstone":              {known: metadata{tombstones: newTombstones(protocol.Tombstone{MinVersion: version + 1})}, listed: listed, expected: obsolete},
		"listed at a tombstone":                 {known: metadata{tombstones: newTombstones(protocol.Tombstone{MinVersion: version})}, listed: listed, expected: candidate},
		"listed below an unconfirmed delete":    {known: metadata{tombstones: newTombstones(protocol.Tombstone{Limits: protocol.VersionLimits{WithheldBelow: version + 1}})}, listed: listed, expected: withheld},
		"missing below the base":                {known: metadata{base: version + 1}, expected: obsolete},
		"missing within the horizon":            {known: metadata{horizons: horizon}, expected: obsolete},
		"missing beyond the horizon":            {known: metadata{horizons: []protocol.Position{version - 1}}, expected: candidate},
		"missing from another generation":       {known: metadata{horizons: []protocol.Position{protocol.NewPosition(1, version)}}, expected: candidate},
		"missing while its store was pending":   {known: metadata{horizons: horizon, undecided: map[protocol.CopyRef]bool{{Transfer: version}: true}}, expected: candidate},
		"missing after a fork":                  {known: metadata{horizons: horizon, forks: horizon}, expected: candidate},
		"missing before a possible fork":        {known: metadata{horizons: horizon, uncomparedBelow: version + 1}, expected: withheld},
		"missing before a missed generation":    {known: metadata{horizons: horizon, unprovenBelow: version + 1}, expected: withheld},
		"missing although another ledger lists": {known: metadata{horizons: horizon, tombstones: newTombstones(protocol.Tombstone{Limits: protocol.VersionLimits{UnprovenBelow: version + 1}})}, expected: withheld},
		"missing after a finished recovery":     {known: metadata{withheldBelow: version + 1}, expected: withheld},
	} {
		if actual := (source{test.known, test.listed}).classifyVersion(protocol.ObjectID{}, version); actual != test.expected {
			t.Errorf("%s: the state is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestDecideVersionsIgnoresTheOrderAndRepetitionOfSources(t *testing.T) {
	newLabel := func(version protocol.Version) source {
		return source{versions: []protocol.KnownVersion{newVersion(version, protocol.VersionCandidate)}}
	}
	type states = map[protocol.Version]protocol.VersionState
	alias := protocol.Label{Version: 5, Digest: protocol.Digest{1}}.GetAlias()
	for name, test := range map[string]struct {
		sources             []source
		expectedServed      protocol.Version
		expectedQuarantined states
	}{
		"a label ends no version": {[]source{newLabel(5), newLabel(7)}, 7, states{5: protocol.VersionCandidate}},
		"a missing record does":   {[]source{newLabel(5), newLabel(7), {metadata: metadata{base: 6}}}, 7, states{}},
		"uncommitted version":     {[]source{newLabel(5), newLabel(7), {metadata: metadata{uncommitted: map[protocol.CopyRef]bool{{Version: 7}: true}}}}, 5, states{7: protocol.VersionCandidate}},
		"alias":                   {[]source{newLabel(alias)}, 0, states{alias: protocol.VersionCandidate}},
		"withheld version":        {[]source{newLabel(5), {metadata: metadata{withheldBelow: 6}}}, 0, states{5: protocol.VersionWithheld}},
		"discarded version":       {[]source{newLabel(5), {versions: []protocol.KnownVersion{newVersion(5, protocol.VersionObsolete)}}}, 0, states{5: protocol.VersionObsolete}},
	} {
		reversed := slices.Clone(test.sources)
		slices.Reverse(reversed)
		for _, sources := range [][]source{test.sources, reversed, slices.Concat(reversed, test.sources)} {
			served, quarantined := decideVersions(1, sources...)
			actualServed, actualQuarantined := protocol.Version(0), states{}
			if served != nil {
				actualServed = served.Label.Version
			}
			for _, known := range quarantined {
				actualQuarantined[known.Record.Label.Version] = known.Verdict
			}
			if actualServed != test.expectedServed || !maps.Equal(actualQuarantined, test.expectedQuarantined) {
				t.Errorf("%s: version %d is served and %v are quarantined, expected %d and %v", name, actualServed, actualQuarantined, test.expectedServed, test.expectedQuarantined)
			}
		}
	}
}
