package script

import (
	"bytes"
	"reflect"

	lua "github.com/yuin/gopher-lua"
	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// The interpreter has no limit on memory, and three of its instructions can
// allocate any amount. So scripts are rewritten to do those things through
// functions that count first, under names that are no identifiers.
const (
	concatName = "(concat)" // a .. b
	tableName  = "(table)"  // {...}
	indexName  = "(index)"  // t[n] = v, which fills the array up to n
)

func init() {
	// Else every call of a vararg function builds a table that nothing counts.
	lua.CompatVarArg = false
}

func compile(source []byte) (*lua.FunctionProto, error) {
	const name = "user_script"
	chunk, err := parse.Parse(bytes.NewReader(source), name)
	if err != nil {
		return nil, err
	}
	rewrite(reflect.ValueOf(chunk))
	return lua.Compile(chunk, name)
}

// rewrite visits a syntax tree from the leaves up. The library has no visitor.
func rewrite(node reflect.Value) {
	switch node.Kind() {
	case reflect.Slice:
		for i := range node.Len() {
			rewrite(node.Index(i))
		}
	case reflect.Pointer:
		rewrite(node.Elem())
	case reflect.Struct:
		for i := range node.NumField() {
			rewrite(node.Field(i))
		}
	case reflect.Interface:
		if node.IsNil() {
			return
		}
		rewrite(node.Elem())
		if metered := meterNode(node.Interface()); metered != nil {
			node.Set(reflect.ValueOf(metered))
		}
	}
}

// meterNode edits a node, or returns one to put in its place.
func meterNode(node any) ast.Expr {
	switch n := node.(type) {
	case *ast.StringConcatOpExpr:
		if chain, ok := n.Rhs.(*ast.FuncCallExpr); ok {
			if name, ok := chain.Func.(*ast.IdentExpr); ok && name.Value == concatName {
				chain.Args = append([]ast.Expr{n.Lhs}, chain.Args...)
				return chain
			}
		}
		return call(concatName, n.Lhs, n.Rhs)
	case *ast.TableExpr:
		for i, field := range n.Fields {
			// Positional fields are stored later, so the array may be empty yet.
			n.Fields[i].Key = meterIndex(nil, field.Key)
		}
		return call(tableName, n)
	case *ast.AssignStmt:
		for _, target := range n.Lhs {
			if entry, ok := target.(*ast.AttrGetExpr); ok {
				entry.Key = meterIndex(entry.Object, entry.Key)
			}
		}
	}
	return nil
}

// meterIndex wraps a key that is assigned to. If the table cannot be named twice
// without effect, it is counted as empty.
func meterIndex(table, key ast.Expr) ast.Expr {
	if _, named := key.(*ast.StringExpr); named || key == nil {
		return key
	}
	if !isPath(table) {
		return call(indexName, key)
	}
	return call(indexName, key, table)
}

func isPath(e ast.Expr) bool {
	if entry, ok := e.(*ast.AttrGetExpr); ok {
		_, named := entry.Key.(*ast.StringExpr)
		return named && isPath(entry.Object)
	}
	_, ok := e.(*ast.IdentExpr)
	return ok
}

func call(name string, args ...ast.Expr) ast.Expr {
	switch last := args[len(args)-1].(type) { // an operand is one value
	case *ast.FuncCallExpr:
		last.AdjustRet = true
	case *ast.Comma3Expr:
		last.AdjustRet = true
	}
	function := &ast.IdentExpr{Value: name}
	c := &ast.FuncCallExpr{Func: function, Args: args, AdjustRet: true}
	for _, e := range []ast.Expr{function, c} {
		e.SetLine(args[0].Line())
		e.SetLastLine(args[0].Line())
	}
	return c
}
