package textfile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// maxTitleLineCount is the number of lines that may precede the header of a Table.
const maxTitleLineCount = 10

// Table is a CSV file as spreadsheets save it. Commas, semicolons or tabs separate its fields.
type Table struct {
	Header           []string
	HeaderLineNumber int

	rows *csv.Reader
}

// FindTable takes the first line of text for the header that has a title which isKeyTitle accepts. It returns nil if there is none.
func FindTable(text string, isKeyTitle func(title string) bool) *Table {
	for lineIndex := range maxTitleLineCount + 1 {
		for _, delimiter := range ",;\t" {
			// The blank lines keep the line numbers in errors correct.
			rows := csv.NewReader(io.MultiReader(strings.NewReader(strings.Repeat("\n", lineIndex)), strings.NewReader(text)))
			// Trimming white space would merge consecutive tabs.
			rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
			if header, err := rows.Read(); err == nil && slices.ContainsFunc(header, isKeyTitle) {
				lineNumber, _ := rows.FieldPos(0)
				return &Table{Header: header, HeaderLineNumber: lineNumber, rows: rows}
			}
		}
		_, text, _ = strings.Cut(text, "\n")
	}
	return nil
}

// IsBlank reports whether fields have only white space.
func IsBlank(fields ...string) bool { return strings.TrimSpace(strings.Join(fields, "")) == "" }

// VisitRows passes each row that is not blank to visit, with as many fields as the header. The first error ends it, and gets the line number.
func (t *Table) VisitRows(visit func(lineNumber int, fields []string) error) error {
	for {
		fields, err := t.rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		lineNumber, _ := t.rows.FieldPos(0)
		switch columnCount := len(t.Header); {
		case IsBlank(fields...):
		case len(fields) > columnCount && !IsBlank(fields[columnCount:]...):
			err = fmt.Errorf("row has %d fields and the header has %d: quote a field that contains %q", len(fields), columnCount, t.rows.Comma)
		default:
			err = visit(lineNumber, append(fields, make([]string, max(columnCount-len(fields), 0))...)[:columnCount])
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
}
