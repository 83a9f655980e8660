package settings

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/alecthomas/kong"
)

// Tidy has every flag take its value as people type or paste it, whether from the command
// line, a variable or the file. The verbatim flags hold users' data, in which every byte counts.
func Tidy(verbatim ...string) kong.Option {
	return kong.PostBuild(func(k *kong.Kong) error {
		return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
			if flag, ok := node.(*kong.Flag); ok && !slices.Contains(verbatim, flag.Name) {
				flag.Mapper = tidyMapper{flag.Mapper}
			}
			return next(nil)
		})
	})
}

// WholeStrings keeps every byte of a string. The parser's own way replaces those that are not UTF-8, which keys and paths may have.
func WholeStrings(except ...string) kong.Option {
	return kong.KindMapper(reflect.String, kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		given := ctx.Scan.Peek().Value
		err := ctx.Scan.PopValueInto("string", target.Addr().Interface())
		if text, ok := given.(string); ok && err == nil && !slices.Contains(except, ctx.Value.Name) {
			target.SetString(text)
		}
		return err
	}))
}

type tidyMapper struct{ kong.Mapper }

func (m tidyMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	token := ctx.Scan.Peek()
	// A word after a boolean flag is not its value.
	if text, ok := token.Value.(string); ok && token.IsValue() && (token.Type == kong.FlagValueToken || !ctx.Value.IsBool()) {
		items, kind := []string{text}, target.Type()
		if kind.Kind() == reflect.Slice && ctx.Value.Tag.Sep == ',' {
			items = strings.Split(text, ",")
		}
		for kind.Kind() == reflect.Slice || kind.Kind() == reflect.Pointer {
			kind = kind.Elem()
		}
		for i := range items {
			var err error
			if items[i], err = tidy(items[i], kind, ctx.Value.Enum != ""); err != nil {
				return err
			}
		}
		ctx.Scan.Pop()
		ctx.Scan.PushTyped(strings.Join(items, ","), token.Type)
	}
	return m.Mapper.Decode(ctx, target)
}

var leadingZeros = regexp.MustCompile(`^0+(\d)`)

func tidy(text string, kind reflect.Type, enum bool) (string, error) {
	bare := strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	const quotes = "\"'“”‘’"
	unquoted := strings.Trim(bare, quotes)
	if unquoted != text && kind.Kind() == reflect.String {
		if _, err := os.Lstat(text); err == nil {
			return text, nil // a data directory may have been made under this very name
		}
	}
	switch {
	case !strings.HasPrefix(bare, unquoted) && !strings.HasSuffix(bare, unquoted):
		return "", fmt.Errorf("%+q has quotes as part of its value: remove them", bare)
	case kind == reflect.TypeFor[time.Duration]():
		return strings.Join(strings.Fields(bare), ""), nil
	case enum:
		return strings.ToLower(bare), nil
	case reflect.Zero(kind).CanInt() || reflect.Zero(kind).CanUint():
		return leadingZeros.ReplaceAllString(bare, "$1"), nil // which would make it octal
	}
	return bare, nil
}
