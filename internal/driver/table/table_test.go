package table

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// memFile counts its reads.
type memFile struct {
	content []byte
	reads   int
}

func (f *memFile) Write(b []byte) (int, error) {
	f.content = append(f.content, b...)
	return len(b), nil
}

func (f *memFile) ReadAt(b []byte, at int64) (int, error) {
	f.reads++
	return bytes.NewReader(f.content).ReadAt(b, at)
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// model has nil for a deletion.
type model map[string][]byte

func key(tag, n int) []byte {
	return fmt.Append(cluster.AppendRowPrefix(nil, uint64(tag)*0x9e3779b97f4a7c15), n)
}

func write(t testing.TB, w *Writer, m model) Stack {
	for _, k := range slices.Sorted(maps.Keys(m)) {
		must(t, w.Add([]byte(k), m[k]))
	}
	tables, err := w.End(nil)
	must(t, err)
	return tables
}

func drawRows(random *rand.Rand, count, tags int) model {
	m := model{}
	for range count {
		size := []int{-1, 0, 10, 10, 100, 1000}[random.IntN(6)]
		if random.IntN(500) == 0 {
			size = random.IntN(3 * readAhead)
		}
		k := string(key(random.IntN(tags), random.IntN(3000/tags)))
		if m[k] = nil; size >= 0 {
			m[k] = bytes.Repeat([]byte{byte(random.Uint32())}, size)
		}
	}
	return m
}

func (m model) check(t *testing.T, random *rand.Rand, s Stack, tags int) {
	t.Helper()
	keys, found := slices.Sorted(maps.Keys(m)), []string{}
	visitErr, readErr := s.All(func(key, value []byte) error {
		if want := m[string(key)]; !bytes.Equal(value, want) || (value == nil) != (want == nil) {
			return fmt.Errorf("%q is %.20q", key, value)
		}
		found = append(found, string(key))
		return nil
	})
	if must(t, visitErr, readErr); !slices.Equal(found, keys) {
		t.Fatalf("found %d of %d rows", len(found), len(keys))
	}
	for range 200 {
		tag := random.IntN(tags)
		lo, hi := key(tag, random.IntN(3000/tags)), key([]int{tag, random.IntN(tags)}[random.IntN(2)], random.IntN(3000/tags))
		value, err := s.Get(lo)
		if want := m[string(lo)]; err != nil || !bytes.Equal(value, want) || (value == nil) != (want == nil) {
			t.Fatalf("%q is %.20q: %v", lo, value, err)
		}
		span := rows.Span{Lo: lo, Hi: hi}
		want := slices.DeleteFunc(slices.Clone(keys), func(k string) bool { return m[k] == nil || !span.Contains([]byte(k)) })
		found = found[:0]
		must(t, s.Scan(span, func(key, value []byte) bool {
			found = append(found, string(key))
			return bytes.Equal(value, m[string(key)])
		}))
		if !slices.Equal(found, want) {
			t.Fatalf("%q has %d rows, not %d", span, len(found), len(want))
		}
	}
}

func TestStacksReadAsTheirRowsDoHereAndAfterAMove(t *testing.T) {
	for seed := range uint64(9) {
		random, tags := rand.New(rand.NewPCG(seed, 0)), []int{1, 30, 3000}[seed%3]
		cache := NewCache([]int64{0, 300 << 10, 1 << 30}[seed/3])
		all := model{}
		var stack Stack
		writers := []*Writer{NewWriter(&memFile{}, WholeKeys, cache), NewWriter(&memFile{}, SharedPrefixes, cache), NewWriter(&memFile{}, Compressed, cache)}
		for _, count := range []int{9000, 0, 1, 4000, 30, 300} {
			m := drawRows(random, count, tags)
			stack = append(write(t, writers[random.IntN(len(writers))], m), stack...)
			maps.Copy(all, m)
		}
		all.check(t, random, stack, tags)

		var moved Stack
		receiver := NewWriter(&memFile{}, Newest, cache)
		for _, table := range stack {
			var sent bytes.Buffer
			writeErr, readErr := table.send(&sent)
			arrived, err := receiver.receiveTable(table.Layout, bufio.NewReader(&sent))
			must(t, writeErr, readErr, err)
			moved = append(moved, arrived)
		}
		if all.check(t, random, moved, tags); cache.used[rowBlock]+cache.used[guideBlock] > cache.limit || receiver.Size() != stack.Size() {
			t.Fatalf("the cache has %d of %d bytes, and %d of %d arrived", cache.used, cache.limit, receiver.Size(), stack.Size())
		}
	}
}

func TestNoFlippedBitIsReadSentOrReceived(t *testing.T) {
	file, m := &memFile{}, model{}
	for i := range 10 {
		m[string(key(i, 0))] = make([]byte, 1000)
	}
	table := write(t, NewWriter(file, Newest, nil), m)[0]
	for at := range file.content {
		bit := byte(1) << (at % 8)
		file.content[at] ^= bit
		_, sending := table.send(&bytes.Buffer{})
		_, receiving := NewWriter(&memFile{}, Newest, nil).receiveTable(table.Layout, bufio.NewReader(bytes.NewReader(file.content)))
		_, merging := Stack{table}.All(func(_, _ []byte) error { return nil })
		scanning := Stack{table}.Scan(rows.Span{Hi: []byte{9}}, func(_, _ []byte) bool { return true })
		for _, err := range []error{sending, receiving, merging, scanning} {
			if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("byte %d: %v, %v, %v, %v", at, sending, receiving, merging, scanning)
			}
		}
		file.content[at] ^= bit
	}
}

// On a slow disk, latency is the count of reads.
func TestALookupReadsAboutOneBlockHoweverManyTablesThereAre(t *testing.T) {
	const tables, each = 10, 2000
	file := &memFile{}
	w := NewWriter(file, Newest, NewCache(1<<20))
	var stack Stack
	for i := range tables {
		m := model{}
		for tag := range each {
			m[string(key(i*each+tag, 5))] = make([]byte, 1000)
		}
		stack = append(write(t, w, m), stack...)
	}
	for name, lookUp := range map[string]func(tag int) error{
		"get": func(tag int) error { _, err := stack.Get(key(tag, 5)); return err },
		"scan": func(tag int) error {
			return stack.Scan(rows.Span{Lo: key(tag, 0), Hi: key(tag, 9)}, func(_, _ []byte) bool { return true })
		},
	} {
		file.reads = 0
		for _, tag := range rand.New(rand.NewPCG(1, 1)).Perm(tables * each) {
			must(t, lookUp(tag))
		}
		if reads := float64(file.reads) / (tables * each); reads > 1.25 {
			t.Errorf("a %s takes %.2f reads", name, reads)
		}
	}
}

// members returns rows like those of hashes with 1,000 counters each.
func members(hashes int) model {
	m, random := model{}, rand.New(rand.NewPCG(1, 1))
	for hash := range hashes {
		owner := append(cluster.AppendRowPrefix(nil, random.Uint64()), 4)
		owner = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(owner, uint64(hash)), 1<<8)
		for field := range 1000 {
			m[string(fmt.Append(binary.BigEndian.AppendUint32(slices.Clip(owner), random.Uint32()), field))] = []byte("1")
		}
	}
	return m
}

func TestSmallMembersShareTheirPrefix(t *testing.T) {
	m := members(20)
	whole, shared := write(t, NewWriter(&memFile{}, WholeKeys, nil), m).Size(), write(t, NewWriter(&memFile{}, SharedPrefixes, nil), m).Size()
	if t.Logf("%d bytes, against %d", shared, whole); float64(whole) < 2.5*float64(shared) {
		t.Error("that is not two and a half times smaller")
	}
}

func TestLongKeysThatDifferAtTheirEndsStayOutOfTheLayout(t *testing.T) {
	for _, c := range []struct{ shared, value int }{{maxBoundBytes - 3, 900}, {maxBoundBytes, 900}, {5000, 3000}, {20_000, 9000}} {
		// Keys of two families, of which the tables have the even ones.
		const count = 1200
		long := func(n int) []byte { return fmt.Appendf(bytes.Repeat([]byte{byte(1 + 2*n/count)}, c.shared), "%04d", n) }
		m := model{}
		for n := 0; n < count; n += 2 {
			m[string(long(n))] = fmt.Appendf(make([]byte, c.value), "%d", n)
		}
		stack := write(t, NewWriter(&memFile{}, Newest, NewCache(1<<26)), m)
		if size := len(codec.Marshal(&stack[0].Layout)); int64(size) > (stack.Size()+stack[0].SavedBytes)/1000 {
			t.Errorf("%+v: the layout takes %d bytes for a table of %d", c, size, stack.Size())
		}
		for n := range count - 4 {
			value, err := stack.Get(long(n))
			var found []string
			must(t, err, stack.Scan(rows.Span{Lo: long(n), Hi: long(n + 4)}, func(key, _ []byte) bool {
				found = append(found, string(key))
				return true
			}))
			if first := n + n%2; !bytes.Equal(value, m[string(long(n))]) || !slices.Equal(found, []string{string(long(first)), string(long(first + 2))}) {
				t.Fatalf("%+v: key %d has %d bytes, and a scan from it finds %d rows", c, n, len(value), len(found))
			}
		}
	}
}

func TestRowsOutOfOrderAreRefused(t *testing.T) {
	w := NewWriter(&memFile{}, Newest, nil)
	if must(t, w.Add([]byte("b"), nil)); w.Add([]byte("b"), nil) == nil || w.Add([]byte("a"), nil) == nil {
		t.Error("a key was taken that does not ascend")
	}
}

// FuzzBlocks gives nonsense the right checksums.
func FuzzBlocks(f *testing.F) {
	file := &memFile{}
	at := write(f, NewWriter(file, Newest, nil), model{"a": []byte("1"), "b": nil})[0].Parts[0].Index
	f.Add(file.content[lengthBytes:at-4], file.content[at+lengthBytes:len(file.content)-4], uint32(0))
	f.Add(compressors.Get().(*compressor).compress(make([]byte, 900), nil), file.content[at+lengthBytes:len(file.content)-4], uint32(compressedBit))
	f.Fuzz(func(t *testing.T, first, second []byte, flags uint32) {
		w := NewWriter(&memFile{}, Newest, nil)
		must(t, w.writeBlock(first, nil, flags&compressedBit), w.writeBlock(second, nil, 0))
		part := Part{Index: int64(len(first) + frameBytes), End: w.Size()}
		stack := Stack{{Layout: Layout{Parts: []Part{part}, SharedPrefixes: true}, File: w.file}}
		_, getting := stack.Get([]byte("a"))
		_, merging := stack.All(func(_, _ []byte) error { return nil })
		scanning := stack.Scan(rows.Span{Lo: []byte("ab"), Hi: []byte("z")}, func(_, _ []byte) bool { return true })
		for _, err := range []error{getting, merging, scanning} {
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatal(err)
			}
		}
	})
}
