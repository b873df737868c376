package allowance

import (
	"testing"
	"time"

	"custody/internal/base/units"
	"custody/internal/protocol"
)

func TestFindPause(t *testing.T) {
	const layout, gigabyte = "01-02 15:04", 1_000_000_000
	nights, capped := Limits{ActiveHours: "22:00-07:00"}, Limits{MonthlyTraffic: 100 * gigabyte}
	for name, testCase := range map[string]struct {
		limits    Limits
		now       string
		usage     Usage
		heldBytes int64
		end       string // Empty for no pause.
	}{
		"no limit":                     {Limits{}, "01-10 12:00", Usage{Month: "2030-01", ByteCount: 1 << 50}, 1 << 50, ""},
		"within the hours":             {nights, "01-10 06:58", Usage{}, 0, ""},
		"outside the hours":            {nights, "01-10 12:00", Usage{}, 0, "01-10 22:00"},
		"the last minute":              {nights, "01-10 06:59", Usage{}, 0, "01-10 22:00"},
		"a load that needs 5 minutes":  {nights, "01-10 06:50", Usage{}, 300_000_000, "01-10 22:00"},
		"the whole day":                {Limits{ActiveHours: "00:00-24:00"}, "01-10 23:59", Usage{}, 300_000_000, ""},
		"traffic remains":              {capped, "01-10 12:00", Usage{Month: "2030-01", ByteCount: 97 * gigabyte}, 0, ""},
		"the load needs the remainder": {capped, "01-10 12:00", Usage{Month: "2030-01", ByteCount: 97 * gigabyte}, gigabyte, "02-01 00:00"},
		"a new month":                  {capped, "02-01 00:00", Usage{Month: "2030-01", ByteCount: 100 * gigabyte}, 0, ""},
		"a clock that stepped back":    {capped, "01-10 12:00", Usage{Month: "2030-02", ByteCount: 100 * gigabyte}, 0, "02-01 00:00"},
	} {
		now, _ := time.Parse("2006-"+layout, "2030-"+testCase.now)
		pause, actualEnd := testCase.limits.FindPause(now, testCase.usage, testCase.limits.GetReserve(testCase.heldBytes, 1_000_000)), ""
		if pause.IncludesTime(now) {
			actualEnd = pause.End.Format(layout)
		}
		if actualEnd != testCase.end {
			t.Errorf("%s: the pause ends at %q, expected %q", name, actualEnd, testCase.end)
		}
	}
}

// The peer always holds its limit, and has other traffic of a tenth of the month's.
func TestLoadLimitSpreadsTheTrafficOverTheMonth(t *testing.T) {
	const epoch = 10 * time.Minute
	for _, hours := range []units.DailyHours{"", "22:00-07:00"} {
		limits, usage, pausedCount := Limits{ActiveHours: hours, MonthlyTraffic: 100e9}, Usage{}, 0
		otherBytes := int64(0.1 * 2 * float64(limits.GetMeanUploadRate()) * epoch.Seconds())
		for now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC); now.Month() == time.January; now = now.Add(epoch) {
			heldBytes := limits.GetLoadLimit(now, usage, epoch)
			if start, _ := hours.FindPeriod(now); start.After(now) {
				continue
			}
			if limits.FindPause(now, usage, limits.GetReserve(heldBytes, 0)).IncludesTime(now) {
				pausedCount++
				continue
			}
			usage.AddBytes(now, int64(2*handoffFactor*float64(heldBytes))+otherBytes)
		}
		if pausedCount > 0 || usage.ByteCount < 90e9 {
			t.Errorf("with the hours %q the peer used %s and paused for %d epochs, expected at least 90 GB without a pause", hours, units.Size(usage.ByteCount), pausedCount)
		}
	}
}

func TestOnlyASmallMonthlyLimitRefusesPadding(t *testing.T) {
	for limit, expected := range map[units.Size]bool{0: true, 10e9: false, 20e9: true} {
		if actual := (Limits{MonthlyTraffic: limit}).AllowsPadding(protocol.MaxPaddingSize); actual != expected {
			t.Errorf("a limit of %s allows the largest padding: %t, expected %t", limit, actual, expected)
		}
	}
}

func TestWrongClockNeitherFreesTrafficNorStopsTheMonthlyReset(t *testing.T) {
	for name, testCase := range map[string]struct {
		months        []string // One byte is counted in each.
		expectedCount int64
	}{
		"a boot without a clock":          {[]string{"2030-05", "1970-01", "2030-05"}, 3},
		"the correction of a future date": {[]string{"2040-05", "2030-05", "2030-05"}, 3},
		"the month after that":            {[]string{"2040-05", "2030-05", "2030-06"}, 1},
		"two months after that":           {[]string{"2040-05", "2030-05", "2030-06", "2030-06", "2030-07"}, 1},
	} {
		var usage Usage
		for _, month := range testCase.months {
			now, _ := time.Parse("2006-01", month)
			usage.AddBytes(now, 1)
		}
		if usage.ByteCount != testCase.expectedCount {
			t.Errorf("%s: the usage is %+v, expected %d bytes", name, usage, testCase.expectedCount)
		}
	}
}

func TestAlertPollsOfAPausedPeerStayWithinItsMonth(t *testing.T) {
	for limit, maxDelay := range map[units.Size]time.Duration{12e6: 24 * time.Hour, 100e9: 2 * time.Minute} {
		limits, now := Limits{MonthlyTraffic: limit}, time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
		usage := Usage{Month: "2030-01", ByteCount: int64(limit) - limits.GetMargin()}
		for now.Month() == time.January {
			delay, isAllowed := limits.GetAlertPollDelay(now, usage)
			if isAllowed {
				usage.AddBytes(now, alertPollSize)
			}
			if delay > maxDelay || usage.ByteCount > int64(limit)-limits.GetMargin()/2 {
				t.Fatalf("with a limit of %s, the delay at %s is %s after %d bytes, expected at most %s and half of the margin", limit, now, delay, usage.ByteCount, maxDelay)
			}
			now = now.Add(delay)
		}
	}
}
