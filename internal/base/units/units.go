// Package units parses and formats sizes and rates for flags and configuration files.
package units

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes. A pointer to it implements pflag.Value.
type Size int64

// ParseSize parses text such as "4096", "10 GB" or "10GiB", in any letter case.
func ParseSize(text string) (Size, error) {
	// A comma is refused because "1,500 MB" differs by a factor of 1,000 between locales.
	value, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err != nil || value > math.MaxInt64 || strings.Contains(text, ",") {
		return 0, fmt.Errorf("invalid size %q: expected a number without commas and a unit, such as 10GB or 1.5GiB", text)
	}
	if value == 0 && strings.ContainsAny(text, "123456789") { // A limit of zero would mean no limit.
		return 0, fmt.Errorf("invalid size %q: it is less than 1 byte, expected a unit, as in 0.5GB", text)
	}
	return Size(value), nil
}

// String returns the size rounded for display, in decimal units.
func (s Size) String() string { return humanize.Bytes(uint64(max(s, 0))) }

// Set implements pflag.Value.
func (s *Size) Set(text string) (err error) {
	*s, err = ParseSize(text)
	return err
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler. It does not round.
func (s Size) MarshalText() ([]byte, error) {
	return formatExactly(s.String(), int64(s), " B", ParseSize), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// Rate is a number of bytes per second. A pointer to it implements pflag.Value.
type Rate int64

// ratePattern captures the amount with its prefix, and the unit if it denotes bits.
// A lowercase "b/s" is excluded because people write it for both bits and bytes.
var ratePattern = regexp.MustCompile(`^([0-9.]+ *(?i:[kmgt]i?)?)(?:((?i:bits?(?:/s)?)|bps)|B(?i:/s|ps)?)$`)

// ParseRate parses text such as "20Mbit/s", "20 Mbps" or "2.5 MB/s". "0" is zero.
func ParseRate(text string) (Rate, error) {
	trimmed := strings.TrimSpace(text)
	if trimmed == "0" {
		return 0, nil
	}
	invalid := fmt.Errorf("invalid or ambiguous rate %q: expected bits as in 20Mbit/s, or bytes as in 2.5MB/s", text)
	match := ratePattern.FindStringSubmatch(trimmed)
	if match == nil {
		return 0, invalid
	}
	amount, err := ParseSize(match[1])
	if err != nil {
		return 0, invalid
	}
	if match[2] != "" {
		return Rate(math.Ceil(float64(amount) / 8)), nil
	}
	return Rate(amount), nil
}

// String returns the rate rounded for display, in bits per second.
func (r Rate) String() string { return humanize.SIWithDigits(float64(r)*8, 1, "bit/s") }

// Set implements pflag.Value.
func (r *Rate) Set(text string) (err error) {
	*r, err = ParseRate(text)
	return err
}

// Type implements pflag.Value.
func (*Rate) Type() string { return "rate" }

// MarshalText implements encoding.TextMarshaler. It does not round.
func (r Rate) MarshalText() ([]byte, error) {
	return formatExactly(r.String(), int64(r), " B/s", ParseRate), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error { return r.Set(string(text)) }

// formatExactly returns rounded if it parses to value, and otherwise value in baseUnit.
func formatExactly[Value ~int64](rounded string, value int64, baseUnit string, parse func(string) (Value, error)) []byte {
	if parsed, err := parse(rounded); err == nil && int64(parsed) == value {
		return []byte(rounded)
	}
	return []byte(strconv.FormatInt(value, 10) + baseUnit)
}
