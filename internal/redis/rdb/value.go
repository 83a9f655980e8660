package rdb

import (
	"math"
	"strconv"
)

// encoding is one way to store a value.
type encoding struct {
	Type
	read func(*decoder)
}

var commonEncodings = map[byte]encoding{
	typeString:         {String, func(d *decoder) { d.emit(Member{Name: d.string()}) }},
	typeList:           {List, plain(nil)},
	typeListZiplist:    {List, packed(ziplist)},
	typeZiplists:       {List, func(d *decoder) { d.times(func() { d.unpack(ziplist) }) }},
	typeListpacks:      {List, (*decoder).listNodes},
	typeSet:            {Set, plain(nil)},
	typeIntset:         {Set, packed(intset)},
	typeSetListpack:    {Set, packed(listpack)},
	typeSortedSet:      {SortedSet, plain(func(d *decoder, m *Member) { m.Score = math.Float64frombits(uint64(d.little(8))) })},
	typeTextSortedSet:  {SortedSet, plain((*decoder).textScore)},
	typeSortedZiplist:  {SortedSet, packed(ziplist)},
	typeSortedListpack: {SortedSet, packed(listpack)},
	typeHash:           {Hash, plain(func(d *decoder, m *Member) { m.Value = d.string() })},
	typeHashZiplist:    {Hash, packed(ziplist)},
	typeHashListpack:   {Hash, packed(listpack)},
	typeModule:         {Foreign, (*decoder).skipModule},
	typeStream1:        {Stream, stream(1)},
	typeStream2:        {Stream, stream(2)},
	typeStream3:        {Stream, stream(3)},
}

var ownEncodings = map[Dialect]map[byte]encoding{
	Valkey: {
		typeValkeyTimedHash: {TimedHash, plain(func(d *decoder, m *Member) {
			m.Value = d.string()
			if at := d.little(8); at != -1 {
				m.Expiry = max(at, 1)
			}
		})},
	},
	Redis: {
		typeRedisTimedHash:         {TimedHash, (*decoder).redisTimedHash},
		typeRedisTimedListpack:     {TimedHash, func(d *decoder) { d.skip(8); d.unpack(listpack) }},
		typeRedisStream4:           {Stream, stream(4)},
		typeRedisStream5:           {Stream, stream(5)},
		typeRedisArray:             {Foreign, (*decoder).skipArray},
		typeRedisTemplatedListpack: {Hash, (*decoder).templatedListpack},
		typeRedisTemplatedHash:     {Hash, (*decoder).templatedHash},
		typeRedisTimedSetListpack:  {Foreign, func(d *decoder) { d.skip(timeLen); d.string() }},
		typeRedisTimedSet:          {Foreign, func(d *decoder) { d.skip(timeLen); d.times(func() { d.length(); d.string() }) }},
	},
}

// decoder reads values.
type decoder struct {
	input
	dialect Dialect
	// encoding is that of the value that comes next.
	encoding
	visit  func(Member) error
	member Member // here so that it need not be allocated
	// templates are those that a file has listed so far.
	templates map[uint64]template
}

// expect reports whether it knows the encoding with a number, and prepares to read it.
func (d *decoder) expect(number byte) (known bool) {
	if d.encoding, known = commonEncodings[number]; !known {
		d.encoding, known = ownEncodings[d.dialect][number]
	}
	return known
}

// members reads the value that is expected. An error from visit ends all reading.
func (d *decoder) members(visit func(Member) error) error {
	d.visit = visit
	d.encoding.read(d)
	if d.encoding = (encoding{}); d.err == nil && d.tooLong {
		return ErrTooLong
	}
	return d.err
}

func (d *decoder) emit(m Member) {
	if math.IsNaN(m.Score) {
		d.corrupt("a score is not a number")
	}
	if d.err == nil && !d.tooLong {
		d.err = d.visit(m)
	}
}

// plain reads a count of members, each a string and whatever rest reads.
func plain(rest func(*decoder, *Member)) func(*decoder) {
	return func(d *decoder) {
		d.times(func() {
			if d.member = (Member{Name: d.string()}); rest != nil {
				rest(d, &d.member)
			}
			d.emit(d.member)
		})
	}
}

func packed(with unpacker) func(*decoder) { return func(d *decoder) { d.unpack(with) } }

// itemsPerMember is how many packed items one member takes.
var itemsPerMember = [...]int{List: 1, Set: 1, SortedSet: 2, Hash: 2, TimedHash: 3}

func (d *decoder) unpack(with unpacker) {
	b := d.string()
	if d.err != nil || d.tooLong {
		return
	}
	var m Member
	place := 0
	ok := with(b, func(item []byte) bool {
		switch {
		case place == 0:
			m = Member{Name: item}
		case d.Type == SortedSet:
			m.Score = parseScore(item)
		case place == 1:
			m.Value = item
		default:
			var err error
			if m.Expiry, err = strconv.ParseInt(string(item), 10, 64); err != nil || m.Expiry < 0 {
				d.corrupt("a field's expiry is not a time")
			}
		}
		if place = (place + 1) % itemsPerMember[d.Type]; place == 0 {
			d.emit(m)
		}
		return d.err == nil
	})
	if !ok || place != 0 {
		d.corrupt("a packed collection does not unpack")
	}
}

func parseScore(text []byte) float64 {
	f, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return math.NaN()
	}
	return f
}

// textScore reads a length and digits, or one of three lengths that stand for a score.
func (d *decoder) textScore(m *Member) {
	const firstSpecial = 253
	if n := uint64(d.byte()); n >= firstSpecial {
		m.Score = [...]float64{math.NaN(), math.Inf(1), math.Inf(-1)}[n-firstSpecial]
	} else {
		m.Score = parseScore(d.bytes(n, n))
	}
}

func (d *decoder) listNodes() {
	const oneElement, manyElements = 1, 2
	d.times(func() {
		switch container := d.length(); container {
		case oneElement:
			d.emit(Member{Name: d.string()})
		case manyElements:
			d.unpack(listpack)
		default:
			d.corrupt("a list has a node of kind %d", container)
		}
	})
}

// redisTimedHash reads fields whose expiries count from just before the earliest.
func (d *decoder) redisTimedHash() {
	earliest := d.little(8)
	d.times(func() {
		var expiry int64
		if after := d.length(); after != 0 {
			expiry = max(earliest+int64(after)-1, 1)
		}
		d.emit(Member{Name: d.string(), Value: d.string(), Expiry: expiry})
	})
}
