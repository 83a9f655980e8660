package command

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// An image is a partial copy of several shards' rows, on which one node runs commands that need them all.
// A row that it lacks reads as absent and is noted as a miss, so that one run finds many. The result of such a run is thrown away.
//
// Encoded, it is items in any order, each a tag and its fields. So two are joined by appending.
const (
	imageShard    = iota + 1 // first hash, stamp, time, start of lifetimes, a reading of its Clock, a seed of two numbers
	imageSpan                // from, to: the image has every row of that span, or with an empty end of that one row
	imageRow                 // key, value
	imageFound               // the shards that follow were not declared
	imageSettings            // a shard's EventKinds and the flags below, unless all are zero
	imageFormat              // a shard's cluster.Format as bytes, and empty bytes, from format 9 on
)

// These flags say that a shard is eval.Call.Feeding, that it is Shut, that it refuses these reads, or that it takes patches of strings.
// Releases up to 0.10 read only the bits below them.
const (
	imageFeeding = 1 << (16 + iota)
	imageShut
	imageRefusesReads
	imagePatchesStrings
)

// settingsOf returns the field of a shard's imageSettings.
func settingsOf(x *Request) uint64 {
	return uint64(x.Notify) | codec.Flag(x.Feeding)*imageFeeding | codec.Flag(x.Shut)*imageShut |
		codec.Flag(x.refusesReads(nil))*imageRefusesReads | codec.Flag(x.patchesStrings())*imagePatchesStrings
}

// imageRowOverhead is about the most that a row takes in an image beyond its key and value.
const imageRowOverhead = 5

const imageShardFields = 7

// shapeIn returns the shape in a key's row, which is empty unless that is a collection.
func shapeIn(head []byte) keyspace.Shape {
	rec, _ := keyspace.DecodeRecord(head)
	s, _ := rec.DecodeShape()
	return s
}

// imageBytes is about what a collection's rows take in an image.
func imageBytes(s *keyspace.Shape) int { return int(s.RowBytes()) + imageRowOverhead*s.AllRows() }

func appendImageSpan(dst []byte, s rows.Span) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(dst, imageSpan), s.Lo), s.Hi)
}

func appendImageRow(dst, key, value []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(append(dst, imageRow), key), value)
}

// appendImageFormat keeps an older release than the cluster's from running commands on the image, since it may do that by other rules.
// A gateway that cannot decode an image leaves the run to a node. Those of 0.10 and 0.9 pass an item on if it has the form of a row.
func appendImageFormat(dst []byte, format cluster.Format) []byte {
	if format < cluster.Format9 {
		return dst
	}
	return codec.AppendBytes(codec.AppendBytes(append(dst, imageFormat), codec.AppendUints(nil, uint64(format))), nil)
}

// only returns the span of one row.
func only(row []byte) rows.Span { return rows.Span{Lo: row, Hi: append(slices.Clip(row), 0)} }

type image struct {
	rows *rows.Layer
	// known are sorted, and apart.
	known []rows.Span
	// shards are in the order of their hashes.
	shards []shardState
	misses []miss
	noted  map[string]bool
	// keep counts the memory of the misses toward the request's.
	keep func(bytes int)
	// answered counts the commands that have run.
	answered int
	used     usedTags
	// lacking means that the latest command has missed a row.
	lacking bool
	// here is the shard at which the commands run, or nil if they have the image alone. Only with it may scripts use any tag.
	here *beside
	// standIns is how many more of a script's calls may get one: see rehearsal.
	standIns int
	echoes   bool
	// settings joins those of all its shards.
	settings uint64
	// format is the highest that one of them has named, or zero.
	format cluster.Format
	// size is that of its encoding.
	size int
	// added has the bytes that each change has added, since each shard counts its own.
	added []int
	// Every run must name the same rows, or the image would never be complete. So TIME and random choices
	// start from what the shards said when they were first asked. Told is the last time that was given, or zero.
	instant, told eval.Micros
	seed          [2]uint64
	// latest is what instant would be if every answer counted.
	latest eval.Micros
	// now and lead are the image's own, and shift is that of the shard that the commands have come to: see setTimes.
	now, lead, shift cluster.Millis
	shifts           Shifts
}

// miss is rows that commands wanted. Scanned is the bytes that a scan had passed before them, or -1 for a lookup.
type miss struct {
	rows.Span
	scanned int
	// by is the number of the first command that wanted them.
	by int
}

// missBytes is about what a miss takes in memory, beside the keys of its rows.
const missBytes = 4 * keyspace.SliceBytes

// tell is to the commands on an image what eval.Clock.Tell is to those of a shard. Its times are odd, and so no shard's own.
func (m *image) tell() eval.Micros {
	m.told = max(m.told+1, m.instant) | 1
	return m.told
}

// shardState is what a write needs to know of its shard.
type shardState struct {
	first, stamp uint64
	now, lead    cluster.Millis
	// apart means that its time is on another scale than the first shard's.
	apart bool
	// sameDate means that the two agree on the date, so that their leads convert a reading of TIME exactly.
	sameDate bool
}

// decodeImage takes how far the times of one cell's shards can differ in it.
func decodeImage(b []byte, spread cluster.Millis) (*image, error) {
	m := &image{rows: rows.NewLayer(), noted: map[string]bool{}, size: len(b)}
	var spans []rows.Span
	asked, found := map[uint64]bool{}, false
	r := codec.NewReader(b)
	for r.More() {
		switch r.Uint() {
		case imageShard:
			s := shardState{first: r.Uint(), stamp: r.Uint(), now: cluster.Millis(r.Uint()), lead: cluster.Millis(r.Int())}
			if len(m.shards) == 0 {
				m.now, m.lead = s.now, s.lead
			}
			s.apart = s.lead != m.lead || max(s.now-m.now, m.now-s.now) > spread
			later := (s.now + s.lead) - (m.now + m.lead)
			s.sameDate = max(later, -later) <= spread
			instant, seed := eval.Micros(r.Uint()), [2]uint64{r.Uint(), r.Uint()}
			if s.sameDate {
				m.latest = max(m.latest, instant+eval.MicrosOf(s.lead-m.lead))
			}
			if !found && !asked[s.first] && !s.apart {
				m.instant, m.seed, asked[s.first] = max(m.instant, instant), seed, true
			}
			m.shards = append(m.shards, s)
		case imageSettings:
			m.settings |= r.Uint()
		case imageFormat:
			format := codec.NewReader(r.Bytes())
			r.Bytes()
			number := format.Uint()
			if number > uint64(cluster.BuildFormats.Newest) {
				r.Fail()
			}
			m.format = max(m.format, cluster.Format(number))
		case imageFound:
			found = true
		case imageSpan:
			span := rows.Span{Lo: r.Bytes(), Hi: r.Bytes()}
			if len(span.Hi) == 0 {
				span = only(span.Lo)
			}
			spans = append(spans, span)
		case imageRow:
			m.rows.Set(rows.Change{Key: r.Bytes(), Value: r.Bytes()})
		default:
			r.Fail()
		}
	}
	if r.Err() != nil || len(m.shards) == 0 {
		return nil, ErrMalformed
	}
	m.known = rows.Join(spans)
	slices.Reverse(m.shards) // a shard that was asked again counts as it was last
	slices.SortStableFunc(m.shards, func(a, b shardState) int { return cmp.Compare(a.first, b.first) })
	m.shards = slices.CompactFunc(m.shards, func(a, b shardState) bool { return a.first == b.first })
	return m, nil
}

// EndDeclared marks the end of an image's declared keys. No shard that is added later changes TIME or a random choice, but for Retime.
func EndDeclared(image []byte) []byte { return append(image, imageFound) }

// shardOf returns the shard of a hash. A hash of a shard that the image lacks has been missed anyway.
func (m *image) shardOf(hash uint64) *shardState {
	after := sort.Search(len(m.shards), func(i int) bool { return m.shards[i].first > hash })
	return &m.shards[max(after-1, 0)]
}

// extent returns the end of the known rows from one on. If that row is not known, it returns nil.
func (m *image) extent(row []byte) (end []byte) {
	if m.here.has(row) {
		return m.here.call.Span.Hi
	} else if keyspace.Class(row[keyspace.NameOffset-1]) == keyspace.MemberRows && binary.BigEndian.Uint64(row[keyspace.NameOffset:]) == m.shardOf(keyspace.RowHash(row)).stamp {
		return keyspace.OwnerID(row[keyspace.NameOffset:]).End(keyspace.RowHash(row)) // these commands have made its owner
	}
	after := sort.Search(len(m.known), func(i int) bool { return bytes.Compare(row, m.known[i].Lo) < 0 })
	if after > 0 && m.known[after-1].Contains(row) {
		return m.known[after-1].Hi
	}
	return nil
}

// Covers implements keyspace.Image.
func (m *image) Covers(span rows.Span) bool {
	return bytes.Compare(m.extent(span.Lo), span.Hi) >= 0
}

// noteMiss does not end a span at the next known row, or a scan would take a round for each that was looked up before.
func (m *image) noteMiss(span rows.Span, scanned int) {
	m.lacking = true
	if m.noted[string(span.Lo)] {
		return
	}
	m.keep(missBytes + 2*len(span.Lo) + len(span.Hi))
	m.noted[string(span.Lo)] = true
	m.misses = append(m.misses, miss{rows.Span{Lo: bytes.Clone(span.Lo), Hi: bytes.Clone(span.Hi)}, scanned, m.answered})
}

// Get implements rows.Reader.
func (m *image) Get(key []byte) ([]byte, bool) {
	if m.here.has(key) {
		return m.here.get(key)
	}
	if c, ok := m.rows.Get(key); ok {
		return c.Value, true
	}
	if m.extent(key) == nil {
		m.noteMiss(only(key), -1)
	}
	return nil, false
}

// Scan implements rows.Reader.
func (m *image) Scan(span rows.Span, visit func(key, value []byte) bool) {
	m.ScanAll(span, rows.Live(visit))
}

// ScanAll is for rows.ScanAll.
func (m *image) ScanAll(span rows.Span, visit func(key, value []byte) bool) {
	if m.here.has(span.Lo) {
		m.here.scan(span, visit)
		return
	}
	end := m.extent(span.Lo)
	if end == nil {
		end = span.Lo
	}
	wanted, scanned := true, 0
	m.rows.From(span.Lo, func(c rows.Change) bool {
		if bytes.Compare(c.Key, end) >= 0 || bytes.Compare(c.Key, span.Hi) >= 0 {
			return false
		}
		wanted, scanned = visit(c.Key, c.Value), scanned+c.Size()
		return wanted
	})
	if wanted && bytes.Compare(end, span.Hi) < 0 {
		m.noteMiss(rows.Span{Lo: end, Hi: span.Hi}, scanned)
	}
}

// image returns the one that the request runs on, or nil.
func (x *Request) image() *image {
	if x.sharing == nil {
		return nil
	}
	return x.sharing.image
}

// ShardOf implements keyspace.Image.
func (m *image) ShardOf(hash uint64) (first, stamp uint64) {
	s := m.shardOf(hash)
	return s.first, s.stamp
}

// Lacking implements keyspace.Image.
func (m *image) Lacking() bool { return m.lacking }

// NoteAdded implements keyspace.Image.
func (m *image) NoteAdded(change, bytes int) { m.added = append(m.added[:change], bytes) }
