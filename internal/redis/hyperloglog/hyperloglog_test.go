package hyperloglog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

func elements(from, to int) (all [][]byte) {
	for i := from; i < to; i++ {
		all = append(all, fmt.Append(nil, "visitor-", i))
	}
	return all
}

func valueOf(t testing.TB, count int) []byte {
	value, err := Add(new(Sketch).Encode(), elements(0, count))
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func TestCountsAreClose(t *testing.T) {
	for _, want := range []int{1, 10, 1000, 5000, 300_000} {
		got, err := Count(valueOf(t, want))
		if err != nil || math.Abs(float64(got)-float64(want)) > 0.03*float64(want) {
			t.Errorf("%d elements count as %d (%v)", want, got, err)
		}
	}
}

func TestValuesPassToAndFromValkey(t *testing.T) {
	server := rdbtest.Start(t, rdbtest.Valkey, "")
	for _, count := range []int{1, 70, 1500, 40_000} {
		add := []any{"pfadd", "theirs"}
		for _, element := range elements(0, count) {
			add = append(add, element)
		}
		server.Do(add...)
		ours, theirs := valueOf(t, count), []byte(fmt.Sprint(server.Do("get", "theirs")))
		if !bytes.Equal(Canonical(ours), Canonical(theirs)) || ours[encodingAt] != theirs[encodingAt] {
			t.Errorf("%d elements: the registers or the encodings differ", count)
		}
		server.Do("set", "ours", ours)
		estimate, _ := Count(ours)
		if got := server.Do("pfcount", "ours"); got != estimate {
			t.Errorf("%d elements: Valkey counts %v in our value, and we %d", count, got, estimate)
		}
		// That PFCOUNT has left its count in the value, which one more element must outdate.
		more, _ := Add([]byte(fmt.Sprint(server.Do("get", "ours"))), elements(count, 2*count))
		if got, _ := Count(more); got <= estimate {
			t.Errorf("%d more elements leave the count at %d", count, got)
		}
	}
}

func FuzzValues(f *testing.F) {
	small := valueOf(f, 50)
	for _, value := range [][]byte{small, small[:len(small)-1], append(small, 0xff), valueOf(f, 9000), []byte("HYLL")} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		var s Sketch
		err := s.Merge(value)
		before := bytes.Clone(value)
		if _, addErr := Add(value, elements(0, 9)); !errors.Is(addErr, err) || !bytes.Equal(before, value) {
			t.Fatalf("Merge says %v and Add %v, or Add has changed its input", err, addErr)
		}
		if err == nil && (s.Count() < 0 || !bytes.Equal(Canonical(s.Encode()), Canonical(value))) {
			t.Fatal("encoding has changed the registers")
		}
	})
}

func BenchmarkValues(b *testing.B) {
	for _, count := range []int{10, 1000, 100_000} {
		value, fresh := valueOf(b, count), elements(count, count+1000)
		b.Run(fmt.Sprint("add/", count), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				_, _ = Add(value, fresh[i%len(fresh):][:1])
			}
		})
		b.Run(fmt.Sprint("count/", count), func(b *testing.B) {
			for b.Loop() {
				_, _ = Count(value)
			}
		})
	}
}
