// Package roster parses the lists of peers and volunteers that administrators type or export from spreadsheets.
package roster

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"custody/internal/protocol"
)

const (
	maxFileSize   = 16 << 20
	maxDomainSize = 253
)

var hostNamePattern = regexp.MustCompile(`^[a-z0-9_]([a-z0-9_.-]{0,251}[a-z0-9])?$`)

// collapseSpaces trims text and replaces each run of white space by one space.
func collapseSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

func normalizeText(text string) string { return norm.NFC.String(strings.ToLower(collapseSpaces(text))) }

// GetNameKey returns the form in which names are compared, which ignores letter case, spacing, Unicode composition and typography.
func GetNameKey(name string) string { return protocol.GetTextKey(name) }

// ParseDomain returns the canonical form of a failure domain, in which letter case and spacing do not matter.
func ParseDomain(text string) (string, error) {
	domain := normalizeText(text)
	if strings.ContainsFunc(domain, unicode.IsControl) {
		return "", fmt.Errorf("failure domain %q contains a control character", domain)
	}
	if len(domain) > maxDomainSize {
		return "", fmt.Errorf("failure domain has %d bytes, expected at most %d", len(domain), maxDomainSize)
	}
	return domain, nil
}

// ParseHost returns the canonical form of an IP address or host name.
func ParseHost(text string) (string, error) {
	if address, err := netip.ParseAddr(text); err == nil && !address.IsUnspecified() {
		return address.String(), nil
	}
	host := strings.ToLower(text)
	if !hostNamePattern.MatchString(host) || strings.Trim(host, "0123456789.") == "" {
		return "", fmt.Errorf("invalid host %q: expected a host name or an IP address that other peers can reach", text)
	}
	return host, nil
}

// ParseAddress returns the canonical form of host:port, and its host.
func ParseAddress(text string) (address, host string, err error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return "", "", fmt.Errorf("invalid address %q: expected host:port, with an IPv6 host in brackets", text)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", "", fmt.Errorf("invalid port %q in address %q: expected 1 to 65535", portText, text)
	}
	if host, err = ParseHost(host); err != nil {
		return "", "", err
	}
	return net.JoinHostPort(host, strconv.FormatUint(port, 10)), host, nil
}
