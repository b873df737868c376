package routing

import (
	"testing"

	"custody/internal/protocol"
)

func TestGatheredListingIsRefusedIfTheClientKnowsBetter(t *testing.T) {
	const gatherer, route = 1, 10
	for name, scenario := range map[string]struct {
		inform   func(*viewer)
		expected protocol.Code
	}{
		"nothing":            {func(*viewer) {}, protocol.CodeOK},
		"a newer generation": {func(v *viewer) { v.generations[0] = 1 }, protocol.CodeNotWitness},
		"a newer route":      {func(v *viewer) { v.recordUse(0).routePosition = route + 1 }, protocol.CodeNotWitness},
		"a revoked gatherer": {func(v *viewer) { v.retired[gatherer] = true }, protocol.CodeNotWitness},
	} {
		f, code := newClientFixture(), protocol.CodeInternal
		scenario.inform(f.viewer)
		f.AcceptGathered(gatherer, []protocol.GroupID{0}, &protocol.GatheredRecords{Routes: []protocol.Position{route}}, f.now, func(err error) { code = protocol.GetCode(err) })
		if code != scenario.expected {
			t.Errorf("the client knows %s, and the code is %s, expected %s", name, code, scenario.expected)
		}
	}
}
