package roster

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode"

	"custody/internal/base/textfile"
	"custody/internal/protocol"
)

// firstColumnTitles identify the header of a table, and the line with which Excel announces a delimiter.
var firstColumnTitles = []string{"id", "address", "host:port", "sep="}

// commentPattern does not match the # of a failure domain such as "rack#2".
var commentPattern = regexp.MustCompile(`(^|\s)#.*`)

// BootstrapMember is one line of the list of bootstrap peers.
type BootstrapMember struct {
	Address string
	Domain  string
}

// ParseBootstrapMembers parses lines of the form "host:port [failure_domain]". The default domain is the host.
// It ignores blank lines and comments, which start with #.
func ParseBootstrapMembers(reader io.Reader) ([]BootstrapMember, error) {
	var bootstrapMembers []BootstrapMember
	lineNumbers := map[string]int{}
	err := parseLines(reader, func(lineNumber int, first, rest string) error {
		if len(bootstrapMembers) == 0 && hasTitle(firstColumnTitles, first) {
			return nil
		}
		address, host, err := ParseAddress(first)
		if err != nil {
			return err
		}
		if earlier, isDuplicate := lineNumbers[address]; isDuplicate {
			return fmt.Errorf("address %s is also on line %d", address, earlier)
		}
		lineNumbers[address] = lineNumber
		if strings.ContainsAny(rest, ":,;\t") {
			return fmt.Errorf("failure domain %q contains a separator: expected one host:port and at most one domain per line", rest)
		}
		domain, err := ParseDomain(cmp.Or(rest, host))
		bootstrapMembers = append(bootstrapMembers, BootstrapMember{Address: address, Domain: domain})
		return err
	})
	return bootstrapMembers, err
}

// PeerReference names a peer by exactly one of its ID and its address.
type PeerReference struct {
	ID      protocol.PeerID
	Address string
}

func (r PeerReference) String() string { return cmp.Or(r.Address, r.ID.String()) }

// ParsePeerReferences parses lines that start with a peer ID or with host:port, and ignores the rest of a line unless it names a further peer.
// It therefore accepts lines of a bootstrap member list and rows that "custody peers" prints.
func ParsePeerReferences(reader io.Reader) ([]PeerReference, error) {
	var references []PeerReference
	err := parseLines(reader, func(_ int, first, rest string) (err error) {
		if len(references) == 0 && hasTitle(firstColumnTitles, first) {
			return nil
		}
		var reference PeerReference
		if strings.Contains(first, ":") {
			reference.Address, _, err = ParseAddress(first)
		} else {
			reference.ID, err = protocol.ParsePeerID(first)
		}
		if other := findFurtherPeer(rest, reference.Address == ""); other != "" {
			return fmt.Errorf("%q follows %q: expected one peer per line", other, first)
		}
		references = append(references, reference)
		return err
	})
	return references, err
}

// findFurtherPeer returns the first ID or address in text. An address may directly follow an ID, as in a row of "custody peers".
func findFurtherPeer(text string, followsID bool) string {
	for field, rest := cutField(text); field != ""; field, rest = cutField(rest) {
		_, idError := protocol.ParsePeerID(strings.Trim(field, "()."))
		if _, _, addressError := ParseAddress(strings.Trim(field, "().")); idError == nil || addressError == nil && !followsID {
			return field
		}
		followsID = false
	}
	return ""
}

// parseLines calls parseLine with the first field and the remainder of each line that has a field.
func parseLines(reader io.Reader, parseLine func(lineNumber int, first, rest string) error) error {
	text, err := textfile.ReadText(reader, maxFileSize)
	if err != nil {
		return err
	}
	for index, line := range strings.Split(text, "\n") {
		first, rest := cutField(commentPattern.ReplaceAllString(line, ""))
		if first == "" {
			continue
		}
		if err := parseLine(index+1, first, rest); err != nil {
			return fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	return nil
}

// cutField splits text after its first field, and removes separators and quotes from both ends of each part.
func cutField(text string) (first, rest string) {
	isSeparator := func(character rune) bool { return unicode.IsSpace(character) || strings.ContainsRune(`,;"`, character) }
	text = strings.TrimFunc(text, isSeparator)
	if end := strings.IndexFunc(text, isSeparator); end >= 0 {
		return text[:end], strings.TrimFunc(text[end:], isSeparator)
	}
	return text, ""
}
