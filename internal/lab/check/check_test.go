package check

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func read(start, end time.Duration, got Value) Op { return Op{Start: start, End: end, Result: got} }

func write(start, end time.Duration, v Value) Op {
	return Op{Start: start, End: end, Kind: Write, Arg: v}
}

func add(start, end time.Duration, got Value) Op {
	return Op{Start: start, End: end, Kind: Add, Arg: 1, Result: got}
}

func swap(start, end time.Duration, old, v Value) Op {
	return Op{Start: start, End: end, Kind: Swap, Expect: old, Arg: v, Result: old}
}

func (op Op) as(outcome Outcome) Op       { op.Outcome = outcome; return op }
func (op Op) living(ttl time.Duration) Op { op.TTL = ttl; return op }

func TestHistories(t *testing.T) {
	for _, c := range []struct {
		name      string
		ops       []Op
		violation string
	}{
		{"empty", nil, ""},
		{"overlapping writes land in either order", []Op{write(0, 5, 1), write(1, 4, 2), read(6, 7, 1)}, ""},
		{"an unknown write lands late", []Op{write(0, 1, 1).as(Unknown), read(2, 3, Absent), read(90, 91, 1)}, ""},
		{"an unknown increment fills a gap", []Op{add(0, 1, 0).as(Unknown), add(2, 3, 1), add(4, 5, 3)}, ""},
		{"expiry within the tolerance", []Op{write(0, 1, 1).living(50), read(44, 45, Absent)}, ""},
		{"an unknown write explains a nil", []Op{write(0, 1, 1).living(20).as(Unknown), write(2, 3, 2), read(30, 31, Absent)}, ""},
		{"lost write", []Op{write(0, 1, 1), read(2, 3, Absent)}, "older state"},
		{"stale read", []Op{write(0, 1, 1), write(2, 3, 2), read(4, 5, 1), read(6, 7, 2)}, "older state"},
		{"rolled-back unknown write", []Op{write(0, 1, 1), write(2, 3, 2).as(Unknown), read(4, 5, 2), read(6, 7, 1)}, "older state"},
		{"write applied twice", []Op{write(0, 9, 1), read(1, 2, 1), write(3, 4, 2), read(5, 6, 1)}, "older state"},
		{"doubled increment", []Op{add(0, 1, 1), add(2, 3, 3)}, "rose by more"},
		{"doubled unknown increment", []Op{add(0, 1, 0).as(Unknown), read(2, 3, 2)}, "rose by more"},
		{"lost increment", []Op{add(0, 1, 1), add(2, 3, 1)}, "same count"},
		{"applied NOTAPPLIED", []Op{write(0, 1, 1).as(Refused), read(2, 3, 1)}, "not applied"},
		{"applied NOTAPPLIED increment", []Op{add(0, 1, 0).as(Refused), read(2, 3, 1)}, "rose by more"},
		{"two winners of one swap", []Op{write(0, 1, 1), swap(2, 5, 1, 2), swap(3, 6, 1, 3)}, "two swaps"},
		{"read from the future", []Op{read(0, 1, 1), write(2, 3, 1)}, "before it was sent"},
		{"garbled value", []Op{write(0, 1, 1), read(2, 3, Garbled)}, "nobody wrote"},
		{"early expiry", []Op{write(0, 1, 1).living(50), read(43, 44, Absent)}, "before its time"},
		{"no expiry", []Op{write(0, 1, 1).living(50), read(57, 58, 1)}, "outlived"},
		{"return after expiry", []Op{write(0, 1, 1).living(50), read(48, 49, Absent), read(50, 51, 1)}, "no order"},
	} {
		t.Run(c.name, func(t *testing.T) {
			opts := Options{Tolerance: 5}
			want := Violated
			if c.violation == "" {
				want = Linearizable
			}
			got := Key(c.ops, opts)
			if got.Verdict != want || !strings.Contains(got.Reason, c.violation) || (want == Violated) != (len(got.Ops) > 0) {
				t.Errorf("got %v\nwant %v: %s", got, want, c.violation)
			}
			if got := search(c.ops, opts); got.Verdict != want {
				t.Errorf("the search alone says %v", got)
			}
		})
	}
}

// simulate returns a correct history of n operations, about width of them overlapping.
func simulate(rng *rand.Rand, n, width int, kinds []Kind, ttl int, deletes bool) []Op {
	type timed struct {
		at time.Duration
		op *Op
	}
	ops := make([]Op, n)
	var effects []timed
	for i := range ops {
		op := &ops[i]
		op.Start = time.Duration(i*4 + rng.IntN(4))
		op.End = op.Start + time.Duration(rng.IntN(width*8))
		op.Kind, op.Arg = kinds[rng.IntN(len(kinds))], Value(i+1)
		op.Outcome = []Outcome{Done, Done, Done, Done, Done, Done, Unknown, Refused}[rng.IntN(8)]
		at := op.Start + time.Duration(rng.Int64N(int64(op.End-op.Start)+1))
		if op.Outcome == Unknown {
			at += time.Duration(rng.IntN(40))
		}
		switch {
		case op.Kind == Add:
			op.Arg = 1
		case deletes && rng.IntN(5) == 0:
			op.Arg = Absent
		case ttl > 0 && op.Kind != Read:
			op.TTL = time.Duration(1 + ttl/2 + rng.IntN(ttl))
		}
		if op.Outcome == Done || (op.Outcome == Unknown && rng.IntN(2) == 0) {
			effects = append(effects, timed{at, op})
		}
	}
	slices.SortStableFunc(effects, func(a, b timed) int { return cmp.Compare(a.at, b.at) })
	value, former, expires := Absent, Absent, forever
	for _, e := range effects {
		if e.at >= expires {
			value, expires = Absent, forever
		}
		op := e.op
		op.Expect, op.Result = []Value{value, value, former}[rng.IntN(3)], value
		stores := op.Kind == Write || (op.Kind != Read && op.Expect == value)
		if op.Kind == Add {
			value++
			op.Result = value
			continue
		}
		if op.Kind == SwapIf {
			op.Result = map[bool]Value{true: 1}[stores]
		}
		if stores {
			former, value, expires = value, op.Arg, forever
			if op.TTL > 0 {
				expires = e.at + op.TTL
			}
		}
	}
	return ops
}

var mixes = [][]Kind{{Read, Write}, {Read, Add}, {Read, Swap, Swap, Write}, {Read, Swap}, {Read, SwapIf, Write}}

func TestAgreesWithPorcupine(t *testing.T) {
	decided := map[Verdict]int{}
	for seed := range uint64(30_000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		ops := simulate(rng, 2+rng.IntN(9), 1+rng.IntN(3), mixes[rng.IntN(len(mixes))], rng.IntN(2)*12, rng.IntN(4) == 0)
		opts := Options{Tolerance: time.Duration(rng.IntN(3))}
		faults := rng.IntN(3)
		for range faults {
			op, other := &ops[rng.IntN(len(ops))], ops[rng.IntN(len(ops))]
			switch rng.IntN(5) {
			case 0:
				op.Result = other.Arg
			case 1:
				op.Result = other.Result
			case 2:
				op.Outcome = other.Outcome
			case 3:
				op.Expect, op.Result = other.Arg, other.Arg
			default:
				op.Start, op.End = other.End, other.End+2
			}
		}
		fast, slow := byVersions(ops, opts.Tolerance), search(ops, opts)
		decided[fast.Verdict]++
		if (fast.Verdict != Inconclusive && fast.Verdict != slow.Verdict) || (faults == 0 && slow.Verdict != Linearizable) {
			t.Fatalf("seed %d: by versions %v\nby search %v\nhistory %#v", seed, fast, slow, ops)
		}
	}
	if decided[Linearizable] < 10_000 || decided[Violated] < 3_000 {
		t.Errorf("too few histories were decided by versions: %v", decided)
	}
}

// No search could finish these: hundreds of operations overlap, and thousands are Unknown.
func TestHotKeys(t *testing.T) {
	for i, kinds := range append(mixes[:4:4], mixes[0]) {
		ops := simulate(rand.New(rand.NewPCG(1, 2)), 100_000, 300, kinds, i/4*1_000_000, false)
		if got := Key(ops, Options{}); got.Verdict != Linearizable {
			t.Fatalf("mix %v: %v", kinds, got)
		}
		old := slices.IndexFunc(ops[50_000:], func(op Op) bool { return op.Kind == Read && op.Outcome == Done })
		ops = append(ops, read(500_000, 500_001, ops[50_000+old].Result))
		if got := Key(ops, Options{}); got.Verdict != Violated || len(got.Ops) > 6 {
			t.Fatalf("mix %v with a stale read: %v", kinds, got)
		}
	}
}

// A session in a long fault run: it often expires, and only an Unknown write explains some of its nils.
func TestLongLivedSessions(t *testing.T) {
	for seed := range uint64(30) {
		ops := simulate(rand.New(rand.NewPCG(seed, 2)), 3000, 1, []Kind{Read, Read, Write}, 15, false)
		if got := Key(ops, Options{Tolerance: 3}); got.Verdict != Linearizable {
			t.Errorf("seed %d: %v", seed, got.Reason)
		}
	}
}

func TestUnfinishedSearchIsNoPass(t *testing.T) {
	ops := simulate(rand.New(rand.NewPCG(1, 2)), 200, 2, mixes[4], 0, false)
	if got := Key(ops, Options{Steps: 50}); got.Verdict != Inconclusive {
		t.Errorf("got %v", got)
	}
}

func BenchmarkHotKey(b *testing.B) {
	ops := simulate(rand.New(rand.NewPCG(1, 2)), 1_000_000, 300, mixes[0], 0, false)
	for b.Loop() {
		Key(ops, Options{})
	}
}
