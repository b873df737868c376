package roster

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// maxTitleLineCount is the number of lines that may precede the header of a roster.
const maxTitleLineCount = 10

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
	delimiter       rune
	headerLineIndex int
	header          []string
	unknownIndexes  []int // The columns that must be empty.
	nameIndex       int
	domainIndex     int // -1 if there is no such column.
}

// ParseVolunteers parses a CSV file whose header has a column "name" and optionally one named "domain" or
// "failure domain". Commas, semicolons or tabs separate the fields. Empty rows are ignored.
// ignoredColumns must list the title of every other column that has a value, since it may be a misnamed domain.
func ParseVolunteers(reader io.Reader, ignoredColumns []string) ([]Volunteer, error) {
	text, err := readText(reader)
	if err != nil {
		return nil, err
	}
	lines := strings.Split(text, "\n")
	layout, found := findLayout(lines)
	if !found {
		return nil, errors.New(`no header row has a column "name": start the file with the line "name,domain"`)
	}
	if err := layout.classifyColumns(ignoredColumns); err != nil {
		return nil, fmt.Errorf("line %d: %w", layout.headerLineIndex+1, err)
	}
	clear(lines[:layout.headerLineIndex+1]) // Blank lines keep the line numbers in errors correct.
	rows := newRowReader(strings.Join(lines, "\n"), layout.delimiter)
	var volunteers []Volunteer
	lineNumbers := map[string]int{}
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return volunteers, nil
		} else if err != nil {
			return nil, err
		}
		if isBlank(row) {
			continue
		}
		lineNumber, _ := rows.FieldPos(0)
		volunteer, err := layout.parseRow(row)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
		key := GetNameKey(volunteer.Name)
		if earlier, isDuplicate := lineNumbers[key]; isDuplicate {
			return nil, fmt.Errorf("line %d: name %q is also on line %d: give each peer its own name", lineNumber, volunteer.Name, earlier)
		}
		lineNumbers[key] = lineNumber
		volunteers = append(volunteers, volunteer)
	}
}

func newRowReader(text string, delimiter rune) *csv.Reader {
	rows := csv.NewReader(strings.NewReader(text))
	// Trimming white space would merge consecutive tabs.
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	return rows
}

func isBlank(fields []string) bool { return strings.TrimSpace(strings.Join(fields, "")) == "" }

func isLetterOrDigit(character rune) bool {
	return unicode.In(character, unicode.Letter, unicode.Digit)
}

func findLayout(lines []string) (rosterLayout, bool) {
	for lineIndex, line := range lines[:min(len(lines), maxTitleLineCount+1)] {
		for _, delimiter := range ",;\t" {
			header, _ := newRowReader(line, delimiter).Read() // A malformed line is not the header.
			if nameIndex := findColumn(header, nameTitles...); nameIndex >= 0 {
				return rosterLayout{
					delimiter: delimiter, headerLineIndex: lineIndex, header: header,
					nameIndex: nameIndex, domainIndex: findColumn(header, domainTitles...),
				}, true
			}
		}
	}
	return rosterLayout{}, false
}

func findColumn(header []string, titles ...string) int {
	return slices.IndexFunc(header, func(title string) bool { return hasTitle(titles, title) })
}

func hasTitle(titles []string, title string) bool {
	separators := strings.NewReplacer("_", " ", "-", " ")
	key := GetNameKey(separators.Replace(title))
	return slices.ContainsFunc(titles, func(other string) bool { return GetNameKey(separators.Replace(other)) == key })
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
	if len(row) > len(l.header) && !isBlank(row[len(l.header):]) {
		return volunteer, fmt.Errorf("row has %d fields and the header has %d: quote a field that contains %q", len(row), len(l.header), l.delimiter)
	}
	row = append(row, make([]string, max(len(l.header)-len(row), 0))...)
	for _, index := range l.unknownIndexes {
		if title := collapseSpaces(l.header[index]); !isBlank(row[index : index+1]) {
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
