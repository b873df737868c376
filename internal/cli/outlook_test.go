package cli

import (
	"strings"
	"testing"

	"custody/internal/peer/volunteer"
)

func TestOutlookOfAStalledWitnessNamesItsOwnConnection(t *testing.T) {
	const expected = "cannot reach enough of their witnesses"
	if actual := new(evacuation).describeOutlook(volunteer.Progress{IsRunning: true, Obstacle: volunteer.ObstacleStalled}); !strings.Contains(actual, expected) {
		t.Errorf("the outlook is %q, expected it to contain %q", actual, expected)
	}
}

func TestUndecidedOutlookNamesBothRemedies(t *testing.T) {
	actual := new(evacuation).describeOutlook(volunteer.Progress{IsRunning: true, Obstacle: volunteer.ObstacleUndecided})
	for _, expected := range []string{"recover-group", "bring back or revoke the holder"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the outlook is %q, expected it to contain %q", actual, expected)
		}
	}
}
