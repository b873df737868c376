package cli

import (
	"io"
	"log/slog"
	"regexp"
	"slices"
	"strings"
)

// timePattern matches the times that have the form of a name with a port: the start of one
// as RFC 3339 or time.Time.String prints it, and the validated value of active_hours.
var timePattern = regexp.MustCompile(`\d{4}-\d\d-\d\d[T ][\d:.+-]+|active_hours is "[^"]*"`)

// addressPattern matches timePattern, and the forms in which package net prints a host: a failed lookup,
// a rejected address, IPv4, bracketed IPv6, bare IPv6, and a name with a port.
var addressPattern = regexp.MustCompile(timePattern.String() + `|\blookup [^\s:]+|\baddress [^\s:]+: |\b\d{1,3}(\.\d{1,3}){3}(:\d+)?\b` +
	`|\[[[:xdigit:].]*:[^\]\s]*\](:\d+)?|\b[[:xdigit:]]{4}(:[[:xdigit:]]{0,4}){1,6}:[[:xdigit:]]{1,4}\b|[\pL\d_][\pL\d_.-]*:\d+\b`)

// ownAddressKeys are the log attributes that have an address of the logging peer.
var ownAddressKeys = []string{"address", "second_address"}

// createLogger returns a peer's structured log on stderr, as JSON with --json.
// A system journal outlives an evacuation, so only slog.LevelDebug records the addresses of other peers and of clients.
func (a *application) createLogger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if level > slog.LevelDebug {
		options.ReplaceAttr = redactAddresses
	}
	return slog.New(newLogHandler(a.stderr, a.isJSON, options))
}

func newLogHandler(destination io.Writer, isJSON bool, options *slog.HandlerOptions) slog.Handler {
	if isJSON {
		return slog.NewJSONHandler(destination, options)
	}
	return slog.NewTextHandler(destination, options)
}

func redactAddresses(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindTime || slices.Contains(ownAddressKeys, attribute.Key) {
		return attribute
	}
	if text := attribute.Value.String(); addressPattern.MatchString(text) {
		return slog.String(attribute.Key, addressPattern.ReplaceAllStringFunc(text, redactMatch))
	}
	return attribute
}

func redactMatch(match string) string {
	switch {
	case timePattern.FindString(match) == match:
		return match
	case strings.HasSuffix(match, ": "):
		return "[address]: "
	}
	return "[address]"
}
