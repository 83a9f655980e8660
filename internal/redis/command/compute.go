package command

import (
	"bytes"
	"maps"
	"slices"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// MaxComputedBytes bounds the commands and the image of a computed transaction together, and again its changes.
const MaxComputedBytes = 12 << 20

// ErrComputedSize is the reply to a transaction past that limit.
var ErrComputedSize = Errorf("a script or command on keys of several shards exceeds the limit of %d bytes read or written: give the keys one {tag}", MaxComputedBytes)

// Computed is what commands have done on an image.
type Computed struct {
	// If there are Gaps, the rest is not set: the commands must run again once those are filled.
	Gaps    []Gap
	Replies [][]byte
	// Changes are for Share.Stage.
	Changes []ShardChanges
	// The commands took the time to be at least Expired and before Unexpired. Either may be zero.
	Expired, Unexpired cluster.Millis
	// Earliest is the earliest time of any shard in the image.
	Earliest cluster.Millis
	// Told is the last time that TIME gave, or zero.
	Told eval.Micros
	// Shifts turns each of those times into a shard's own.
	Shifts Shifts
}

// ShardChanges is the changes to the shard that starts at a hash.
type ShardChanges struct {
	Hash    uint64
	Changes []byte
}

// ComputeBody returns a read that any shard can answer, since it runs the share's commands on an image alone.
// Rounds is how often they have found gaps in it. Frugal rules out guesses at the keys that they will come to.
// With anyKeys no script strays, which needs cluster.Format6.
func (s *Share) ComputeBody(proto resp.Proto, write bool, image []byte, rounds int, frugal, anyKeys bool) []byte {
	name := "_compute"
	if anyKeys {
		name = "_run"
	}
	if frugal {
		rounds = ^rounds // which earlier releases take for few
	}
	return Append(AppendHeader(nil, proto, Whole), []byte(name), strconv.AppendBool(nil, write), image, s.commands, strconv.AppendInt(nil, int64(rounds), 10))
}

// Computed reads the reply to a ComputeBody. An error reply is a resp.Error.
func (s *Share) Computed(reply []byte) (c Computed, err error) {
	v, err := Reply(reply)
	if err != nil {
		return c, err
	}
	r := codec.NewReader(v.Text)
	for range r.Count(nameOffset) {
		g := Gap{rows.Span{Lo: r.Bytes(), Hi: r.Bytes()}, int(r.Uint())}
		if c.Gaps = append(c.Gaps, g); len(g.Lo) < nameOffset {
			return c, resp.ErrMalformed
		}
	}
	if len(c.Gaps) > 0 {
		return c, r.Err()
	}
	c.Expired, c.Unexpired, c.Earliest = cluster.Millis(r.Uint()), cluster.Millis(r.Uint()), cluster.Millis(r.Uint())
	c.Told = eval.Micros(r.Uint())
	for range r.Count(2) {
		c.Changes = append(c.Changes, ShardChanges{r.Uint(), r.Bytes()})
	}
	var ok bool
	if c.Replies, _, ok = s.Replies(r.Bytes()); !ok {
		return c, resp.ErrMalformed
	}
	for c.Shifts = (Shifts{}); r.More(); {
		hash := r.Uint()
		c.Shifts[hash] = cluster.Millis(r.Int())
	}
	return c, nil
}

// compute is "_compute write image commands rounds".
func compute(x *request, args Args) error {
	m, err := decodeImage(args[2], x.Format)
	rounds, counted := resp.ParseInt(args[4])
	if err != nil || !counted || x.sharing != nil {
		return errMalformed
	}
	m.anyKeys = Is(args[0], "_run")
	if m.frugal = rounds < 0; m.frugal {
		rounds = ^rounds
	}
	on := &eval.Call{Span: cluster.AllHashes.Span(), Writable: Is(args[1], "true"), Format: x.Format, Clock: x.Clock, Lane: x.Lane}
	earliest := m.setTimes()
	on.Now, on.Lead = m.now, m.lead
	on.Tx.Begin(rows.Overlay{Top: rows.NewLayer(), Base: m})
	start := len(x.out)
	x.held += len(args[2]) + 2*sliceBytes*m.rows.Len()
	changes, err := m.run(x, on, args[3])
	replies := bytes.Clone(x.out[start:])
	if x.out = x.out[:start]; on.Unfinished && len(m.misses) == 0 {
		return x.needs(on.Needs)
	} else if len(m.misses) > 0 {
		x.refused = nil // it ran on rows that are not there
	} else if err != nil {
		return err
	}
	var gaps []Gap
	if len(m.misses) > 0 {
		gaps = m.gaps(x, int(rounds), MaxComputedBytes-len(args[2])-len(args[3]))
	}
	result := codec.AppendUints(nil, uint64(len(gaps)))
	for _, g := range gaps {
		result = codec.AppendUints(codec.AppendBytes(codec.AppendBytes(result, g.Lo), g.Hi), uint64(g.Bytes))
	}
	if len(m.misses) == 0 {
		result = codec.AppendUints(result, uint64(on.Expired), uint64(on.Unexpired), uint64(earliest), uint64(m.told), uint64(len(changes)))
		for _, c := range changes {
			result = codec.AppendBytes(codec.AppendUints(result, c.Hash), c.Changes)
		}
		result = codec.AppendBytes(result, replies)
		for _, hash := range slices.Sorted(maps.Keys(m.shifts)) {
			result = codec.AppendUints(result, hash, codec.Signed(int64(m.shifts[hash])))
		}
	}
	x.work, x.held = 0, 0
	return x.bulk(result)
}

// run runs commands on the image, in a call of their own, and appends their replies.
func (m *image) run(x *request, on *eval.Call, commands []byte) (changes []ShardChanges, err error) {
	outer := x.Call
	defer func() {
		if x.Call, x.sharing = outer, nil; len(m.misses) > 0 && recover() != nil {
			x.scripts = nil // rows that seem to be missing can look like damage that no command expects
		}
	}()
	x.Call, x.sharing, x.out = on, &sharing{image: m}, append(x.out, shareRan...)
	if err := x.answerEach(commands); err != nil || len(m.misses) > 0 {
		return nil, err
	}
	byShard := map[uint64]*staged{}
	for i, c := range x.Tx.Changes() {
		first := m.shardOf(rowHash(c.Key)).first
		if byShard[first] == nil {
			byShard[first] = &staged{effects: eval.Effects{ExcusedBytes: on.ExcusedBytes, StoredBytes: on.StoredBytes}}
			changes = append(changes, ShardChanges{Hash: first})
		}
		byShard[first].effects.AddedBytes += int64(m.added[i])
	}
	takeBack(&x.Tx).All(func(c rows.Change) bool {
		old, _ := m.rows.Get(c.Key)
		byShard[m.shardOf(rowHash(c.Key)).first].add(c, old.Value)
		return true
	})
	size := 0
	for i := range changes {
		if changes[i].Changes, err = byShard[changes[i].Hash].encode(); err != nil {
			return nil, err
		}
		if size += len(changes[i].Changes); size > MaxComputedBytes {
			return nil, ErrComputedSize
		}
	}
	return changes, nil
}
