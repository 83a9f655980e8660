package layers

import (
	"go/ast"
	"path"
	"testing"
)

// mostMethods is where a type has come to do several jobs.
const mostMethods = 90

func TestNoTypeHasTooManyMethods(t *testing.T) {
	methods := map[string]int{}
	for _, layer := range layers[:len(layers)-1] { // all but lab
		eachFile(t, layer, func(name string, file *ast.File) {
			for _, decl := range file.Decls {
				if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil {
					methods[path.Dir(name)+"."+typeName(f.Recv.List[0].Type)]++
				}
			}
		})
	}
	for name, n := range methods {
		if n > mostMethods {
			t.Errorf("%s has %d methods: give one of its jobs a type of its own", name, n)
		}
	}
}

func typeName(receiver ast.Expr) string {
	for n := range ast.Preorder(receiver) {
		if name, ok := n.(*ast.Ident); ok {
			return name.Name
		}
	}
	return ""
}
