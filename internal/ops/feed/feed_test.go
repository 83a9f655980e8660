package feed

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
)

const first, second = "feed/0000000000000001", "feed/0000000000000002"

var writeSample = flag.Bool("write-sample", false, "write testdata/format-1")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample has every field and every kind of record.
func sample() *Segment {
	var records []byte
	for kind := change.Entire; kind <= change.Lost; kind++ {
		records = change.AppendRecord(records, &change.Record{
			Kind: kind, Type: 2, Hash: uint64(kind) << 60, DB: uint8(kind), Key: []byte("cart:\xff"), Expiry: 1_800_000_060_000, Body: []byte("body"),
		})
	}
	id := wire.TxnID{Session: 1 << 63, Number: 7}
	return &Segment{
		Header{
			Number: 1, Cluster: 42, Through: 1_800_000_000_000, Latest: 1_799_999_999_501,
			Cursors: map[cluster.ShardID]Cursor{3: {Number: 10}, 4: {Number: 77, Ahead: []uint64{79}}}, CursorsIn: 1, GapIn: 1, End: true,
			Gaps: []Gap{{Hashes: cluster.HashRange{First: 5, Last: 1 << 63}, Since: 1_799_999_000_000, Until: 1_799_999_001_000, Why: "the shard was recovered"}},
		},
		[]Step{
			{{Shard: 3, Number: 9, Index: 100, Date: 1_799_999_999_000, Records: records}},
			{
				{Shard: 3, Number: 10, Index: 104, Date: 1_799_999_999_500, Part: &change.Part{ID: id, Home: 3, LockedAt: 102, Others: []cluster.ShardID{200_000}}, Records: records},
				{Shard: 200_000, Number: 1, Index: 55, Date: 1_799_999_999_501, Part: &change.Part{ID: id, Home: 3, LockedAt: 54}, Records: []byte{}},
			},
		},
	}
}

func sampleFile(t testing.TB) []byte {
	file, err := os.ReadFile("testdata/format-1")
	must(t, err)
	return file
}

func readFile(t testing.TB, file []byte) (*Segment, error) {
	place := &feedtest.Memory{}
	place.Files.Store(first, file)
	return At(place, 1).Read(t.Context(), cluster.AllHashes)
}

func TestTheStoredSampleReadsAsItWasWritten(t *testing.T) {
	if *writeSample {
		file, _, err := encode(sample(), digest{})
		must(t, errors.Join(err, os.WriteFile("testdata/format-1", slices.Concat(file...), 0o644)))
	}
	got, err := readFile(t, sampleFile(t))
	if err != nil || !reflect.DeepEqual(got, sample()) {
		t.Fatalf("got %+v, %v", got, err)
	}
	var records []byte
	must(t, got.Steps[0][0].EachRecord(func(r *change.Record) error {
		records = change.AppendRecord(records, r)
		return nil
	}))
	if !slices.Equal(records, got.Steps[0][0].Records) {
		t.Errorf("its records read as %q", records)
	}
}

func TestNoDamagedOrCutFileIsRead(t *testing.T) {
	whole := sampleFile(t)
	for at := range whole {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1 << (at % 8)
		for name, file := range map[string][]byte{"a flip": flipped, "a cut": whole[:at], "more": append(slices.Clone(whole), byte(at))} {
			if _, err := readFile(t, file); err == nil {
				t.Fatalf("%s at %d goes unnoticed", name, at)
			}
		}
	}
}

func TestAnUnknownKindOfRecordIsNotPassedOver(t *testing.T) {
	c := change.Change{Records: change.AppendRecord(nil, &change.Record{Kind: change.Lost + 1})}
	if err := c.EachRecord(func(*change.Record) error { return nil }); err == nil || !strings.Contains(err.Error(), "newer release") {
		t.Errorf("got %v", err)
	}
}

// traffic returns so many changes of 1 KiB. Every tenth step is a transaction.
func traffic(changes int, compressible bool) *Segment {
	source := rand.NewChaCha8([32]byte{})
	random, s := rand.New(source), &Segment{}
	for n := range changes {
		body := make([]byte, 1024)
		_, _ = source.Read(body)
		for text := body[:0]; compressible && len(text) < 950; {
			text = fmt.Appendf(text, `{"item":%d,"count":%d,"price":%d,"note":"no onions"},`, random.IntN(1e6), random.IntN(5), random.IntN(5000))
		}
		key := fmt.Append(nil, "cart:", random.Uint32())
		record := change.Record{Kind: change.Entire, Hash: cluster.Hash(key), Key: key, Body: body}
		c := change.Change{Shard: cluster.ShardID(record.Hash >> 47), Number: uint64(n), Records: change.AppendRecord(nil, &record)}
		if n%10 == 9 {
			s.Steps[len(s.Steps)-1] = append(s.Steps[len(s.Steps)-1], c)
		} else {
			s.Steps = append(s.Steps, Step{c})
		}
	}
	return s
}

func TestBlocksKeepTheOrderAndCanBeReadByHash(t *testing.T) {
	place, written := &feedtest.Memory{}, traffic(8000, false)
	must(t, At(place, 1).Write(t.Context(), written))
	all, err := At(place, 1).Read(t.Context(), cluster.AllHashes)
	if err != nil || !reflect.DeepEqual(all, written) {
		t.Fatalf("the segment does not read as it was written: %v", err)
	}

	lower, _ := cluster.AllHashes.Halves()
	half, err := At(place, 1).Read(t.Context(), lower)
	must(t, err)
	if n := len(slices.Concat(half.Steps...)); n > 5500 {
		t.Errorf("half of the hashes take %d changes of 8000", n)
	}
	for number, step := range written.Steps {
		for _, c := range step {
			hashes, _ := hashesOf(&c)
			if lower.Overlaps(hashes) && !slices.ContainsFunc(half.Steps[number], func(got change.Change) bool { return got.Number == c.Number }) {
				t.Fatalf("step %d lacks change %d", number, c.Number)
			}
		}
	}
}

func TestOfTwoWritersOneGoesOnFromTheOthersSegment(t *testing.T) {
	ctx, place := t.Context(), &feedtest.Memory{}
	want := func(err, kind error) {
		t.Helper()
		if !errors.Is(err, kind) {
			t.Fatalf("got %v, want %v", err, kind)
		}
	}
	read := func(c *Chain) error {
		_, err := c.Read(ctx, cluster.AllHashes)
		return err
	}
	shipper, spare, reader := At(place, 1), At(place, 1), At(place, 1)
	want(read(reader), ErrNotYet)
	must(t, shipper.Write(ctx, traffic(3, false)))
	want(spare.Write(ctx, traffic(4, false)), ErrTaken)
	must(t, read(spare))
	must(t, spare.Write(ctx, &Segment{Header: Header{End: true}}))
	want(shipper.Write(ctx, traffic(1, false)), ErrTaken)
	must(t, errors.Join(read(shipper), read(reader), read(reader)))
	want(shipper.Write(ctx, traffic(1, false)), ErrEnded)
	want(read(reader), ErrEnded)

	// A store that ignores the condition lets a second writer replace a segment.
	place.Files.Delete(first)
	must(t, At(place, 1).Write(ctx, traffic(4, false)))
	late := At(place, 1)
	must(t, read(late))
	want(read(late), ErrForked)
	file, _ := place.Files.Load(first)
	place.Files.Store(second, file)
	want(read(At(place, 2)), ErrForked)
}

func BenchmarkSegment(b *testing.B) {
	const changes = 180_000
	for name, compressible := range map[string]bool{"random": false, "json": true} {
		s, place := traffic(changes, compressible), &feedtest.Memory{}
		report := func(b *testing.B) {
			file, _ := place.Files.Load(first)
			b.ReportMetric(float64(b.N*changes)/b.Elapsed().Seconds(), "changes/s")
			b.ReportMetric(float64(len(file.([]byte)))/changes, "bytes/change")
		}
		b.Run("write/"+name, func(b *testing.B) {
			for b.Loop() {
				place.Files.Clear()
				must(b, At(place, 1).Write(b.Context(), s))
			}
			report(b)
		})
		b.Run("read/"+name, func(b *testing.B) {
			for b.Loop() {
				_, err := At(place, 1).Read(b.Context(), cluster.AllHashes)
				must(b, err)
			}
			report(b)
		})
	}
}

// mounted is a place whose volume can be taken away, also just before or after a file is created.
type mounted struct {
	Place
	beforeCreate, afterCreate func()
}

func (m *mounted) Create(ctx context.Context, name string, content io.ReadSeeker) error {
	m.beforeCreate()
	defer m.afterCreate()
	return m.Place.Create(ctx, name, content)
}

func TestNoSegmentCountsAsStoredBeneathAnUnmountedVolume(t *testing.T) {
	for _, away := range []string{"all the time", "from the write on", "during the write"} {
		volume, nothing := &feedtest.Memory{}, func() {}
		point := &mounted{volume, nothing, nothing}
		chain := At(point, 1)
		must(t, chain.Write(t.Context(), traffic(1, false)))
		point.beforeCreate = func() { point.Place = &feedtest.Memory{} }
		switch away {
		case "all the time":
			point.beforeCreate()
		case "during the write":
			point.afterCreate = func() { point.Place = volume }
		}
		if err := chain.Write(t.Context(), traffic(2, false)); !errors.Is(err, ErrForked) {
			t.Errorf("with the volume away %s, the write gives %v", away, err)
		}
	}
}

func TestAHoleOfManySegmentsIsNoEnd(t *testing.T) {
	place := &feedtest.Memory{}
	for chain := At(place, 1); chain.Next() <= 40; {
		must(t, chain.Write(t.Context(), &Segment{}))
	}
	for number := uint64(7); number < 17; number++ {
		place.Files.Delete(Name(number))
	}
	if last, err := Last(t.Context(), place); !errors.Is(err, ErrDamaged) {
		t.Errorf("the last segment is %+v: %v", last, err)
	}
}
