package table

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
)

func sampleSnapshot(t testing.TB, random *rand.Rand, count int) (*Snapshot, model) {
	s, all, w := &Snapshot{State: []byte("state"), RowBytes: 7}, model{}, NewWriter(&memFile{}, nil)
	for i := range 4 {
		m, layer := drawRows(random, count, 30), rows.NewLayer()
		if maps.Copy(all, m); i < 2 {
			s.Tables = append(write(t, w, m), s.Tables...)
			continue
		}
		for key, value := range m {
			layer.Set(rows.Change{Key: []byte(key), Value: value})
		}
		s.Newer = append([]*rows.Layer{nil, layer}, s.Newer...)
	}
	return s, all
}

func sent(t testing.TB, s *Snapshot) []byte {
	var stream bytes.Buffer
	writeErr, readErr := s.Send(&stream)
	must(t, writeErr, readErr)
	return stream.Bytes()
}

func TestNewerRowsAndDeletionsArriveAboveTheTables(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s, all := sampleSnapshot(t, random, 1000)
	arrived, err := NewWriter(&memFile{}, nil).Receive(bytes.NewReader(sent(t, s)))
	must(t, err)
	if all.check(t, random, arrived.Tables, 30); string(arrived.State) != "state" || arrived.RowBytes != 7 {
		t.Errorf("it arrived as %+v", arrived)
	}
}

func TestASnapshotOfAnotherLengthIsRefused(t *testing.T) {
	s, _ := sampleSnapshot(t, rand.New(rand.NewPCG(1, 1)), 4)
	stream := sent(t, s)
	for size := range len(stream) + 2 {
		_, err := NewWriter(&memFile{}, nil).Receive(bytes.NewReader(append(stream, 0)[:size]))
		if (err == nil) != (size == len(stream)) {
			t.Fatalf("%d of %d bytes: %v", size, len(stream), err)
		}
	}
}

func FuzzSnapshot(f *testing.F) {
	s, _ := sampleSnapshot(f, rand.New(rand.NewPCG(1, 1)), 2)
	f.Add(sent(f, s))
	f.Fuzz(func(t *testing.T, stream []byte) {
		arrived, err := NewWriter(&memFile{}, nil).Receive(bytes.NewReader(stream))
		if err == nil {
			_, err = arrived.Tables.All(func(_, _ []byte) error { return nil })
			must(t, err)
		}
	})
}
