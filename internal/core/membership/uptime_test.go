package membership

import (
	"testing"
	"time"

	"custody/internal/protocol"
)

func TestUptimeRanksUsuallyPresentPeers(t *testing.T) {
	const day = 24 * time.Hour
	type session struct{ absence, presence time.Duration }
	for name, testCase := range map[string]struct {
		history     []session
		repeated    session
		repeatCount int
		isLong      bool // At the end of the last session.
	}{
		"new peer":                      {repeated: session{0, 23 * time.Hour}, repeatCount: 1},
		"server that has just rebooted": {[]session{{0, 3 * day}}, session{5 * time.Minute, time.Minute}, 1, true},
		"server that reboots daily":     {nil, session{5 * time.Minute, day}, 3, true},
		"server after a day's outage":   {[]session{{0, 20 * day}}, session{day, time.Minute}, 1, true},
		"laptop":                        {nil, session{8 * time.Hour, 16 * time.Hour}, 30, false},
		"laptop with short nights":      {nil, session{3 * time.Hour, 21 * time.Hour}, 30, false},
		"server that begins to sleep":   {[]session{{0, 100 * day}}, session{8 * time.Hour, 16 * time.Hour}, 7, false},
		"clock stepped back":            {[]session{{0, 2 * day}}, session{-365 * day, time.Minute}, 1, true},
	} {
		var uptime Uptime
		now, sessions := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), testCase.history
		for range testCase.repeatCount {
			sessions = append(sessions, testCase.repeated)
		}
		for _, current := range sessions {
			now = now.Add(current.absence)
			for end := now.Add(current.presence); now.Before(end); now = now.Add(30 * time.Second) {
				uptime.RecordPresence(protocol.NewTimestamp(now))
			}
		}
		if uptime.IsLong() != testCase.isLong {
			t.Errorf("%s: IsLong is %t with a credit of %s, expected %t", name, uptime.IsLong(), uptime.Credit, testCase.isLong)
		}
	}
}
