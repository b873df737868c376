package bench

import (
	"fmt"
	"strings"
	"time"

	"custody/internal/base/units"
)

// Range is a named part of a run. It includes every Interval that overlaps it.
type Range struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

func (r Range) overlapsInterval(interval *Interval) bool {
	return interval.Start.Before(r.End) && interval.getEnd().After(r.Start)
}

// AddRange parses "NAME=START..END" and adds it to the result. Each bound is
// a time that ParseTime accepts, or a duration since the first Interval began.
func (r *Result) AddRange(text string) error {
	name, bounds, hasName := strings.Cut(text, "=")
	startText, endText, hasEnd := strings.Cut(bounds, "..")
	if !hasName || !hasEnd || name == "" {
		return fmt.Errorf("invalid range %q: expected NAME=START..END", text)
	}
	if len(r.Intervals) == 0 {
		return fmt.Errorf("invalid range %q: the results have no run phase", text)
	}
	start, err := r.parseBound(startText)
	if err != nil {
		return err
	}
	end, err := r.parseBound(endText)
	if err != nil {
		return err
	}
	first, last := r.Intervals[0].Start, r.Intervals[len(r.Intervals)-1].getEnd()
	if !start.Before(end) || !start.Before(last) || !end.After(first) {
		return fmt.Errorf("range %q includes no part of the run, which lasted from %s to %s",
			text, first.Format(time.RFC3339), last.Format(time.RFC3339))
	}
	r.Ranges = append(r.Ranges, Range{Name: name, Start: start, End: end})
	return nil
}

func (r *Result) parseBound(text string) (time.Time, error) {
	if offset, err := units.ParseDuration(text); err == nil {
		return r.Intervals[0].Start.Add(offset), nil
	}
	return ParseTime(text)
}

// ParseTime parses an RFC 3339 time or a number of seconds since 1970.
func ParseTime(text string) (time.Time, error) {
	if sinceOrigin, err := time.ParseDuration(text + "s"); err == nil && strings.Trim(text, "0123456789.") == "" {
		return time.Unix(0, 0).Add(sinceOrigin), nil
	}
	value, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("invalid time %q: expected RFC 3339 or seconds since 1970", text)
	}
	return value, nil
}
