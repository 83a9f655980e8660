package table

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
)

func liveRows(t *testing.T, s *Snapshot) map[string]string {
	var err error
	live := map[string]string{}
	for key, value := range s.rowsAbove(0, &err) {
		if value != nil {
			live[string(key)] = string(value)
		}
	}
	must(t, err)
	return live
}

// evolve returns a later snapshot of a shard, after writes and perhaps a checkpoint, a merge or a split.
func evolve(t *testing.T, random *rand.Rand, s *Snapshot) *Snapshot {
	next := &Snapshot{State: []byte{byte(random.Uint32())}, Tables: slices.Clone(s.Tables), Only: s.Only}
	recent := rows.NewLayer()
	for _, layer := range slices.Backward(s.Newer) {
		layer.All(func(c rows.Change) bool {
			if random.IntN(20) > 0 { // a row that came and went may be forgotten
				recent.Set(c)
			}
			return true
		})
	}
	for key, value := range drawRows(random, 20, 30) {
		recent.Set(rows.Change{Key: []byte(key), Value: value})
	}
	next.Newer = []*rows.Layer{recent.Clone()}
	w := NewWriter(&memFile{}, Newest, nil)
	var err error
	switch random.IntN(4) {
	case 0:
		must(t, w.AddLayer(recent))
		next.Tables, err = w.End(nil)
		next.Tables, next.Newer = append(next.Tables, s.Tables...), nil
	case 1:
		must(t, s.Tables.Scan(allKeys, func(key, value []byte) bool { return w.Add(key, value) == nil }))
		next.Tables, err = w.End(nil)
	case 2:
		half := rows.Span{Lo: key(0, 0), Hi: key(10+random.IntN(10), 0)}
		next.Only, next.Newer = []rows.Span{half}, []*rows.Layer{recent.Within(half)}
	}
	must(t, err)
	return next
}

// Each try is cut off at a random byte, and the shard changes before the next.
func TestAFetchThatIsInterruptedEndsWithTheShardAsItIsThen(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		s, _ := sampleSnapshot(t, random, 300, SharedPrefixes, Compressed)
		var kept []byte
		for try := 0; ; try++ {
			whole := sent(t, &Snapshot{Tables: s.Tables, Newer: s.Newer, Only: s.Only, Earlier: s.Earlier}, Newest)
			stream := sent(t, s, Newest)
			if saved := int64(len(whole) - len(stream)); saved < s.Skip.Bytes-20 {
				t.Fatalf("seed %d: the receiver has %d bytes, and is spared %d", seed, s.Skip.Bytes, saved)
			}
			if try < 3 {
				stream = stream[:len(stream)/2+random.IntN(len(stream)/2)]
			}
			file := &memFile{}
			arrived, err := NewWriter(file, Newest, nil).Resume(bytes.NewReader(stream), func(s Start) io.Reader { return bytes.NewReader(kept[:s.Skipped]) })
			if try == 3 {
				must(t, err)
				if !maps.Equal(liveRows(t, arrived), liveRows(t, s)) || !bytes.Equal(arrived.State, s.State) {
					t.Fatalf("seed %d: another shard has arrived than the last", seed)
				}
				break
			}
			if written, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<30)); len(written) > len(kept) {
				kept = written
			}
			has, earlier := SoundPrefix(bytes.NewReader(kept)), s
			s = evolve(t, random, earlier)
			if has.Bytes > 0 && !earlier.Continues(has, io.Discard) {
				t.Fatalf("seed %d: the sender does not know the %d bytes that it has sent", seed, has.Bytes)
			}
			s.Earlier, s.Skip = earlier, has
		}
	}
}

func TestOnlyTheSoundStartOfTheSameSnapshotIsLeftOut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	s, _ := sampleSnapshot(t, random, 1000, SharedPrefixes)
	other, _ := sampleSnapshot(t, random, 1000, SharedPrefixes)
	var body bytes.Buffer
	must(t, firstOf(s.Tables[0].send(&body)))
	torn := body.Bytes()
	torn[len(torn)/2] ^= 1
	has := SoundPrefix(bytes.NewReader(torn))
	if has.Bytes == 0 || has.Bytes > int64(len(torn)/2) || !s.Continues(has, io.Discard) || other.Continues(has, io.Discard) {
		t.Errorf("of %d bytes with a bad one in the middle, %+v is offered", len(torn), has)
	}
}

func firstOf(err, _ error) error { return err }

func TestAMeasuredSnapshotTellsNoMoreThanItsSize(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		s, _ := sampleSnapshot(t, random, 300, SharedPrefixes, Compressed)
		s = evolve(t, random, s)
		s.Measured = true
		var told Start
		file := &memFile{}
		w := NewWriter(file, Newest, nil)
		_, err := w.Resume(bytes.NewReader(sent(t, s, Newest)), func(start Start) io.Reader {
			told = start
			return bytes.NewReader(nil)
		})
		must(t, err)
		if told.Least > w.size || (len(s.Only) == 0 && told.Least != w.size) {
			t.Errorf("seed %d: it tells of %d bytes, and has %d", seed, told.Least, w.size)
		}
	}
}

func TestASnapshotOfPartOfItsTablesTellsAboutItsSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 3))
	w := NewWriter(&memFile{}, Newest, nil)
	s := &Snapshot{Only: []rows.Span{{Lo: []byte("k0000"), Hi: []byte("k1000")}}, RowBytes: 1000 * 1005, Measured: true}
	for i := range 3000 {
		value := make([]byte, 1000)
		for at := range value[:500] {
			value[at] = byte(random.Uint32())
		}
		must(t, w.Add(fmt.Appendf(nil, "k%04d", i), value))
	}
	var err error
	s.Tables, err = w.End(nil)
	must(t, err)
	least, err := s.leastBody(io.Discard)
	must(t, err)
	if size := int64(len(sent(t, s, Newest))); least < size*9/10 || least > size*21/20 {
		t.Errorf("it tells of %d bytes, and has %d", least, size)
	}
}
