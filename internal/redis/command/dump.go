package command

import (
	"errors"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var rdbTypes = []rdb.Type{
	StringEntry: rdb.String, HashEntry: rdb.Hash, TimedHashEntry: rdb.TimedHash,
	SetEntry: rdb.Set, SortedSetEntry: rdb.SortedSet, ListEntry: rdb.List, StreamEntry: rdb.Stream,
}

// RDBType is the kind's type in an RDB file. A script has none.
func (k EntryKind) RDBType() rdb.Type { return rdbTypes[k] }

// EntryKindOf is the opposite of RDBType. The type must not be foreign.
func EntryKindOf(t rdb.Type) EntryKind { return EntryKind(slices.Index(rdbTypes, t)) }

// AddMember appends a member to Values.
func (e *Entry) AddMember(m rdb.Member) {
	switch e.Kind {
	case HashEntry, StreamEntry:
		e.Values = append(e.Values, m.Name, m.Value)
	case TimedHashEntry:
		e.Values = append(e.Values, m.Name, m.Value, TimeValue(cluster.Millis(m.Expiry)))
	case SortedSetEntry:
		e.Values = append(e.Values, m.Name, ScoreValue(m.Score))
	default:
		e.Values = append(e.Values, m.Name)
	}
}

// AppendMembers appends the entry's members as an RDB file has them. All of a key's entries must get the same StreamWriter.
func (e *Entry) AppendMembers(dst []byte, d rdb.Dialect, streams *rdb.StreamWriter) []byte {
	for v := range slices.Chunk(e.Values, e.Kind.Stride()) {
		m := rdb.Member{Name: v[0]}
		switch e.Kind {
		case HashEntry:
			m.Value = v[1]
		case TimedHashEntry:
			m.Value, m.Expiry = v[1], int64(ValueTime(v[2]))
		case SortedSetEntry:
			m.Score = ValueScore(v[1])
		case StreamEntry:
			it, _ := rdb.StreamItemOf(rdb.Member{Name: v[0], Value: v[1]})
			dst = streams.Append(dst, it)
			continue
		}
		dst = d.AppendMember(dst, e.Kind.RDBType(), m)
	}
	return dst
}

// Gauge checks a key from elsewhere against the limits, a member at a time.
type Gauge struct {
	Members int
	// Bytes is what the members count toward MaxCollectionBytes.
	Bytes int
}

// uncountedBytes is the most that a Gauge counts and a cluster does not, as it lies in the key's own row.
const uncountedBytes = keyspace.InlineBytes + MaxKeyBytes + keyspace.NodeBytes

// Add counts a member, and says which limit is passed.
func (g *Gauge) Add(t rdb.Type, m rdb.Member) error {
	g.Members, g.Bytes = g.Members+1, g.Bytes+len(m.Name)+len(m.Value)
	if t == rdb.SortedSet || m.Expiry != 0 {
		g.Bytes += len(m.Name) + 2*keyspace.ScoreLen
	}
	family, isName := keyspace.Absent, t != rdb.String && t != rdb.List
	if t == rdb.Stream {
		it, _ := rdb.StreamItemOf(m)
		if g.Bytes -= len(m.Value); it.Kind == rdb.StreamEntry { // which come first, and have the usual limits
			isName = false
		} else {
			family = keyspace.StreamKind
		}
	}
	switch members, bytes := keyspace.LimitsOf(family); {
	case len(m.Name) > MaxKeyBytes && isName:
		return keyspace.ErrKeySize
	case max(len(m.Name), len(m.Value)) > MaxValueBytes:
		return errValueSize
	case g.Members > members || g.Bytes > bytes+uncountedBytes:
		return keyspace.ErrPastLimits(members, bytes)
	}
	return nil
}

func dump(x *Request, args Args) error {
	h, err := x.Load(args[1])
	if err != nil {
		return err
	}
	var payload []byte
	var streams rdb.StreamWriter
	add := func(e *Entry) error {
		if e.Offset == 0 {
			payload = rdb.StartPayload(e.Kind.RDBType(), e.Total)
		}
		payload = e.AppendMembers(payload, rdb.Valkey, &streams)
		return x.Holding(len(payload))
	}
	switch h.Kind {
	case keyspace.Absent:
		return x.null()
	case keyspace.StringKind:
		err = add(&Entry{Kind: StringEntry, Values: Args{h.Payload}})
	default:
		c := x.CollectionOf(&h, h.Kind.Family())
		err = exportTo(x, c, newEntryWriter(c, shifting(x.Lead, add)), func() {})
	}
	if err != nil {
		return err
	}
	return x.Bulk(rdb.FinishPayload(payload))
}

const (
	errBusyKey resp.Error = "BUSYKEY Target key name already exists."
	errPayload resp.Error = "ERR DUMP payload version or checksum are wrong"
	errFormat  resp.Error = "ERR Bad data format"

	restoreSyntax = "key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ n]"

	// inlinePayloadBytes is the most that the event loop unpacks. It may expand to lightBytes.
	inlinePayloadBytes = 8 << 10
	// expandedBytesPerWork take about as long to expand as a row takes to read.
	expandedBytesPerWork = 256
	// maxPackedBytes has room for a packed list node around the largest element.
	maxPackedBytes = MaxValueBytes + 1<<10
)

// parseRestoreOptions checks and ignores those about eviction.
func parseRestoreOptions(rest Args) (replace, absolute bool, err error) {
	for evicts := []byte(nil); len(rest) > 0 && err == nil; rest = rest[1:] {
		word := rest[0]
		if setFlag(word, []string{"replace", "absttl"}, &replace, &absolute) {
			continue
		}
		idle := Is(word, "idletime")
		if len(rest) < 2 || (!idle && !Is(word, "freq")) || (evicts != nil && idle != Is(evicts, "idletime")) {
			return false, false, ErrSyntax
		}
		var n int64
		evicts, rest = word, rest[1:]
		switch n, err = parseInt(rest[0]); {
		case idle && n < 0:
			err = Errorf("Invalid IDLETIME value, must be >= 0")
		case !idle && (n < 0 || n > math.MaxUint8):
			err = Errorf("Invalid FREQ value, must be >= 0 and <= 255")
		}
	}
	return replace, absolute, err
}

// restoreKey is RESTORE.
func restoreKey(x *Request, args Args) error {
	replace, absolute, err := parseRestoreOptions(args[4:])
	if err != nil {
		return err
	}
	h, err := x.Load(args[1])
	if err != nil {
		return err
	} else if h.Exists() && !replace {
		return errBusyKey
	}
	ttl, err := parseInt(args[2])
	if err != nil {
		return err
	} else if ttl < 0 {
		return Errorf("Invalid TTL value, must be >= 0")
	}
	expiry, ok := x.expiryOf(ttl, timeUnit{millis: 1, absolute: absolute})
	if !ok {
		return Errorf("invalid expire time in 'restore' command")
	}
	e, err := x.unpack(args[3])
	if err != nil {
		return err
	}
	if e.shift(x.Ahead - x.Lead); ttl != 0 {
		if expiry <= x.LapsedUntil() {
			// Nothing is kept, but only storing the value shows whether a member comes twice.
			before, trial := x.Savepoint(), h
			if err := x.saveEntry(&trial, &e); err != nil {
				return err
			}
			x.Undo(before)
			x.SaveUntil(&h, expiry)
			return x.OK()
		}
		e.Expiry = expiry
	}
	if err := x.saveEntry(&h, &e); err != nil {
		return err
	}
	return x.OK()
}

// unpack reads a payload into an entry without a name.
func (x *Request) unpack(payload []byte) (e Entry, err error) {
	if len(payload) > inlinePayloadBytes && x.Lane == eval.Inline {
		return e, x.NeedLane(eval.Light)
	}
	p, err := rdb.OpenPayload(payload, maxPackedBytes)
	switch {
	case errors.Is(err, rdb.ErrChecksum):
		return e, errPayload
	case err != nil:
		return e, errFormat
	case p.Type() == rdb.Foreign:
		return e, keyspace.PastLimit("the payload is of a type that spotkv lacks, such as a module's")
	}
	e.Kind = EntryKindOf(p.Type())
	p.Meter(func(size int) error {
		x.Work += size / expandedBytesPerWork
		return x.Exceeded()
	})
	var gauge Gauge
	err = p.Members(func(m rdb.Member) error {
		if err := gauge.Add(p.Type(), m); err != nil {
			return err
		}
		if e.AddMember(m); m.Score != 0 {
			x.payForNumber(nil, m.Score)
		}
		x.Work, x.Held = x.Work+1, x.Held+e.Kind.Stride()*keyspace.SliceBytes+len(m.Name)+len(m.Value)
		return x.Holding(gauge.Bytes)
	})
	switch _, refused := errors.AsType[resp.Error](err); {
	case refused:
		return e, err
	case errors.Is(err, rdb.ErrTooLong):
		return e, errValueSize
	case err != nil || !e.Valid():
		return e, errFormat
	}
	return e, nil
}
