package command

import (
	"maps"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// MaxComputedBytes bounds the commands and the image of a computed transaction together, and again its changes.
const MaxComputedBytes = 12 << 20

// ErrComputedSize is the reply to a transaction past that limit.
var ErrComputedSize = keyspace.PastLimit("a script or command on keys of several shards exceeds the limit of %d bytes read or written: give the keys one {tag}", MaxComputedBytes)

// Computed is what commands have done on an image.
type Computed struct {
	// If there are Gaps, the commands must run again. Rows is then what the shard has handed out, and
	// Needed the bytes that they had read there before the first gap. Short means that those did not fit. The rest is set only without any.
	Gaps   []Gap
	Rows   []byte
	Needed int
	Short  bool

	Replies [][]byte
	// Tags has, for each command, the sorted tags of the keys that it has read or changed. It is nil if the node has not said.
	Tags [][]uint64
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

// Gap is rows that an image lacks. Bytes is for a Page: about so many from the start of the span, or with zero its first row alone.
type Gap struct {
	rows.Span
	Bytes int
	// By, after a Run, is the number of the first command that has lacked them.
	By int
}

// Hash returns the position of the gap's rows.
func (g *Gap) Hash() uint64 { return keyspace.RowHash(g.Lo) }

// IsKey reports whether it is a whole key that is missing, which Share.Fetch gets.
func (g *Gap) IsKey() bool { return isHead(g.Lo) }

// IsLookup reports, after a Run, whether it is one row of a collection, which a Page gets.
func (g *Gap) IsLookup() bool { return len(g.Hi) > 0 }

func appendGaps(dst []byte, gaps []Gap) []byte {
	dst = codec.AppendUints(dst, uint64(len(gaps)))
	for _, g := range gaps {
		dst = codec.AppendUints(codec.AppendBytes(codec.AppendBytes(dst, g.Lo), g.Hi), uint64(g.Bytes))
	}
	return dst
}

// Computed reads the reply to a RunBody. An error reply is a resp.Error.
func (s *Share) Computed(reply []byte) (c Computed, err error) {
	v, err := Reply(reply)
	if err != nil {
		return c, err
	}
	r := codec.NewReader(v.Text)
	for range r.Count(keyspace.NameOffset) {
		g := Gap{Span: rows.Span{Lo: r.Bytes(), Hi: r.Bytes()}, Bytes: int(r.Uint())}
		if c.Gaps = append(c.Gaps, g); len(g.Lo) < keyspace.NameOffset {
			return c, resp.ErrMalformed
		}
	}
	if len(c.Gaps) > 0 {
		if r.More() {
			c.Needed, c.Short, c.Rows = int(r.Uint()), r.Bool(), r.Bytes()
			for i := range c.Gaps {
				c.Gaps[i].By = int(min(r.Uint(), uint64(s.count-1)))
			}
		}
		return c, r.Err()
	}
	c.Expired, c.Unexpired, c.Earliest = cluster.Millis(r.Uint()), cluster.Millis(r.Uint()), cluster.Millis(r.Uint())
	c.Told = eval.Micros(r.Uint())
	for range r.Count(2) {
		c.Changes = append(c.Changes, ShardChanges{r.Uint(), r.Bytes()})
	}
	replies, rest, ok := s.Replies(r.Bytes())
	if !ok {
		return c, resp.ErrMalformed
	}
	c.Replies, c.Tags = replies, readUsedTags(rest, s.count)
	for c.Shifts = (Shifts{}); r.More(); {
		hash := r.Uint()
		c.Shifts[hash] = cluster.Millis(r.Int())
	}
	return c, nil
}

// compute runs commands on the image, and replies with what Computed reads. If they miss a row, that is whatever lacks returns.
func (m *image) compute(x *Request, write bool, replyLimit int, commands []byte, lacks func() []byte) error {
	if x.sharing != nil {
		return ErrMalformed
	}
	on := &eval.Call{Span: cluster.AllHashes.Span(), Writable: write, Format: max(x.Format, m.format), Clock: x.Clock, Lane: x.Lane}
	on.Notify, on.Feeding, on.Shut = uint16(m.settings), m.settings&imageFeeding != 0 || x.Feeding, m.settings&imageShut != 0
	earliest := m.setTimes()
	on.Now, on.Lead = m.now, m.lead
	on.Tx.Begin(rows.Overlay{Top: rows.NewLayer(), Base: m})
	start := len(x.Out)
	x.Held += m.size + 2*keyspace.SliceBytes*m.rows.Len()
	changes, err := m.run(x, on, replyLimit, commands)
	replies := x.Out[start:]
	x.Out = x.Out[:start]
	x.ForgetCosts()
	switch {
	case x.Unfinished:
		return keyspace.ErrDeferred
	case on.Unfinished && (len(m.misses) == 0 || on.Needs < eval.Long): // a script that was misled may never end
		return x.NeedLane(on.Needs)
	case len(m.misses) > 0:
		result := lacks()
		x.Refused = nil // it ran on rows that are not there
		return x.Bulk(result)
	case err != nil:
		return err
	}
	result := codec.AppendUints(appendGaps(nil, nil), uint64(on.Expired), uint64(on.Unexpired), uint64(earliest), uint64(m.told), uint64(len(changes)))
	for _, c := range changes {
		result = codec.AppendBytes(codec.AppendUints(result, c.Hash), c.Changes)
	}
	result = codec.AppendBytes(result, append(replies, m.used.encoded...))
	for _, hash := range slices.Sorted(maps.Keys(m.shifts)) {
		result = codec.AppendUints(result, hash, codec.Signed(int64(m.shifts[hash])))
	}
	return x.Bulk(result)
}

// command runs one command on the image. Rows that seem to be missing can look like damage that no command expects.
func (m *image) command(x *Request, spec *Spec, args Args) (err error) {
	defer func() {
		if (len(m.misses) > 0 || x.Unfinished) && recover() != nil {
			err = keyspace.ErrBadRow
		}
	}()
	if m.lacking = false; len(m.shifts) > 0 { // a command may read its time before its key
		if keys, _ := spec.KeysIn(args); len(keys) > 0 {
			x.Enter(cluster.Hash(keys[0]))
		}
	}
	return spec.runOn(x, args)
}

// run runs commands on the image, in a call of their own, and appends their replies.
func (m *image) run(x *Request, on *eval.Call, replyLimit int, commands []byte) (changes []ShardChanges, err error) {
	defer func(outer *eval.Call, touches []keyspace.Touch) {
		x.Call, x.Touches = outer, touches
		x.share(nil)
	}(x.Call, x.Touches)
	x.Touches = nil
	x.Call, x.Out = on, append(x.Out, shareRan...)
	x.share(&sharing{image: m, CrossShard: keyspace.CrossShard{ReplyLimit: replyLimit, Image: m}})
	if err := x.answerEach(commands); err != nil || len(m.misses) > 0 {
		return nil, err
	}
	if err := x.stageRecords(); err != nil {
		return nil, err
	}
	byShard := map[uint64]*staged{}
	for i, c := range x.Tx.Changes() {
		first := m.shardOf(keyspace.RowHash(c.Key)).first
		if byShard[first] == nil {
			byShard[first] = &staged{effects: eval.Effects{ExcusedBytes: on.ExcusedBytes, StoredBytes: on.StoredBytes}}
			changes = append(changes, ShardChanges{Hash: first})
		}
		byShard[first].effects.AddedBytes += int64(m.added[i])
	}
	takeBack(&x.Tx).All(func(c rows.Change) bool {
		var old []byte
		if isHead(c.Key) {
			old, _ = m.Get(c.Key)
		}
		byShard[m.shardOf(keyspace.RowHash(c.Key)).first].add(c, old)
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
