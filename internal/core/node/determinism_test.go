package node

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"

	"custody/test/testassert"
)

// The linter checks the imports and calls of the core, but has no rule for statements.
func TestCoreHasNoGoroutineOrChannel(t *testing.T) {
	paths, err := filepath.Glob("../*/*.go")
	if len(paths) == 0 {
		t.Fatalf("found no source file of the core: %v", err)
	}
	files := token.NewFileSet()
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		testassert.RequireNoError(t, err)
		for element := range ast.Preorder(file) {
			switch element.(type) {
			case *ast.GoStmt, *ast.SelectStmt, *ast.ChanType:
				t.Errorf("%s has a %T, expected single-threaded code", files.Position(element.Pos()), element)
			}
		}
	}
}
