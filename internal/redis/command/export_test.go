package command_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestAnExportHoldsNoWholeList(t *testing.T) {
	const elements, size = 32_000, 1000
	s := newShard(t)
	for range elements / 1000 {
		s.do(append([]string{"rpush", "list"}, slices.Repeat([]string{strings.Repeat("e", size)}, 1000)...)...)
	}
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	stored, exported, before, most := &rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, 0, live(), int64(0)
	exporter := command.Exporter{Rows: stored, Emit: func(e *command.Entry) error {
		if exported += e.Members(); !e.More {
			most = live() - before
		}
		return nil
	}}
	stored.Scan(s.Span, func(key, value []byte) bool { return exporter.Add(key, value) == nil })
	if exported != elements || most > elements*size/4 {
		t.Errorf("it gave %d elements, and held %d bytes", exported, most)
	}
}
