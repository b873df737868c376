package roster

import (
	"io"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func checkParsedForms[Item comparable](t *testing.T, parse func(io.Reader) ([]Item, error), expected []Item, forms ...string) {
	t.Helper()
	utf16Form, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(forms[0])
	if err != nil {
		t.Fatal(err)
	}
	for _, form := range append(forms, utf16Form, "\ufeff"+forms[0], strings.ReplaceAll(forms[0], "\n", "\r\n")) {
		if actual, err := parse(strings.NewReader(form)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("parse(%q) = %v, %v; expected %v", form, actual, err, expected)
		}
	}
}

func checkRejectedForms[Item any](t *testing.T, parse func(io.Reader) ([]Item, error), expectedMessages map[string]string) {
	t.Helper()
	for form, expected := range expectedMessages {
		if _, err := parse(strings.NewReader(form)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("parse(%q) error = %v, expected one that contains %q", form, err, expected)
		}
	}
}

func TestParseBootstrapMembers(t *testing.T) {
	checkParsedForms(t, ParseBootstrapMembers, []BootstrapMember{{"a.example:7100", "north côte"}, {"[::1]:7101", "::1"}},
		"a.example:7100 north côte\n[::1]:7101\n",
		"# BootstrapMembers\n\n  A.Example:7100\tNorth  CÔTE # first\n[0:0::1]:07101",
		"\"a.example:7100\",\"north côte\"\n[::1]:7101,\n,\n",
		"sep=;\nAddress;Domain\na.example:7100;north côte\n[::1]:7101;\n",
		"a.example:7100;north côte\r[::1]:7101")
	checkParsedForms(t, ParseBootstrapMembers, []BootstrapMember{{"a:1", "rack#2"}}, "a:1 rack#2 # second\n")
	checkRejectedForms(t, ParseBootstrapMembers, map[string]string{
		"a:1\nb\n":          `line 2: invalid address "b"`,
		"a:70000":           `invalid port "70000"`,
		"a:1\n\nA:1\n":      "line 3: address a:1 is also on line 1",
		"0.0.0.0:7100":      `invalid host "0.0.0.0"`,
		"10.0.0.256:7100":   `invalid host "10.0.0.256"`,
		"a:1\tnorth\tAda":   "expected one host:port",
		"a:1 \x1b[32mnorth": "control character",
		"a:1, b:2":          "expected one host:port",
		"a:1 north c\xf4te": "not UTF-8",
	})
}

func TestParsePeerReferences(t *testing.T) {
	checkParsedForms(t, ParsePeerReferences, []PeerReference{{ID: 0xab}, {Address: "b:2"}},
		"00000000000000ab\nb:2\n",
		"ID  ADDRESS\n00000000000000AB  a:1  active\nB:2 south\n")
	checkRejectedForms(t, ParsePeerReferences, map[string]string{
		"ab":                                `line 1: invalid ID "ab"`,
		"00000000000000ab,00000000000000ac": "one peer per line",
		"00000000000000ab (Ada), 00000000000000ac (Sam)": "one peer per line",
		"00000000000000ab (Ada), b:2 (Sam)":              "one peer per line",
		"a:1 north b:2":                                  "one peer per line",
		"a:1 b:2":                                        "one peer per line",
	})
}

func parseVolunteersWithPhones(reader io.Reader) ([]Volunteer, error) {
	return ParseVolunteers(reader, []string{"phone"})
}

func TestParseVolunteers(t *testing.T) {
	checkParsedForms(t, parseVolunteersWithPhones, []Volunteer{{"Roe, Zoë", "north"}, {"Sam", ""}},
		"name,domain\n\"Roe, Zoë\",north\nSam,\n",
		"Volunteers 2027;;\n;;\nPhone;Failure_Domain;Name\n1; North ;Roe, Zoë\n;;\n2;;Sam\n",
		"domain\tNAME\nnorth\tRoe, Zoë\n\tSam",
		"name, domain\n \"Roe, Zoë\", north,\nSam\n")
	checkRejectedForms(t, parseVolunteersWithPhones, map[string]string{
		"Name,Region\nSam,north\n":      `line 2: unknown column "Region"`,
		"name,domain,Domain\n":          `line 1: column 3`,
		"name\nZoë\nZoe\u0308\n":        "also on line 2",
		"name\nO'Neil\nO’Neil\n":        "also on line 2",
		"Sam,north\n":                   `no header row`,
		"name,domain\nRoe, Zoë,north\n": "line 2: row has 3 fields",
		"title\nname,domain\n,north\n":  `line 3: name is ""`,
		"name\nSam\n```\n":              "line 3: name is \"```\"",
		"name\nSam\nsam\n":              `line 3: name "sam" is also on line 2`,
	})
}

func FuzzParseLists(f *testing.F) {
	f.Add("a.example:7100 north\n[::1]:7101\n")
	f.Add("name;domain\nSam;north\n")
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = ParsePeerReferences(strings.NewReader(text))
		_, _ = parseVolunteersWithPhones(strings.NewReader(text))
		bootstrapMembers, err := ParseBootstrapMembers(strings.NewReader(text))
		if err != nil {
			return
		}
		for _, bootstrapMember := range bootstrapMembers {
			if address, _, err := ParseAddress(bootstrapMember.Address); err != nil || address != bootstrapMember.Address {
				t.Errorf("ParseAddress(%q) = %q, %v; expected the same address", bootstrapMember.Address, address, err)
			}
		}
	})
}
