// Package core_test checks rules that apply to every package of the core.
package core_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"custody/test/testassert"
)

// maxMethodCount is about what a reader can keep in mind. A larger type has more than one job.
const maxMethodCount = 80

// typeName identifies a type by the last element of its package's path, which is unique in the core.
type typeName struct{ packageName, name string }

type typeIndex struct {
	methods  map[typeName]map[string]bool
	embedded map[typeName][]typeName
}

// parseTypeName accepts the type of a receiver or of an embedded field.
func parseTypeName(packageName string, expression ast.Expr) typeName {
	switch expression := expression.(type) {
	case *ast.StarExpr:
		return parseTypeName(packageName, expression.X)
	case *ast.IndexExpr:
		return parseTypeName(packageName, expression.X)
	case *ast.IndexListExpr:
		return parseTypeName(packageName, expression.X)
	case *ast.SelectorExpr:
		return typeName{expression.X.(*ast.Ident).Name, expression.Sel.Name}
	default:
		return typeName{packageName, expression.(*ast.Ident).Name}
	}
}

func (x typeIndex) addMethod(owner typeName, name string) {
	if x.methods[owner] == nil {
		x.methods[owner] = map[string]bool{}
	}
	x.methods[owner][name] = true
}

func (x typeIndex) addFile(file *ast.File) {
	ast.Inspect(file, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			if node.Recv != nil {
				x.addMethod(parseTypeName(file.Name.Name, node.Recv.List[0].Type), node.Name.Name)
			}
		case *ast.TypeSpec:
			owner := typeName{file.Name.Name, node.Name.Name}
			x.embedded[owner] = nil
			if structType, isStruct := node.Type.(*ast.StructType); isStruct {
				for _, field := range structType.Fields.List {
					if len(field.Names) == 0 {
						x.embedded[owner] = append(x.embedded[owner], parseTypeName(file.Name.Name, field.Type))
					}
				}
			}
		}
		return true
	})
}

// listMethods includes the promoted methods. Only the exported ones are promoted from another package.
func (x typeIndex) listMethods(owner typeName) map[string]bool {
	methods := map[string]bool{}
	maps.Copy(methods, x.methods[owner])
	for _, embedded := range x.embedded[owner] {
		for name := range x.listMethods(embedded) {
			if embedded.packageName == owner.packageName || token.IsExported(name) {
				methods[name] = true
			}
		}
	}
	return methods
}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	index := typeIndex{map[typeName]map[string]bool{}, map[typeName][]typeName{}}
	testassert.RequireNoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			index.addFile(testassert.RequireValue(parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)))
		}
		return err
	}))
	if replica := (typeName{"multiraft", "Replica"}); len(index.listMethods(replica)) <= len(index.methods[replica]) {
		t.Fatalf("%+v has no promoted method, expected those of its embedded state", replica)
	}
	for owner := range index.embedded {
		if count := len(index.listMethods(owner)); count > maxMethodCount {
			t.Errorf("%s.%s has %d methods, expected at most %d: split it by job", owner.packageName, owner.name, count, maxMethodCount)
		}
	}
}
