package table

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// BenchmarkRead gets rows, and scans all those of a tag, in a table that is wholly cached.
func BenchmarkRead(b *testing.B) {
	strings := model{}
	for tag := range 20_000 {
		strings[string(key(tag, tag))] = make([]byte, 1000)
	}
	for name, m := range map[string]model{"members": members(200), "strings": strings} {
		keys := slices.Collect(maps.Keys(m))
		for format := WholeKeys; format <= Newest; format++ {
			stack := write(b, NewWriter(&memFile{}, format, NewCache(1<<30)), m)
			run := func(what string, read func(key []byte) error) {
				b.Run(fmt.Sprint(name, "/", what, "/format", format), func(b *testing.B) {
					var key []byte
					for i := 0; b.Loop(); i++ {
						key = append(key[:0], keys[i%len(keys)]...)
						if err := read(key); err != nil {
							b.Fatal(err)
						}
					}
					b.ReportMetric(float64(stack.Size())/float64(len(m)), "stored-B/row")
				})
			}
			run("get", func(key []byte) error { _, err := stack.Get(key); return err })
			run("scan", func(key []byte) error {
				tag := key[:cluster.RowPrefixLen:cluster.RowPrefixLen]
				return stack.Scan(rows.Span{Lo: append(tag, 0), Hi: append(tag, 0xff)}, func(_, _ []byte) bool { return true })
			})
		}
	}
}
