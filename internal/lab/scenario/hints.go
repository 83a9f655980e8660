package scenario

import (
	"reflect"
	"regexp"
	"strings"

	"github.com/spotkv/spotkv/internal/ops/settings"
)

var unknownField = regexp.MustCompile(`field (.+) not found in type (\S+)`)

// hint adds the likely cause to the YAML library's message, as the settings file's errors do.
func hint(text string) string {
	if strings.HasPrefix(text, "yaml: ") && !strings.HasPrefix(text, "yaml: unmarshal errors") {
		return text + " " + settings.SyntaxHint
	}
	fields := map[string][]string{}
	listFields(reflect.TypeFor[Scenario](), fields)
	return unknownField.ReplaceAllStringFunc(text, func(message string) string {
		match := unknownField.FindStringSubmatch(message)
		return `unknown field "` + match[1] + `": ` + settings.Suggest(match[1], fields[match[2]])
	})
}

// listFields notes the YAML names in a type and in those under it, by the type's name.
func listFields(t reflect.Type, fields map[string][]string) []string {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice || t.Kind() == reflect.Map {
		t = t.Elem()
	}
	if _, seen := fields[t.String()]; seen || t.Kind() != reflect.Struct {
		return fields[t.String()]
	}
	fields[t.String()] = nil
	var names []string
	for i := range t.NumField() {
		field := t.Field(i)
		name, options, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if name == "-" || (!field.IsExported() && !field.Anonymous) {
			continue
		}
		switch inner := listFields(field.Type, fields); {
		case options == "inline":
			names = append(names, inner...)
		case name == "":
			names = append(names, strings.ToLower(field.Name))
		default:
			names = append(names, name)
		}
	}
	fields[t.String()] = names
	return names
}
