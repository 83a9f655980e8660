package command

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Commands on keys of several shards run beside the rows of one, with an image of the others'. If that lacks a row, the run is
// thrown away, and the shard hands out those of its own rows that it has read. So the commands themselves say which rows must travel.

// lookupBytes bounds the names of the single rows that a run reports as missed.
const lookupBytes = 1 << 20

// Run asks a shard to run a share's commands.
type Run struct {
	Proto resp.Proto
	Write bool
	// Versions are those of the keys that were fetched from it. Image has the other shards' rows, and the state of all.
	Versions Versions
	Image    []byte
	// Allowance bounds the bytes of rows that it hands out. Up to Whole of those may go on whole collections.
	Allowance, Whole int
	// Echoes lets earlier replies stand in for those that a script lacks. That finds all the keys of a loop, but misleads other scripts.
	Echoes bool
	// Age is the time in which the image was fetched.
	Age time.Duration
}

// RunBody returns a read whose reply is for Computed, unless it is Changed. It waits for no lock.
func (s *Share) RunBody(r *Run) []byte {
	numbers := codec.AppendUints(nil, codec.Flag(r.Write), uint64(s.ReplyLimit), uint64(r.Allowance), uint64(r.Whole), codec.Flag(r.Echoes), uint64(r.Age.Milliseconds()))
	return Append(AppendHeader(nil, r.Proto, Whole), []byte("_run"), numbers, r.Versions, r.Image, s.commands)
}

// runBeside is "_run numbers versions image commands".
func runBeside(x *Request, args Args) error {
	r, versions := codec.NewReader(args[1]), Versions(args[2])
	size := func() int { return int(min(r.Uint(), MaxReplyBytes)) }
	write, replyLimit, allowance, whole, echoes := r.Bool(), size(), size(), size(), r.Bool()
	spread := cluster.Millis(r.Uint()) + nodeSpread
	m, err := decodeImage(args[3], spread)
	if err != nil || r.Err() != nil {
		return ErrMalformed
	}
	if same, err := versions.hold(x, false); err != nil {
		return err
	} else if !same {
		return errChanged
	}
	here := &beside{x: x, call: x.Call, image: m, allowance: allowance, fetched: map[string]bool{}, given: map[string]bool{}}
	for row := range versions.rows {
		here.fetched[string(row)] = true
	}
	for i := range m.shards {
		m.shards[i].stamp = pendingStamp
	}
	m.keep = x.Keep
	m.here, m.standIns, m.echoes = here, allowance/standInBytes, echoes
	lookups := min(allowance, lookupBytes)
	return m.compute(x, write, replyLimit, args[4], func() []byte {
		here.addCollections(versions, whole)
		gaps := m.gaps(lookups)
		reply := codec.AppendBytes(codec.AppendUints(appendGaps(nil, gaps), uint64(here.needed), codec.Flag(here.needed > allowance)), here.rows)
		for _, g := range gaps {
			reply = codec.AppendUints(reply, uint64(g.By))
		}
		return reply
	})
}

// gaps returns the keys that a run has missed, the first other row of each shard, and about some bytes of further lookups.
// It stops once their names would fill an image.
func (m *image) gaps(room int) (gaps []Gap) {
	lacking := map[uint64]bool{}
	names := 0
	for _, miss := range m.misses {
		if names > MaxComputedBytes {
			break
		}
		g, first := Gap{Span: rows.Span{Lo: miss.Lo}, By: miss.by}, m.shardOf(keyspace.RowHash(miss.Lo)).first
		if !g.IsKey() && miss.scanned < 0 && room > 0 {
			g.Hi, room = miss.Hi, room-len(miss.Lo)-len(miss.Hi)
		}
		if g.IsKey() || g.IsLookup() || !lacking[first] {
			gaps, lacking[first] = append(gaps, g), lacking[first] || !g.IsKey()
			names += len(g.Lo)
		}
	}
	return gaps
}

// beside reads the rows of the shard at which commands run, and gathers them for an image.
type beside struct {
	x     *Request
	call  *eval.Call
	image *image
	// fetched has the keys whose versions the transaction knows. Unfetched has the collections of any others that were read.
	fetched   map[string]bool
	unfetched map[ownerName]bool

	// rows is what to hand out, and given has the keys in it.
	rows      []byte
	given     map[string]bool
	allowance int
	// full means that something did not fit, after which nothing is added.
	full bool
	// needed is the bytes that were read before the first miss, whether or not they fit.
	needed int
}

func (b *beside) has(row []byte) bool { return b != nil && b.call.Span.Contains(row) }

// get reads a key that was not fetched, but counts it as missed. So one run finds a whole chain of them.
func (b *beside) get(key []byte) ([]byte, bool) {
	value, ok := b.call.Tx.Get(key)
	switch b.passOnDeferral(); {
	case keyspace.Class(key[keyspace.NameOffset-1]) != keyspace.MemberRows:
		if !b.fetched[string(key)] {
			b.noteUnfetched(key, value)
		}
	case b.unfetched[ownerOf(key)]:
	case ok:
		b.addRow(key, value)
	case !b.given[string(key)] && b.fits(len(key)):
		b.rows, b.given[string(key)] = appendImageSpan(b.rows, rows.Span{Lo: key}), true
	}
	return value, ok
}

func (b *beside) noteUnfetched(key, head []byte) {
	if b.image.noteMiss(only(key), -1); b.unfetched == nil {
		b.unfetched = map[ownerName]bool{}
	}
	b.unfetched[ownerName{keyspace.RowHash(key), shapeIn(head).ID}] = true
}

// scan hands out the rows that it passes, as far as they fit, with the span that they fill.
func (b *beside) scan(span rows.Span, visit func(key, value []byte) bool) {
	gathers := !b.full && !b.unfetched[ownerOf(span.Lo)]
	endAt := func(row []byte) {
		if gathers {
			b.rows, gathers = appendImageSpan(b.rows, rows.Span{Lo: span.Lo, Hi: row}), false
		}
	}
	b.call.Tx.ScanAll(span, func(key, value []byte) bool {
		if value != nil && !b.unfetched[ownerOf(key)] {
			if b.addRow(key, value); b.full {
				endAt(key)
			}
		}
		more := visit(key, value)
		if !more {
			endAt(slices.Concat(key, []byte{0}))
		}
		return more
	})
	endAt(span.Hi)
	b.passOnDeferral()
}

// passOnDeferral stops the commands once the shard's rows need a later lane. Until then those read as missing.
func (b *beside) passOnDeferral() {
	if b.call.Unfinished {
		b.x.Defer(b.call.Needs)
	}
}

func (b *beside) addRow(key, value []byte) {
	if !b.given[string(key)] && b.fits(len(key)+len(value)) {
		b.rows, b.given[string(key)] = appendImageRow(b.rows, key, value), true
	}
}

// fits reports whether an item can be handed out. If not, a run that has missed a row has no more use, and ends.
func (b *beside) fits(size int) bool {
	missed := len(b.image.misses) > 0
	if size += imageRowOverhead; !missed {
		b.needed += size
	}
	if b.full = b.full || len(b.rows)+size > b.allowance; b.full && missed {
		b.x.Refused = ErrComputedSize
	}
	return !b.full
}

// addCollections adds those of the fetched keys that fit in some bytes.
func (b *beside) addCollections(v Versions, room int) {
	for row := range v.rows {
		if room = min(room, b.allowance-len(b.rows)); room <= 0 || b.full {
			return
		}
		head, _ := b.call.Tx.Get(row)
		if s := shapeIn(head); s.AllRows() > 0 && imageBytes(&s) <= room {
			if room -= imageBytes(&s); b.x.Holding(len(b.rows)+imageBytes(&s)) == nil {
				b.scan(s.ID.Span(keyspace.RowHash(row)), func(_, _ []byte) bool { return true })
			}
		}
	}
}

func ownerOf(memberRow []byte) ownerName {
	owner := ownerName{keyspace.RowHash(memberRow), keyspace.OwnerID(memberRow[keyspace.NameOffset:])}
	owner.id[keyspace.IDLen-1] = 0
	return owner
}
