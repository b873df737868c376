package roster

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"custody/internal/base/textfile"
)

const maxNameSize = 255

var (
	nameTitles   = []string{"name", "volunteer"}
	domainTitles = []string{"domain", "failure domain"}
)

// Volunteer is one row of a roster.
type Volunteer struct {
	Name   string
	Domain string // Empty if the roster gives none.
}

// rosterLayout locates the fields of a roster.
type rosterLayout struct {
	header         []string
	unknownIndexes []int // The columns that must be empty.
	nameIndex      int
	domainIndex    int // -1 if there is no such column.
}

// ParseVolunteers parses a CSV file whose header has a column "name" and optionally one named "domain" or
// "failure domain". Commas, semicolons or tabs separate the fields. Empty rows are ignored.
// ignoredColumns must list the title of every other column that has a value, since it may be a misnamed domain.
func ParseVolunteers(reader io.Reader, ignoredColumns []string) ([]Volunteer, error) {
	text, err := textfile.ReadText(reader, maxFileSize)
	if err != nil {
		return nil, err
	}
	table := textfile.FindTable(text, func(title string) int { return findTitle(nameTitles, title) })
	if table == nil {
		return nil, errors.New(`no header row has a column "name": start the file with the line "name,domain"`)
	}
	layout := rosterLayout{header: table.Header, nameIndex: findColumn(table.Header, nameTitles...), domainIndex: findColumn(table.Header, domainTitles...)}
	if err := layout.classifyColumns(ignoredColumns); err != nil {
		return nil, fmt.Errorf("line %d: %w", table.HeaderLineNumber, err)
	}
	var volunteers []Volunteer
	lineNumbers := map[string]int{}
	if err := table.VisitRows(func(lineNumber int, row []string) error {
		volunteer, err := layout.parseRow(row)
		if err != nil {
			return err
		}
		key := GetNameKey(volunteer.Name)
		if earlier, isDuplicate := lineNumbers[key]; isDuplicate {
			return fmt.Errorf("name %q is also on line %d: give each peer its own name", volunteer.Name, earlier)
		}
		lineNumbers[key] = lineNumber
		volunteers = append(volunteers, volunteer)
		return nil
	}); err != nil {
		return nil, err
	}
	return volunteers, nil
}

func isLetterOrDigit(character rune) bool {
	return unicode.In(character, unicode.Letter, unicode.Digit)
}

func findColumn(header []string, titles ...string) int {
	return slices.IndexFunc(header, func(title string) bool { return hasTitle(titles, title) })
}

func hasTitle(titles []string, title string) bool { return findTitle(titles, title) >= 0 }

func findTitle(titles []string, title string) int {
	separators := strings.NewReplacer("_", " ", "-", " ")
	key := GetNameKey(separators.Replace(title))
	return slices.IndexFunc(titles, func(other string) bool { return GetNameKey(separators.Replace(other)) == key })
}

func (l *rosterLayout) classifyColumns(ignoredColumns []string) error {
	for index, title := range l.header {
		switch {
		case index == l.nameIndex || index == l.domainIndex || hasTitle(ignoredColumns, title):
		case hasTitle(nameTitles, title) || hasTitle(domainTitles, title):
			return fmt.Errorf("column %d, %q, has the meaning of an earlier one: remove one of the two", index+1, title)
		default:
			l.unknownIndexes = append(l.unknownIndexes, index)
		}
	}
	return nil
}

// ParseName returns a person's name without redundant white space.
func ParseName(text string) (string, error) {
	name := norm.NFC.String(collapseSpaces(text))
	if len(name) > maxNameSize {
		return "", fmt.Errorf("name has %d bytes, expected at most %d", len(name), maxNameSize)
	}
	if !strings.ContainsFunc(name, isLetterOrDigit) || strings.ContainsFunc(name, unicode.IsControl) {
		return "", fmt.Errorf("name is %q, expected a letter or digit in it, and no control character", name)
	}
	return name, nil
}

func (l *rosterLayout) parseRow(row []string) (volunteer Volunteer, err error) {
	for _, index := range l.unknownIndexes {
		if title := collapseSpaces(l.header[index]); !textfile.IsBlank(row[index]) {
			return volunteer, fmt.Errorf(`unknown column %q: rename it to "domain" if it is the failure domain, or pass --ignore-column %[1]q`, title)
		}
	}
	if volunteer.Name, err = ParseName(row[l.nameIndex]); err != nil {
		return volunteer, err
	}
	if l.domainIndex >= 0 {
		volunteer.Domain, err = ParseDomain(row[l.domainIndex])
	}
	return volunteer, err
}
