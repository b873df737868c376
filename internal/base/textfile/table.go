package textfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	// maxTitleLineCount is the number of lines that may precede the header of a Table.
	maxTitleLineCount = 10
	// sampledRowCount is the number of rows that decide between two delimiters.
	sampledRowCount = 100
)

// Table is a CSV file as spreadsheets save it. Commas, semicolons or tabs separate its fields.
type Table struct {
	Header           []string
	HeaderLineNumber int

	rows *csv.Reader
}

// FindTable takes the first line of text for the header that has a key title. It returns nil if there is none.
// rankTitle returns the index of a key title in the order of preference, and a negative number for any other title.
//
// Spreadsheets do not quote the delimiters that they do not use, so several may yield a key title. FindTable prefers
// the one that splits most rows like the header, then the one with the preferred title, and then the one that is rarer in text.
func FindTable(text string, rankTitle func(title string) int) *Table {
	for lineIndex := range maxTitleLineCount + 1 {
		var best *Table
		var bestRowCount, bestRank int
		for _, delimiter := range "\t;," {
			table := readHeader(text, lineIndex, delimiter)
			rank, isFound := table.findBestRank(rankTitle)
			if !isFound || len(table.Header) == 1 && delimiter != ',' { // A single column has no delimiter, and its rows are read as with commas.
				continue
			}
			if rowCount := table.countRegularRows(); best == nil || cmp.Or(rowCount-bestRowCount, bestRank-rank) > 0 {
				best, bestRowCount, bestRank = readHeader(text, lineIndex, delimiter), rowCount, rank
			}
		}
		if best != nil {
			return best
		}
		_, text, _ = strings.Cut(text, "\n")
	}
	return nil
}

// readHeader returns a Table without a Header if text, which follows lineIndex lines, begins with no valid row.
func readHeader(text string, lineIndex int, delimiter rune) *Table {
	// The blank lines keep the line numbers in errors correct.
	rows := csv.NewReader(io.MultiReader(strings.NewReader(strings.Repeat("\n", lineIndex)), strings.NewReader(text)))
	// Trimming white space would merge consecutive tabs.
	rows.Comma, rows.FieldsPerRecord, rows.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	header, err := rows.Read()
	if err != nil {
		return &Table{}
	}
	lineNumber, _ := rows.FieldPos(0)
	return &Table{Header: header, HeaderLineNumber: lineNumber, rows: rows}
}

func (t *Table) findBestRank(rankTitle func(title string) int) (best int, isFound bool) {
	for _, title := range t.Header {
		if rank := rankTitle(title); rank >= 0 && (!isFound || rank < best) {
			best, isFound = rank, true
		}
	}
	return best, isFound
}

// countRegularRows consumes the first rows, and counts those with as many fields as the header.
func (t *Table) countRegularRows() (count int) {
	for range sampledRowCount {
		if fields, err := t.rows.Read(); err == nil && len(fields) == len(t.Header) {
			count++
		}
	}
	return count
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
