package table

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
)

func TestEveryRowOutsideTheHolesCanBeRead(t *testing.T) {
	all := rows.Span{Lo: []byte{0}, Hi: []byte{0xff}}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		file := &memFile{}
		w := NewWriter(file, []Format{WholeKeys, SharedPrefixes}[seed%2], nil)
		var stack Stack
		want := map[string]string{}
		for age := range 3 {
			for n := range 3000 {
				// Keys agree for longer than a bound in some runs, and in others not.
				if key := fmt.Sprintf("%03d%s%04d", n/100, strings.Repeat("k", n/100%3*100), n); random.IntN(1+age) == 0 {
					want[key] = fmt.Sprint(age, strings.Repeat("v", 400))
					must(t, w.Add([]byte(key), []byte(want[key])))
				}
			}
			top, err := w.End(nil)
			must(t, err)
			stack = append(top, stack...)
		}
		flips := []int{1, 3, 200}[seed%3]
		for range flips {
			file.content[random.IntN(len(file.content))] ^= 1
		}
		if seed%5 == 0 {
			oldest := stack[len(stack)-1]
			file.content[oldest.Parts[0].Index+5] ^= 1
		}
		holes := stack.Holes([]rows.Span{all}, func(int) bool { return true })
		sound, from := []rows.Span{}, all.Lo
		for _, hole := range holes {
			sound, from = append(sound, rows.Span{Lo: from, Hi: hole.Lo}), hole.Hi
		}
		_, err := stack.Within(append(sound, rows.Span{Lo: from, Hi: all.Hi}), func(key, value []byte) error {
			if want[string(key)] != string(value) {
				t.Fatalf("seed %d: %s has %.9s", seed, key, value)
			}
			delete(want, string(key))
			return nil
		})
		if err != nil || len(holes) > mostHoles || (flips == 1 && seed%5 != 0 && len(want) > 2000) {
			t.Fatalf("seed %d: %d holes have %d rows, and the rest reads with %v", seed, len(holes), len(want), err)
		}
		for key := range want {
			if !slices.ContainsFunc(holes, func(s rows.Span) bool { return s.Contains([]byte(key)) }) {
				t.Fatalf("seed %d: %s is neither read nor in a hole", seed, key)
			}
		}
	}
}

func TestASourceSendsWhatItCanOfSomeSpans(t *testing.T) {
	for seed := range uint64(100) {
		random, file := rand.New(rand.NewPCG(seed, 0)), &memFile{}
		keyOf := func(n int) []byte { return fmt.Appendf(nil, "%03d%s%04d", n/100, strings.Repeat("k", n/100%3*100), n) }
		w := NewWriter(file, Newest, nil)
		for n := range 1000 {
			must(t, w.Add(keyOf(n), make([]byte, 400)))
		}
		stack, err := w.End(nil)
		must(t, err)
		for range 1 + random.IntN(30) {
			file.content[random.IntN(len(file.content))] ^= 1
		}
		source, stream := Snapshot{Tables: stack, Partly: true}, &bytes.Buffer{}
		for ends := range slices.Chunk(slices.Sorted(slices.Values(random.Perm(1000)[:10])), 2) {
			source.Only = append(source.Only, rows.Span{Lo: keyOf(ends[0]), Hi: keyOf(ends[1])})
		}
		must(t, errors.Join(source.Send(stream, Newest)))
		patch, err := NewWriter(&memFile{}, Newest, nil).Receive(stream)
		must(t, err)
		for n := range 1000 {
			has := func(s rows.Span) bool { return s.Contains(keyOf(n)) }
			value, err := patch.Tables.Get(keyOf(n))
			if want := slices.ContainsFunc(source.Only, has) && !slices.ContainsFunc(patch.Lacks, has); err != nil || (value != nil) != want {
				t.Fatalf("seed %d: row %d is sent: %t, want %t (%v)", seed, n, value != nil, want, err)
			}
		}
	}
}
