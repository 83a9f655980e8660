package table

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// sampleSnapshot has a table in each of some formats, the oldest first, under two layers.
func sampleSnapshot(t testing.TB, random *rand.Rand, count int, formats ...Format) (*Snapshot, model) {
	s, all := &Snapshot{State: []byte("state"), RowBytes: 7}, model{}
	for i := range len(formats) + 2 {
		m, layer := drawRows(random, count, 30), rows.NewLayer()
		maps.Copy(all, m)
		if i < len(formats) {
			s.Tables = append(write(t, NewWriter(&memFile{}, formats[i], nil), m), s.Tables...)
			continue
		}
		for key, value := range m {
			layer.Set(rows.Change{Key: []byte(key), Value: value})
		}
		s.Newer = append([]*rows.Layer{nil, layer}, s.Newer...)
	}
	return s, all
}

func sent(t testing.TB, s *Snapshot, newest Format) []byte {
	var stream bytes.Buffer
	writeErr, readErr := s.Send(&stream, newest)
	must(t, writeErr, readErr)
	return stream.Bytes()
}

func TestASnapshotArrivesWholeInAFormatThatItsReceiverTakes(t *testing.T) {
	for _, stored := range [][]Format{{WholeKeys, WholeKeys}, {WholeKeys, SharedPrefixes}, {SharedPrefixes, WholeKeys}, {SharedPrefixes, Compressed}} {
		for takes := WholeKeys; takes <= Newest; takes++ {
			random := rand.New(rand.NewPCG(1, 1))
			s, all := sampleSnapshot(t, random, 1000, stored...)
			arrived, err := NewWriter(&memFile{}, takes, nil).Receive(bytes.NewReader(sent(t, s, takes)))
			must(t, err)
			all.check(t, random, arrived.Tables, 30)
			if string(arrived.State) != "state" || arrived.RowBytes != 7 {
				t.Errorf("it arrived as %+v", arrived)
			}
			if slices.ContainsFunc(arrived.Tables, func(table *Table) bool { return table.format() > takes }) {
				t.Errorf("tables in %v reached a receiver of %d as they are", stored, takes)
			}
			if slices.Max(stored) <= takes && arrived.Tables[2:].Size() != s.Tables.Size() {
				t.Errorf("tables in %v were rewritten for a receiver of %d", stored, takes)
			}
		}
	}
}

func TestRowsTravelNoLargerThanTheyAreStored(t *testing.T) {
	layer := rows.NewLayer()
	for i := range 2000 {
		value := fmt.Appendf(nil, `{"sku":"tea-%d","name":"Green tea, large","quantity":1},`, i)
		layer.Set(rows.Change{Key: fmt.Appendf(nil, "order:%06d", i), Value: bytes.Repeat(value, 20)})
	}
	w := NewWriter(&memFile{}, Newest, nil)
	must(t, w.AddLayer(layer))
	tables, err := w.End(nil)
	must(t, err)
	for name, s := range map[string]*Snapshot{
		"a clipped table": {Tables: tables, Only: []rows.Span{{Lo: []byte("a"), Hi: []byte("z")}}},
		"unstored rows":   {Newer: []*rows.Layer{layer}},
	} {
		stream := sent(t, s, Newest)
		arrived, err := NewWriter(&memFile{}, Newest, nil).Receive(bytes.NewReader(stream))
		must(t, err)
		if int64(len(stream)) > tables.Size()+200 || arrived.Tables.RowBytes() != tables.RowBytes() {
			t.Errorf("%s: %d bytes in a table travel as %d, and bring %d bytes of rows", name, tables.Size(), len(stream), arrived.Tables.RowBytes())
		}
	}
}

func TestASenderKeepsToItsOwnNewestFormatAndAReceiverRefusesALaterOne(t *testing.T) {
	s, _ := sampleSnapshot(t, rand.New(rand.NewPCG(1, 1)), 4, Newest)
	stream := sent(t, s, Newest+1)
	_, err := NewWriter(&memFile{}, Newest, nil).Receive(bytes.NewReader(stream))
	must(t, err)
	if _, err := NewWriter(&memFile{}, WholeKeys, nil).Receive(bytes.NewReader(stream)); err == nil {
		t.Error("a receiver took tables that its directory may not hold")
	}
}

func TestASnapshotOfAnotherLengthIsRefused(t *testing.T) {
	s, _ := sampleSnapshot(t, rand.New(rand.NewPCG(1, 1)), 4, WholeKeys, Newest)
	stream := sent(t, s, Newest)
	for size := range len(stream) + 2 {
		_, err := NewWriter(&memFile{}, Newest, nil).Receive(bytes.NewReader(append(stream, 0)[:size]))
		if (err == nil) != (size == len(stream)) {
			t.Fatalf("%d of %d bytes: %v", size, len(stream), err)
		}
	}
}

func FuzzSnapshot(f *testing.F) {
	s, _ := sampleSnapshot(f, rand.New(rand.NewPCG(1, 1)), 2, WholeKeys, Newest)
	f.Add(sent(f, s, Newest))
	f.Add(sent(f, s, WholeKeys))
	f.Fuzz(func(t *testing.T, stream []byte) {
		arrived, err := NewWriter(&memFile{}, Newest, nil).Receive(bytes.NewReader(stream))
		if err == nil {
			_, err = arrived.Tables.All(func(_, _ []byte) error { return nil })
			must(t, err)
		}
	})
}
