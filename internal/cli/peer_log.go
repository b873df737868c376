package cli

import (
	"log/slog"
	"regexp"
	"slices"
)

// addressPattern matches the forms in which package net prints a host: IPv4, bracketed IPv6, a name with a port, and a failed lookup.
var addressPattern = regexp.MustCompile(`\b\d{1,3}(\.\d{1,3}){3}(:\d+)?\b|\[[[:xdigit:].]*:[^\]\s]*\](:\d+)?|\b[\w-]+(\.[\w-]+)+:\d+\b|\blookup [\w-]+(\.[\w-]+)+`)

// ownAddressKeys are the log attributes that have an address of the logging peer.
var ownAddressKeys = []string{"address", "second_address"}

// createLogger returns a peer's structured log on stderr, as JSON with --json.
// A system journal outlives an evacuation, so only slog.LevelDebug records the addresses of other peers and of clients.
func (a *application) createLogger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if level > slog.LevelDebug {
		options.ReplaceAttr = redactAddresses
	}
	if a.isJSON {
		return slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	return slog.New(slog.NewTextHandler(a.stderr, options))
}

func redactAddresses(_ []string, attribute slog.Attr) slog.Attr {
	if slices.Contains(ownAddressKeys, attribute.Key) {
		return attribute
	}
	if text := attribute.Value.String(); addressPattern.MatchString(text) {
		return slog.String(attribute.Key, addressPattern.ReplaceAllString(text, "[address]"))
	}
	return attribute
}
