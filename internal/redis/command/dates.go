package command

import (
	"maps"
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// Rows hold expiries in their cell's running time. Commands, payloads and backups have dates, which
// are eval.Call.Lead ahead of that. Each is converted here, as it comes in or goes out.

// shift moves an entry's times to another scale. It replaces values, and changes none.
func (e *Entry) shift(by cluster.Millis) {
	e.Expiry = keyspace.Shifted(e.Expiry, by)
	for i := 2; i < len(e.Values) && e.Kind == TimedHashEntry && by != 0; i += 3 {
		e.Values[i] = TimeValue(keyspace.Shifted(ValueTime(e.Values[i]), by))
	}
	for i := 1; i < len(e.Values) && e.Kind == StreamEntry && by != 0; i += 2 {
		e.Values[i] = shiftStreamItem(e.Values[i], by)
	}
}

// shifting returns an emit that passes a writer's entries on with their expiries moved.
func shifting(by cluster.Millis, emit func(*Entry) error) func(*Entry) error {
	return func(e *Entry) error {
		moved := *e
		moved.shift(by)
		return emit(&moved)
	}
}

// LeadArgs is a read that replies with the shard's eval.Call.Lead.
func LeadArgs() Args { return Args{[]byte("_lead")} }

func tellLead(x *Request, _ Args) error { return x.Integer(int64(x.Lead)) }

// An image may span cells, whose running times can differ by any amount. A shard has the first one's scale if it has the same lead,
// and a time that differs by no more than the fetching took. Those share the image's own time, which is the latest of theirs. Any other keeps its own.

// nodeSpread is more than the nodes of a cell differ by.
const nodeSpread cluster.Millis = 250

// Shifts has how far a shard's time is ahead of an image's, by the shard's first hash. Most are left out, being zero.
type Shifts map[uint64]cluster.Millis

// At returns one of an image's times on the scale of the shard that starts at a row.
func (s Shifts) At(first []byte, t cluster.Millis) cluster.Millis {
	return keyspace.Shifted(t, s[keyspace.RowHash(first)])
}

// ForTold returns the shifts for a reading of TIME, given an image's states and its age as in Run.
// Those for expiries are off by the time between two shards' answers, in which a reading could repeat.
func (s Shifts) ForTold(states []byte, age time.Duration) Shifts {
	if len(s) == 0 {
		return s
	}
	m, err := decodeImage(states, nodeSpread.Add(age))
	if err != nil {
		return s
	}
	exact := maps.Clone(s)
	for _, shard := range m.shards {
		if shard.sameDate {
			exact[shard.first] = m.lead - shard.lead
		}
	}
	return exact
}

// Told is At for a reading of TIME, and a shard that starts at a hash.
func (s Shifts) Told(hash uint64, t eval.Micros) eval.Micros {
	if t == 0 {
		return 0
	}
	return t + eval.MicrosOf(s[hash])
}

// setTimes sets the image's own time, and returns the earliest of its shards' on that scale.
func (m *image) setTimes() (earliest cluster.Millis) {
	earliest = math.MaxInt64
	for _, s := range m.shards {
		if !s.apart {
			m.now, earliest = max(m.now, s.now), min(earliest, s.now)
		}
	}
	m.shifts = Shifts{}
	for _, s := range m.shards {
		if s.apart {
			m.shifts[s.first] = s.now - m.now
		}
	}
	return min(earliest, m.now)
}

// TimeOf implements keyspace.Image.
func (m *image) TimeOf(hash uint64) (now, lead cluster.Millis, apart bool) {
	if len(m.shifts) == 0 {
		return 0, 0, false
	}
	s := m.shardOf(hash)
	return m.now + m.shifts[s.first], s.lead, true
}

// Enter implements keyspace.Image.
func (m *image) Enter(hash uint64) (now, lead cluster.Millis, apart bool) {
	m.used.note(hash)
	now, lead, apart = m.TimeOf(hash)
	if apart {
		m.shift = now - m.now
	}
	return now, lead, apart
}

// Shift implements keyspace.Image.
func (m *image) Shift() cluster.Millis { return m.shift }

// copyAcross copies a stream, or a hash with expiring fields, to a shard whose time is so far ahead.
func copyAcross(x *Request, c *keyspace.Collection, to *keyspace.Head, by cluster.Millis) error {
	var whole Entry
	err := exportTo(x, c, newEntryWriter(c, shifting(by, func(e *Entry) error {
		whole.Kind, whole.Expiry, whole.Values = e.Kind, e.Expiry, append(whole.Values, e.Values...)
		return x.Exceeded()
	})), func() {})
	if err != nil {
		return err
	}
	x.Enter(to.Hash)
	return x.saveEntry(to, &whole)
}

// Retime returns the states of an image with TIME moved past that of every shard in it, and whether it has moved.
// A script's TIME is then later than that of every one which had changed those keys. Age is as in Run.
func Retime(states []byte, age time.Duration) (retimed []byte, moved bool) {
	m, err := decodeImage(states, nodeSpread.Add(age))
	if err != nil || m.latest <= m.instant {
		return states, false
	}
	r := codec.NewReader(states)
	retimed = codec.AppendUints(nil, r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), max(r.Uint(), uint64(m.latest))) // the first imageShard
	return append(retimed, states[len(states)-r.Len():]...), true
}
