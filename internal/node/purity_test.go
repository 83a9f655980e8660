package node

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A seed replays a run only while the state machines reach nothing by themselves.
func TestStateMachinesDoNoIO(t *testing.T) {
	imports := []string{`"net"`, `"os"`, `"syscall"`, `"crypto/rand"`, `"math/rand"`}
	calls := []string{"time.Now", "time.Since", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker"}
	for _, pkg := range []string{"cluster", "node", "planner", "replica", "roster", "router", "rows", "wire"} {
		paths, _ := filepath.Glob(filepath.Join("..", pkg, "*.go"))
		if len(paths) == 0 {
			t.Errorf("no package %s", pkg)
		}
		for _, path := range slices.DeleteFunc(paths, func(p string) bool { return strings.HasSuffix(p, "_test.go") }) {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			for n := range ast.Preorder(file) {
				switch n := n.(type) {
				case *ast.ImportSpec:
					if slices.Contains(imports, n.Path.Value) {
						t.Errorf("%s imports %s", path, n.Path.Value)
					}
				case *ast.SelectorExpr:
					if x, ok := n.X.(*ast.Ident); ok && slices.Contains(calls, x.Name+"."+n.Sel.Name) {
						t.Errorf("%s calls %s.%s", path, x.Name, n.Sel.Name)
					}
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", path)
				}
			}
		}
	}
}
