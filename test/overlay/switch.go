package overlay

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Variable is the environment variable that chooses one of a Switch's changes.
const Variable = "SPOTKV_PLANTED"

// Switch puts many changes into one build. Each function that a change touches starts with that change's
// version of its body, which runs in place of the rest if Variable has the change's name.
type Switch struct {
	// versions has the text to insert, by file and offset.
	versions map[string]map[int]string
}

// Add takes a change, unless that reaches outside the bodies of functions. Such a change needs a build of its own.
func (s *Switch) Add(name string, change Files) (added bool, err error) {
	found := map[string]map[int]string{}
	for path, text := range change {
		before, err := readSource(path)
		if err != nil {
			return false, err
		}
		after, err := parseSource(path, text)
		if err != nil {
			return false, err
		}
		if before.outline() != after.outline() {
			return false, nil
		}
		found[path] = map[int]string{}
		for i, f := range after.functions {
			if old := before.functions[i]; before.of(old.Body) != after.of(f.Body) {
				found[path][before.offset(old.Body.Lbrace)+1] = fmt.Sprintf("if planted == %q { %s };", name, after.call(f))
			}
		}
	}
	if s.versions == nil {
		s.versions = map[string]map[int]string{}
	}
	for path, versions := range found {
		for at, earlier := range s.versions[path] {
			versions[at] += earlier
		}
		s.versions[path] = versions
	}
	return true, nil
}

// Files returns the files of the build.
func (s *Switch) Files() (Files, error) {
	files := Files{}
	for path, versions := range s.versions {
		src, err := readSource(path)
		if err != nil {
			return nil, err
		}
		files[path] = src.text
		for _, at := range slices.Backward(slices.Sorted(maps.Keys(versions))) {
			files[path] = files[path][:at] + versions[at] + files[path][at:]
		}
		files[filepath.Join(filepath.Dir(path), "planted.go")] = fmt.Sprintf("package %s\nimport \"os\"\nvar planted = os.Getenv(%q)\n", src.file.Name, Variable)
	}
	return files, nil
}

// source is a parsed file.
type source struct {
	text      string
	file      *ast.File
	functions []*ast.FuncDecl
}

func readSource(path string) (*source, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseSource(path, string(text))
}

func parseSource(path, text string) (*source, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	s := &source{text: text, file: file}
	for _, d := range file.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && f.Body != nil {
			s.functions = append(s.functions, f)
		}
	}
	return s, nil
}

func (s *source) offset(p token.Pos) int { return int(p - s.file.FileStart) }
func (s *source) of(n ast.Node) string   { return s.text[s.offset(n.Pos()):s.offset(n.End())] }

// outline returns the text without the bodies of functions.
func (s *source) outline() string {
	text := s.text
	for _, f := range slices.Backward(s.functions) {
		text = text[:s.offset(f.Body.Pos())] + text[s.offset(f.Body.End()):]
	}
	return text
}

// call returns statements that run a function's body on the enclosing function's parameters, and return what it does.
func (s *source) call(f *ast.FuncDecl) string {
	if f.Type.Results == nil {
		return fmt.Sprintf("func() %s(); return", s.of(f.Body))
	}
	return fmt.Sprintf("return func() %s %s()", s.of(f.Type.Results), s.of(f.Body))
}
