package table

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

var everything = rows.Span{Lo: []byte{0}, Hi: []byte{0xff}}

// valuesOf returns rows with a tag each.
func valuesOf(f loadgen.Format, first, count, size int) model {
	m := model{}
	for tag := first; tag < first+count; tag++ {
		m[string(key(tag, tag))] = f.Append(nil, uint64(tag), 1, size)
	}
	return m
}

func TestCartsTakeUnderHalfHereAndOnTheWire(t *testing.T) {
	for _, size := range []int{256, 1024, 20_000, 300_000} {
		m := valuesOf(loadgen.Cart, 0, (1<<20)/size, size)
		stack := write(t, NewWriter(&memFile{}, Compressed, nil), m)
		stream := sent(t, &Snapshot{Tables: stack}, Compressed)
		arrived, err := NewWriter(&memFile{}, Compressed, NewCache(1<<24)).Receive(bytes.NewReader(stream))
		must(t, err)
		m.check(t, rand.New(rand.NewPCG(1, 1)), arrived.Tables, 30)
		if int64(len(stream)) > stack.RowBytes()/2 {
			t.Errorf("%d bytes of carts of %d are sent in %d", stack.RowBytes(), size, len(stream))
		}
		if plain := stack.Size() + stack[0].SavedBytes; plain < stack.RowBytes() || plain > stack.RowBytes()*21/20 {
			t.Errorf("%d bytes of carts of %d are said to take %d uncompressed", stack.RowBytes(), size, plain)
		}
	}
}

func TestNoiseIsNotOfferedToTheCompressor(t *testing.T) {
	for _, size := range []int{100, 1024, 20_000} {
		m := valuesOf(loadgen.Noise, 0, (1<<20)/size, size)
		var block, previous []byte
		for _, k := range slices.Sorted(maps.Keys(m)) {
			block, previous = append(Compressed.appendRowStart(block, previous, []byte(k), m[k]), m[k]...), []byte(k)
			if len(block) >= blockBytes {
				if mayShrink(block, nil) {
					t.Fatalf("a block of values of %d bytes is", size)
				}
				block, previous = nil, nil
			}
		}
	}
}

func TestAReadersLimitIsOnTheUnpackedRow(t *testing.T) {
	stack := write(t, NewWriter(&memFile{}, Compressed, NewCache(1<<30)), model{"a": make([]byte, 100_000)})
	for _, place := range []string{"disk", "cache"} {
		if _, err := (Reader{Stack: stack, Largest: 50_000}).Get([]byte("a")); !errors.Is(err, ErrLarge) {
			t.Errorf("from the %s: %v", place, err)
		}
		_, err := stack.Get([]byte("a"))
		must(t, err)
	}
}

func TestABadCompressedBlockCostsOnlyItsRowsAndABadFilterNone(t *testing.T) {
	file, m := &memFile{}, valuesOf(loadgen.Cart, 0, 3000, 256)
	table := write(t, NewWriter(file, Compressed, nil), m)[0]
	for at, most := range map[int64]int{5000: 2 * blockBytes / 256, table.Parts[0].Index - 100: 0} {
		file.content[at]++
		_, sending := table.send(&bytes.Buffer{})
		_, receiving := NewWriter(&memFile{}, Compressed, nil).receiveTable(table.Layout, bufio.NewReader(bytes.NewReader(file.content)))
		cached := Stack{{Layout: table.Layout, File: file, Cache: NewCache(1 << 24)}}
		var getting error
		for k := range m {
			if _, err := cached.Get([]byte(k)); err != nil {
				getting = err
			}
		}
		for _, err := range []error{sending, receiving, table.Verify(file, 0), getting} {
			if !errors.Is(err, ErrCorrupt) {
				t.Errorf("byte %d: %v", at, err)
			}
		}
		_, sound := rows.Part([]rows.Span{everything}, cached.Holes([]rows.Span{everything}, func(int) bool { return true }))
		lost := len(m)
		visitErr, readErr := cached.Within(sound, func(_, _ []byte) error { lost--; return nil })
		if must(t, visitErr, readErr); lost > most {
			t.Errorf("byte %d costs %d rows", at, lost)
		}
		file.content[at]--
	}
}

func TestALookupReadsOnlyRowsThoughTheFiltersDoNotFit(t *testing.T) {
	const oldest, newer = 300_000, 5000
	file, cache := &memFile{}, NewCache(400<<10)
	w := NewWriter(file, Compressed, cache)
	stack := write(t, w, valuesOf(loadgen.Noise, 0, oldest, 40))
	for i := range 4 {
		stack = append(write(t, w, valuesOf(loadgen.Noise, oldest+i*newer, newer/2, 40)), stack...)
	}
	cache.ChooseFilters(stack.IndexBytes(), stack)
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 {
		file.reads = 0
		for range 2000 {
			tag := random.IntN(oldest)
			if value, err := stack.Get(key(tag, tag)); err != nil || len(value) != 40 {
				t.Fatal(value, err)
			}
		}
	}
	if reads := float64(file.reads) / 2000; reads > 1.1 || stack[len(stack)-1].Filtered() {
		t.Errorf("a lookup takes %.2f reads", reads)
	}
}

// BenchmarkRewrite is a merge of one table: all that compression costs, and nothing else that a node does.
func BenchmarkRewrite(b *testing.B) {
	for name, values := range map[string]loadgen.Format{"noise": loadgen.Noise, "carts": loadgen.Cart} {
		for _, size := range []int{100, 256, 1024} {
			m := valuesOf(values, 0, (16<<20)/size, size)
			for format := SharedPrefixes; format <= Newest; format++ {
				stack, file := write(b, NewWriter(&memFile{}, format, nil), m), &memFile{}
				b.Run(fmt.Sprint(name, size, "/format", format), func(b *testing.B) {
					b.SetBytes(stack.RowBytes())
					for b.Loop() {
						file.content = file.content[:0]
						w := NewWriter(file, format, nil)
						visitErr, readErr := stack.All(w.Add)
						_, err := w.End(nil)
						must(b, visitErr, readErr, err)
					}
					b.ReportMetric(float64(stack.Size())/float64(stack.RowBytes()), "stored")
				})
			}
		}
	}
}
