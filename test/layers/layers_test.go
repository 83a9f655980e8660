// Package layers keeps the tree in the shape that docs/architecture.md describes.
package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	internalDir  = "../../internal"
	internalPath = "github.com/spotkv/spotkv/internal/"
)

// layers are the folders under internal/. Each may import only those before it.
var layers = []string{"base", "core", "redis", "driver", "ops", "lab"}

// eachFile parses the files under a folder of internal/, but for tests.
func eachFile(t *testing.T, folder string, visit func(path string, file *ast.File)) {
	t.Helper()
	err := filepath.WalkDir(filepath.Join(internalDir, folder), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		if err == nil {
			visit(filepath.ToSlash(path), file)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func layerOf(pathInInternal string) int {
	layer, _, _ := strings.Cut(pathInInternal, "/")
	return slices.Index(layers, layer)
}

func TestImportsPointOneWay(t *testing.T) {
	eachFile(t, ".", func(path string, file *ast.File) {
		own := layerOf(strings.TrimPrefix(path, internalDir+"/"))
		if own < 0 {
			t.Errorf("%s is in none of the layers %v", path, layers)
		}
		for _, spec := range file.Imports {
			if pkg, ok := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), internalPath); ok && layerOf(pkg) > own {
				t.Errorf("%s imports %s, from a later layer", path, pkg)
			}
		}
	})
}

// A part of a replica gets what it needs through its own interfaces, and never points back at the whole.
// The compiler refuses that only while package replica imports the part.
func TestAReplicasPartsDoNotImportIt(t *testing.T) {
	const whole = "core/replica"
	eachFile(t, whole, func(path string, file *ast.File) {
		for _, spec := range file.Imports {
			if strings.Trim(spec.Path.Value, `"`) == internalPath+whole {
				t.Errorf("%s imports %s", path, whole)
			}
		}
	})
}

// A seed replays a run only while the state machines reach nothing by themselves.
func TestStateMachinesDoNoIO(t *testing.T) {
	imports := []string{`"net"`, `"os"`, `"syscall"`, `"crypto/rand"`, `"math/rand"`}
	calls := []string{"time.Now", "time.Since", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker"}
	check := func(path string, file *ast.File) {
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
	eachFile(t, "base", check)
	eachFile(t, "core", check)
	eachFile(t, "redis/keyspace", check)
	eachFile(t, "redis/ingest", check)
	eachFile(t, "redis/topiclog", check)
	eachFile(t, "redis/txn", check)
	eachFile(t, "redis/conn", check)
	eachFile(t, "redis/pubsub", check)
	eachFile(t, "redis/waiting", check)
}

// A program that uses the client should not grow by an interpreter or a node.
func TestTheClientLinksNoLuaAndNoServer(t *testing.T) {
	list, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../client").Output()
	if err != nil || !strings.Contains(string(list), internalPath+"core/router\n") {
		t.Fatalf("go list gave %q: %v", list, err)
	}
	allowed := []string{
		"base/", "core/router/", "redis/command/", "redis/geo/", "redis/hyperloglog/", "redis/keyspace/", "redis/rdb/", "redis/resp/", "redis/scripting/", "redis/txn/",
		"driver/credentials/", "driver/dispatch/", "driver/loop/", "driver/poller/", "driver/threads/", "driver/transport/",
	}
	for path := range strings.FieldsSeq(string(list)) {
		pkg, ours := strings.CutPrefix(path, internalPath)
		if strings.Contains(path, "lua") || (ours && !slices.ContainsFunc(allowed, func(a string) bool { return strings.HasPrefix(pkg+"/", a) })) {
			t.Errorf("the client links %s", path)
		}
	}
}
