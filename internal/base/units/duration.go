package units

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// durationTermPattern captures a number and its unit.
var durationTermPattern = regexp.MustCompile(`([0-9.]+) *(\pL+) *`)

// durationUnits extends the units of time.ParseDuration. A year has 365 days. Months differ too much to have a unit.
var durationUnits = map[string]struct {
	factor float64
	unit   string
}{
	"sec": {1, "s"}, "second": {1, "s"}, "min": {1, "m"}, "minute": {1, "m"}, "hr": {1, "h"}, "hour": {1, "h"},
	"d": {24, "h"}, "day": {24, "h"}, "w": {7 * 24, "h"}, "week": {7 * 24, "h"}, "y": {365 * 24, "h"}, "year": {365 * 24, "h"},
}

// ParseDuration parses text such as "90s", "1h30m", "30d" or "2 weeks", in any letter case.
// It refuses the unit "M", which people write for both minutes and months.
func ParseDuration(text string) (time.Duration, error) {
	value, err := time.ParseDuration(durationTermPattern.ReplaceAllStringFunc(strings.TrimSpace(text), convertDurationTerm))
	if err != nil {
		return 0, fmt.Errorf("invalid duration %q: expected a number and a unit (s, m, h, d, w or y), such as 90s or 30d, of at most 292 years", text)
	}
	return value, nil
}

// convertDurationTerm returns a term in the units of time.ParseDuration, which refuses what has none.
func convertDurationTerm(term string) string {
	match := durationTermPattern.FindStringSubmatch(term)
	number, unit := match[1], strings.ToLower(match[2])
	amount, err := strconv.ParseFloat(number, 64)
	if err != nil || match[2] == "M" {
		return term
	}
	if extended, isExtended := durationUnits[strings.TrimSuffix(unit, "s")]; isExtended {
		return strconv.FormatFloat(amount*extended.factor, 'f', -1, 64) + extended.unit
	}
	return number + unit
}
