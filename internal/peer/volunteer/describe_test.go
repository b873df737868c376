package volunteer

import (
	"strings"
	"testing"
)

func TestOutlookOfAStalledWitnessNamesItsOwnConnection(t *testing.T) {
	const expected = "cannot reach enough of their witnesses"
	if actual := new(Describer).DescribeOutlook(Progress{IsRunning: true, Obstacle: ObstacleStalled}); !strings.Contains(actual, expected) {
		t.Errorf("the outlook is %q, expected it to contain %q", actual, expected)
	}
}

func TestUndecidedOutlookNamesBothRemedies(t *testing.T) {
	actual := new(Describer).DescribeOutlook(Progress{IsRunning: true, Obstacle: ObstacleUndecided})
	for _, expected := range []string{"recover-group", "bring back or revoke the holder"} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the outlook is %q, expected it to contain %q", actual, expected)
		}
	}
}
