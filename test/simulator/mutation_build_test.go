package simulator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"custody/test/testassert"
)

// Building the simulator costs far more than most mutations need to fail. One executable therefore has every mutation
// that lies within a function, as a second body which runs only if mutationVariable has the mutation's name.
const mutationVariable = "SIMULATOR_MUTATION"

// sourceOverlay maps the path of a source file to the contents that a build uses instead.
type sourceOverlay map[string]string

// writeFlag returns the -overlay flag of the go command.
func (o sourceOverlay) writeFlag(t *testing.T) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, contents := range o {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements)))
		testassert.RequireNoError(t, os.WriteFile(replacements[path], []byte(contents), 0o600))
	}
	path := filepath.Join(directory, "overlay.json")
	testassert.RequireNoError(t, os.WriteFile(path, testassert.RequireValue(json.Marshal(map[string]any{"Replace": replacements})), 0o600))
	return "-overlay=" + path
}

// buildSimulator returns the path of this package's test executable, built with the overlay.
func (o sourceOverlay) buildSimulator(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "simulator.test")
	if output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", path, "-vet=off", o.writeFlag(t), ".").CombinedOutput(); err != nil {
		t.Fatalf("the build failed: %v\n%s", err, output)
	}
	return path
}

// readSource returns the file of the mutation, or an error unless it has exactly one match.
func (m mutation) readSource() (path, source string, err error) {
	path = testassert.RequireValue(filepath.Abs(filepath.Join("..", "..", "internal", m.file)))
	contents, err := os.ReadFile(path)
	if count := strings.Count(string(contents), m.original); err == nil && count != 1 {
		err = fmt.Errorf("%s has %d occurrences of %q, expected 1: update the mutation", m.file, count, m.original)
	}
	return path, string(contents), err
}

// applyMutations returns an overlay in which the mutations are always active.
func applyMutations(t *testing.T, applied ...mutation) sourceOverlay {
	overlay := sourceOverlay{}
	for _, m := range applied {
		path, source, err := m.readSource()
		testassert.RequireNoError(t, err)
		overlay[path] = strings.Replace(cmp.Or(overlay[path], source), m.original, m.replacement, 1)
	}
	return overlay
}

// formatSwitch returns the statement that runs the mutated body, and the offset in source at which it belongs.
// The statement is empty unless the mutation lies within the body of one function.
func (m mutation) formatSwitch(file *ast.File, source string) (statement string, offset int) {
	getOffset := func(position token.Pos) int { return int(position - file.FileStart) }
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction {
			continue
		}
		start, end := getOffset(function.Body.Lbrace)+1, getOffset(function.Body.Rbrace)
		if !strings.Contains(source[start:end], m.original) {
			continue
		}
		// The line directive makes a compiler error name the mutation.
		call := fmt.Sprintf("func()%s{/*line %s:1*/%s}()",
			source[getOffset(function.Type.Params.End()):start-1], m.name, strings.Replace(source[start:end], m.original, m.replacement, 1))
		if function.Type.Results == nil {
			call += "; return"
		} else {
			call = "return " + call
		}
		return fmt.Sprintf("if activeMutation == %q { %s }; /*line %s:%d*/", m.name, call, m.file, strings.Count(source[:start], "\n")+1), start
	}
	return "", 0
}

// switchMutations returns an overlay in which mutationVariable selects one of the candidates, and the names that it can select.
func switchMutations(candidates []mutation) (overlay sourceOverlay, names []string) {
	overlay = sourceOverlay{}
	insertions := map[string]map[int]string{} // By path and offset.
	for _, m := range candidates {
		path, source, err := m.readSource()
		if err != nil || m.unitPackage != "" || m.ignoresTimelineIDs {
			continue
		}
		file := testassert.RequireValue(parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution))
		statement, offset := m.formatSwitch(file, source)
		if statement == "" {
			continue
		}
		if insertions[path] == nil {
			overlay[path], insertions[path] = source, map[int]string{}
		}
		insertions[path][offset] += statement
		overlay[filepath.Join(filepath.Dir(path), "active_mutation.go")] = fmt.Sprintf(
			"package %s; import \"os\"; var activeMutation = os.Getenv(%q)", file.Name, mutationVariable)
		names = append(names, m.name)
	}
	for path, statements := range insertions {
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(statements))) {
			overlay[path] = overlay[path][:offset] + statements[offset] + overlay[path][offset:]
		}
	}
	return overlay, names
}
