package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"unicode/utf8"

	"golang.org/x/term"
)

// trackedWriter records whether anything was written.
type trackedWriter struct {
	io.Writer
	isUsed atomic.Bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.isUsed.Store(true)
	return w.Writer.Write(data)
}

// isTerminal reports whether writer is a terminal, on which a command may draw progress.
func isTerminal(writer io.Writer) bool {
	file, isFile := writer.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

func newJSONEncoder(writer io.Writer) *json.Encoder {
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	return encoder
}

func newTableWriter(writer io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
}

// printObject prints a struct: as JSON with --json, and otherwise one field a line. See getColumns for its tags.
func (a *application) printObject(object any) error {
	if a.isJSON {
		return newJSONEncoder(a.stdout).Encode(object)
	}
	value := reflect.Indirect(reflect.ValueOf(object))
	table := newTableWriter(a.stdout)
	for _, column := range getColumns(value.Type()) {
		fmt.Fprintf(table, "%s\t%s\n", column.name, column.formatCell(value))
	}
	return table.Flush()
}

// printResult prints object with --json, and otherwise the formatted line.
func (a *application) printResult(object any, format string, arguments ...any) error {
	if a.isJSON {
		return newJSONEncoder(a.stdout).Encode(object)
	}
	return a.printLine(format, arguments...)
}

// printLine writes a line to stdout. Control characters in arguments are escaped; those in format are not.
func (a *application) printLine(format string, arguments ...any) error {
	_, err := fmt.Fprintf(a.stdout, format+"\n", escapeArguments(arguments)...)
	return err
}

// printNotice is printLine for stderr: warnings, progress and per-item failures.
func (a *application) printNotice(format string, arguments ...any) {
	fmt.Fprintf(a.stderr, format+"\n", escapeArguments(arguments)...)
}

func escapeArguments(arguments []any) []any {
	escaped := make([]any, len(arguments))
	for index, argument := range arguments {
		switch value := argument.(type) {
		case string:
			escaped[index] = escapeText(value)
		case error:
			escaped[index] = escapeText(value.Error())
		default:
			escaped[index] = argument
		}
	}
	return escaped
}

// escapeText replaces control characters and invalid UTF-8 by Go escape
// sequences, so that text can neither command a terminal nor break a table.
func escapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(character) && character != utf8.RuneError {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}
