package bandwidth

import (
	"math"
	"testing"
	"time"
)

func TestPaceFollowsTheLinkWithAShortQueue(t *testing.T) {
	c := controller{delayLimit: unlimited}
	s := sample{busyPeriod: 1, streamCount: saturatingStreamCount}
	for _, linkRate := range []float64{2.5e6, 0.6e6, 12e6} {
		var longestQueue time.Duration
		for tickIndex := range 1000 {
			// TCP sends at most twice the link's rate, and no more than that rate into a full queue.
			const bufferDelay = 250 * time.Millisecond
			c.requiredRate = planningShare * c.uplink
			pace := c.getPace(steadyGain*c.requiredRate, 0)
			queueDelay := min(s.uplink+time.Duration((min(pace/linkRate, 2)-1)*float64(tickInterval)), bufferDelay)
			s.Sent += uint64(linkRate * (tickInterval + queueDelay - s.uplink).Seconds())
			if s.time, s.uplink = s.time+tickInterval, max(queueDelay, 0); pace != unlimited {
				s.paceBytes += pace * tickInterval.Seconds()
			}
			if c.addSample(s); tickIndex >= 500 {
				longestQueue = max(longestQueue, s.uplink)
			}
		}
		if math.Abs(c.uplink/linkRate-1) > 0.05 || longestQueue > 2*maxQueueDelay {
			t.Errorf("link of %.0f bytes/s: the estimate is %.0f and the longest queue %s, expected at most %s", linkRate, c.uplink, longestQueue, 2*maxQueueDelay)
		}
	}
}
