package roster

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// maxTitleLineCount is the number of lines that may precede the header of a roster.
const maxTitleLineCount = 10

// Volunteer is one row of a roster.
type Volunteer struct {
	Name   string
	Domain string // Empty if the roster gives none.
}

// rosterLayout locates the fields of a roster.
type rosterLayout struct {
	delimiter       rune
	headerLineIndex int
	columnCount     int
	nameIndex       int
	domainIndex     int // -1 if there is no such column.
}

// ParseVolunteers parses a CSV file whose header has a column "name" and optionally one named "domain" or
// "failure domain". Commas, semicolons or tabs separate the fields. Other columns and empty rows are ignored.
func ParseVolunteers(reader io.Reader) ([]Volunteer, error) {
	text, err := readText(reader)
	if err != nil {
		return nil, err
	}
	lines := strings.Split(text, "\n")
	layout, found := findLayout(lines)
	if !found {
		return nil, errors.New(`no header row has a column "name": start the file with the line "name,domain"`)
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
		key := strings.ToLower(volunteer.Name)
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
			if nameIndex := findColumn(header, "name", "volunteer"); nameIndex >= 0 {
				return rosterLayout{
					delimiter: delimiter, headerLineIndex: lineIndex, columnCount: len(header),
					nameIndex: nameIndex, domainIndex: findColumn(header, "domain", "failure domain"),
				}, true
			}
		}
	}
	return rosterLayout{}, false
}

func findColumn(header []string, titles ...string) int {
	return slices.IndexFunc(header, func(title string) bool {
		return slices.Contains(titles, strings.ToLower(collapseSpaces(strings.NewReplacer("_", " ", "-", " ").Replace(title))))
	})
}

func (l rosterLayout) parseRow(row []string) (volunteer Volunteer, err error) {
	if len(row) > l.columnCount && !isBlank(row[l.columnCount:]) {
		return volunteer, fmt.Errorf("row has %d fields and the header has %d: quote a field that contains %q", len(row), l.columnCount, l.delimiter)
	}
	row = append(row, make([]string, max(l.columnCount-len(row), 0))...)
	if volunteer.Name = collapseSpaces(row[l.nameIndex]); !strings.ContainsFunc(volunteer.Name, isLetterOrDigit) {
		return volunteer, fmt.Errorf("name is %q, expected a letter or digit in it", volunteer.Name)
	}
	if l.domainIndex >= 0 {
		volunteer.Domain, err = ParseDomain(row[l.domainIndex])
	}
	return volunteer, err
}
