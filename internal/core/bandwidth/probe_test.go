package bandwidth

import (
	"testing"
	"time"
)

func TestReflectorSeparatesQueuesFromClocksAndRoutes(t *testing.T) {
	const millisecond = time.Millisecond
	var r reflector
	for _, step := range []struct {
		name                           string
		forward, backward, clockOffset time.Duration
		expected                       queueDelays
	}{
		{"idle", 40 * millisecond, 60 * millisecond, time.Hour, queueDelays{}},
		{"uplink queue", 240 * millisecond, 60 * millisecond, time.Hour, queueDelays{uplink: 200 * millisecond}},
		{"downlink queue", 40 * millisecond, 160 * millisecond, time.Hour, queueDelays{downlink: 100 * millisecond}},
		{"restarted clock", 40 * millisecond, 60 * millisecond, -time.Minute, queueDelays{}},
		{"longer route", 90 * millisecond, 110 * millisecond, -time.Minute, queueDelays{}},
		{"queue on the longer route", 140 * millisecond, 110 * millisecond, -time.Minute, queueDelays{uplink: 50 * millisecond}},
	} {
		var actual queueDelays
		for range 2 * routeReplyCount {
			actual = r.addReply(step.forward+step.backward, step.forward+step.clockOffset)
		}
		if actual != step.expected {
			t.Errorf("%s: the delays are %+v, expected %+v", step.name, actual, step.expected)
		}
	}
}
