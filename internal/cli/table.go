package cli

import (
	"bufio"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"text/tabwriter"
	"time"

	"custody/internal/base/units"
)

// tablePageRowCount bounds the memory of a table: columns are aligned within this many rows.
const tablePageRowCount = 1000

// column is one field of a struct in text output.
type column struct {
	name      string
	index     []int
	isSize    bool
	omitsZero bool
}

// getColumns returns the exported fields that have a json name, including those of embedded structs.
// The tag `table:"-"` omits a field from text output, and `table:"size"` rounds a byte count.
func getColumns(structType reflect.Type) []column {
	var columns []column
	for _, field := range reflect.VisibleFields(structType) {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		style := field.Tag.Get("table")
		if name != "" && name != "-" && style != "-" {
			columns = append(columns, column{name: name, index: field.Index, isSize: style == "size", omitsZero: options == "omitzero"})
		}
	}
	return columns
}

func (c column) formatCell(row reflect.Value) string {
	value := row.FieldByIndex(c.index)
	if c.omitsZero && value.IsZero() {
		return "-"
	}
	if c.isSize {
		return value.Convert(reflect.TypeFor[units.Size]()).Interface().(units.Size).String()
	}
	if text := formatValue(value); text != "" {
		return escapeText(text)
	}
	return "-"
}

func formatValue(value reflect.Value) string {
	if value.Kind() == reflect.Pointer {
		if value.IsNil() {
			return ""
		}
		value = value.Elem()
	}
	if instant, isTime := value.Interface().(time.Time); isTime {
		if instant.IsZero() {
			return ""
		}
		return instant.Format(time.RFC3339)
	}
	if value.Kind() != reflect.Slice {
		return fmt.Sprint(value.Interface())
	}
	elements := make([]string, value.Len())
	for index := range elements {
		elements[index] = formatValue(value.Index(index))
	}
	return strings.Join(elements, ",")
}

// listPrinter streams structs in bounded memory: as JSON Lines with --json, and otherwise as a table.
type listPrinter[Row any] struct {
	output   *bufio.Writer
	encoder  *json.Encoder // Nil for a table.
	table    *tabwriter.Writer
	columns  []column
	rowCount int
}

// newListPrinter returns a printer of the struct type Row. The caller must call flushRows after the last row.
func newListPrinter[Row any](app *application) *listPrinter[Row] {
	output := bufio.NewWriterSize(app.stdout, 64<<10)
	printer := &listPrinter[Row]{output: output, table: newTableWriter(output), columns: getColumns(reflect.TypeFor[Row]())}
	if app.isJSON {
		printer.encoder = newJSONEncoder(output)
	}
	return printer
}

func (p *listPrinter[Row]) printRow(row Row) error {
	if p.encoder != nil {
		return p.encoder.Encode(row)
	}
	if p.rowCount == 0 {
		p.writeCells(func(c column) string { return strings.ToUpper(c.name) })
	}
	value := reflect.ValueOf(row)
	p.writeCells(func(c column) string { return c.formatCell(value) })
	if p.rowCount++; p.rowCount%tablePageRowCount == 0 {
		return p.flushRows()
	}
	return nil
}

func (p *listPrinter[Row]) writeCells(getCell func(column) string) {
	cells := make([]string, len(p.columns))
	for index, column := range p.columns {
		cells[index] = getCell(column)
	}
	fmt.Fprintln(p.table, strings.Join(cells, "\t"))
}

// flushRows writes the buffered rows. More rows may follow.
func (p *listPrinter[Row]) flushRows() error {
	if err := p.table.Flush(); err != nil {
		return err
	}
	return p.output.Flush()
}

// printList prints rows that are already in memory.
func printList[Row any](app *application, rows []Row) error {
	printer := newListPrinter[Row](app)
	for _, row := range rows {
		if err := printer.printRow(row); err != nil {
			return err
		}
	}
	return printer.flushRows()
}
