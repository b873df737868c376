package units

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// DailyHours is one or more ranges of local time, such as "12:00-13:00, 22:00-07:00". The zero value is the whole day.
// Its methods require a value that Set has accepted. A pointer to it implements pflag.Value.
type DailyHours string

const day = 24 * time.Hour

var (
	rangeSeparator = regexp.MustCompile(`[-–—]|to`)
	// An hour alone is refused, because "9-5" may end in the morning or in the afternoon.
	clockLayouts = []string{"15:04", "15:04:05", "15.04", "3pm", "3:04pm", "3.04pm"}
)

// clockRange has two readings of a clock. end exceeds start, by a day if the range passes midnight.
type clockRange struct{ start, end time.Duration }

func parseClock(text string) (reading time.Duration, isValid bool) {
	if text == "24:00" {
		return day, true
	}
	for _, layout := range clockLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.Sub(time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)), true
		}
	}
	return 0, false
}

func (h DailyHours) parseRanges() (ranges []clockRange, err error) {
	for text := range strings.SplitSeq(strings.ToLower(strings.Join(strings.Fields(string(h)), "")), ",") {
		clocks := append(rangeSeparator.Split(text, 2), "")
		start, hasStart := parseClock(clocks[0])
		end, hasEnd := parseClock(clocks[1])
		if !hasStart || !hasEnd {
			return nil, fmt.Errorf("invalid or ambiguous hours %q: expected a start and an end with minutes or am and pm, such as 22:00-07:00 or 9am-5pm", string(h))
		}
		if start %= day; start == end {
			return nil, fmt.Errorf("invalid hours %q: a range ends when it starts, expected 00:00-24:00 for the whole day", string(h))
		}
		if end < start {
			end += day
		}
		ranges = append(ranges, clockRange{start, end})
	}
	return ranges, nil
}

// FindPeriod returns the period that includes now, or else the next one. Ranges that touch form one period.
// Without a gap in the day, the period ends at least a day after now.
func (h DailyHours) FindPeriod(now time.Time) (start, end time.Time) {
	if h == "" {
		return now, now.Add(day)
	}
	ranges, _ := h.parseRanges()
	var periods [][2]time.Time
	for dayOffset := -1; dayOffset <= 2; dayOffset++ {
		midnight := time.Date(now.Year(), now.Month(), now.Day()+dayOffset, 0, 0, 0, 0, time.UTC)
		for _, clocks := range ranges {
			start, end := findLocalTime(midnight.Add(clocks.start), now.Location()), findLocalTime(midnight.Add(clocks.end), now.Location())
			if end.After(start) {
				periods = append(periods, [2]time.Time{start, end})
			}
		}
	}
	slices.SortFunc(periods, func(left, right [2]time.Time) int { return left[0].Compare(right[0]) })
	for _, period := range periods {
		switch {
		case !end.After(now) && period[0].After(end):
			start, end = period[0], period[1]
		case !period[0].After(end) && period[1].After(end):
			end = period[1]
		}
	}
	return start, end
}

// findLocalTime returns when the clocks of location show what UTC shows at reading. For a reading that summer time
// skips it returns the time of that change, whereas time.Date may move it by an hour in either direction.
func findLocalTime(reading time.Time, location *time.Location) time.Time {
	local := time.Date(reading.Year(), reading.Month(), reading.Day(), reading.Hour(), reading.Minute(), reading.Second(), 0, location)
	_, offsetSeconds := local.Zone()
	zoneStart, zoneEnd := local.ZoneBounds()
	switch actualReading := local.Unix() + int64(offsetSeconds); {
	case actualReading < reading.Unix():
		return zoneEnd
	case actualReading > reading.Unix():
		return zoneStart
	default:
		return local
	}
}

// GetDayShare returns the share of a day that the hours cover, or more if ranges overlap. It is above 0, and at most 1.
func (h DailyHours) GetDayShare() float64 {
	if h == "" {
		return 1
	}
	ranges, _ := h.parseRanges()
	var total time.Duration
	for _, clocks := range ranges {
		total += clocks.end - clocks.start
	}
	return min(float64(total)/float64(day), 1)
}

func (h DailyHours) String() string { return string(h) }

// Set implements pflag.Value.
func (h *DailyHours) Set(text string) (err error) {
	*h = DailyHours(text)
	if *h != "" {
		_, err = h.parseRanges()
	}
	return err
}

// Type implements pflag.Value.
func (*DailyHours) Type() string { return "hours" }
