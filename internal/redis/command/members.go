package command

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file has the commands that several families of collections share.

// member is a name, with a hash's value or a sorted set's score.
type member struct{ name, value []byte }

func countMembers(x *request, c *collection, _ Args) error { return x.integer(int64(c.len())) }

func removeMembers(x *request, c *collection, args Args) error {
	var removed int64
	err := forEach(x, args[2:], func(name []byte) error {
		if c.unset(name) {
			removed++
		}
		return nil
	})
	return cmp.Or(err, x.integer(removed))
}

func hasMember(x *request, c *collection, args Args) error {
	_, exists := c.get(args[2])
	return x.boolean(exists)
}

// eachName replies with an array, with an item from answer for each name.
func (x *request) eachName(names Args, answer func(name []byte) error) error {
	x.out = resp.AppendArray(x.out, len(names))
	return forEach(x, names, answer)
}

// scanMembers returns HSCAN, SSCAN or ZSCAN.
func scanMembers(family kind) func(*request, Args) error {
	return func(x *request, args Args) error {
		cursor, err := parseCursor(args[2])
		if err != nil {
			return err
		}
		return x.with(args[1], family, func(c *collection) error {
			o, err := parseScanOptions(args[3:], family)
			if err != nil && c.exists() {
				return err
			}
			x.scanPage(c, uint32(min(cursor, math.MaxUint32)), &o)
			return nil
		})
	}
}

func (x *request) scanPage(c *collection, from uint32, o *scanOptions) {
	var (
		found               []byte
		items, seen, passed int
		last, next          uint32
	)
	stop := x.work + maxWork/4
	// A page ends only between positions. It may be empty, since rows that are no members also fill it.
	reach := func(position uint32) bool {
		if position != last && seen+passed > 0 && (seen >= o.count || passed >= stepKeys || len(found) > scanBytes || x.work > stop) {
			next = position
			return false
		}
		last = position
		return true
	}
	pass := func(position uint32) bool {
		goesOn := reach(position)
		passed++
		return goesOn
	}
	c.scanBetween(uint64(from), positions, func(position uint32, name, value []byte) bool {
		if !reach(position) {
			return false
		}
		if seen++; !x.match(o.pattern, name) {
			return true
		}
		found, items = resp.AppendBulk(found, name), items+1
		switch {
		case o.namesOnly:
		case c.family == hashKind:
			found, items = resp.AppendBulk(found, value), items+1
		case c.family == sortedSetKind:
			found, items = resp.RESP2.AppendDouble(found, scoreOf(value).float()), items+1
		}
		return true
	}, pass)
	x.out = append(appendPage(x.out, uint64(next), items), found...)
}

// startPairs starts a reply of n members. With their values, RESP3 nests each.
func (x *request) startPairs(n int, withValues bool) {
	if withValues && x.proto == resp.RESP2 {
		n *= 2
	}
	x.out = resp.AppendArray(x.out, n)
}

func (x *request) pair(family kind, m member, withValues bool) {
	if withValues && x.proto == resp.RESP3 {
		x.out = resp.AppendArray(x.out, 2)
	}
	switch x.out = resp.AppendBulk(x.out, m.name); {
	case !withValues:
	case family == sortedSetKind:
		_ = x.double(scoreOf(m.value).float())
	default:
		_ = x.bulk(m.value)
	}
}

// randomMembers returns HRANDFIELD, SRANDMEMBER or ZRANDMEMBER, with the word that asks for values.
func randomMembers(family kind, with string) func(*request, Args) error {
	return func(x *request, args Args) (err error) {
		count, withValues := int64(1), len(args) == 4 && with != "" && Is(args[3], with)
		if len(args) > 3 && with == "" {
			return ErrSyntax
		}
		if len(args) > 2 {
			if count, err = parseIntIn(args[2], -math.MaxInt64, math.MaxInt64); err != nil {
				return err
			}
			if len(args) > 3 && !withValues {
				return ErrSyntax
			}
			if withValues && max(count, -count) > math.MaxInt64/2 {
				return Errorf("value is out of range")
			} else if count < -maxWork {
				return pastLimit("value is out of range")
			}
		}
		return x.with(args[1], family, func(c *collection) error {
			picks := c.sample(count)
			if len(args) > 2 {
				x.startPairs(len(picks), withValues)
			} else if len(picks) == 0 {
				return x.null()
			}
			for i := 0; i < len(picks) && x.exceeded() == nil; i++ {
				x.pair(family, picks[i], withValues)
			}
			return nil
		})
	}
}

// sample draws count distinct members, or -count with repeats.
func (c *collection) sample(count int64) []member {
	n, random := c.len(), c.x.random()
	want := int(min(max(count, -count), int64(maxWork)))
	if count > 0 {
		want = min(want, n)
	}
	c.x.held += want * 3 * sliceBytes // a pick, and its place in the shuffle
	if c.x.work += want; n == 0 || want == 0 || c.x.exceeded() != nil {
		return nil
	}
	picks, err := c.population(min(want, n)).draw(random, min(want, n))
	if err != nil || c.damaged || len(picks) < min(want, n) {
		c.damaged = c.damaged || c.x.exceeded() == nil
		return nil
	}
	if count > 0 {
		return picks
	}
	// Each draw is of a member that has come before as often as those are among all.
	repeated, distinct := make([]member, want), 0
	for i := range repeated {
		at := min(random.IntN(n), distinct)
		repeated[i], distinct = picks[at], max(distinct, at+1)
	}
	return repeated
}

// population returns the members, for a draw of some of them.
func (c *collection) population(want int) population {
	all, size := population{size: c.len(), positions: positions, perWindow: windowItems}, 0
	keep := func(offer offerFunc, m member) bool {
		if place := offer(); place != nil {
			added := len(m.name) + len(m.value) - len(place.name) - len(place.value)
			size, c.x.held = size+added, c.x.held+added
			*place = member{bytes.Clone(m.name), bytes.Clone(m.value)}
		}
		return c.x.holding(size) == nil
	}
	byRank := c.family == sortedSetKind || c.mostlyLapsed()
	if byRank {
		all.positions, all.perWindow = uint64(all.size), 1
	}
	all.lacking = c.x.lacksRows
	all.read = func(from, to uint64, offer offerFunc) error {
		found := false
		visit := func(_ uint32, name, value []byte) bool { found = true; return keep(offer, member{name, value}) }
		if byRank {
			c.scanRanks(int(from), int(to), visit)
		} else {
			c.scanBetween(from, to, visit, nil)
		}
		if c.x.lacksRows() && all.perWindow == 1 {
			// This run is thrown away. It goes on as if the member were there, to find what the other picks lack.
			if !found {
				offer()
			}
			return c.x.exceeded()
		}
		return c.err()
	}
	if c.rows[c.named()] == 0 || want*windowItems >= all.size {
		all.perWindow = all.size
	}
	return all
}

// random returns a source that differs from call to call, yet replays from a seed.
func (x *request) random() *rand.Rand {
	if m := x.image(); m != nil {
		m.seed[1]++
		return rand.New(rand.NewPCG(m.seed[0], m.seed[1]))
	}
	x.draws++
	return rand.New(rand.NewPCG(x.salt+uint64(x.Now), x.draws))
}

// parseRanks reads the first and last index of a range. Negative ones count from the end.
func parseRanks(first, last []byte) (ranker, error) {
	lo, ok := resp.ParseInt(first)
	hi, ok2 := resp.ParseInt(last)
	if !ok || !ok2 {
		return nil, ErrNotInt
	}
	return func(c *collection) (int, int) {
		n, lo, hi := int64(c.ordered()), lo, hi
		if lo < 0 {
			lo = max(n+lo, 0)
		}
		if hi < 0 {
			hi += n
		}
		if hi = min(hi, n-1); lo > hi {
			return 0, 0
		}
		return int(lo), int(hi + 1)
	}, nil
}

// A ranker finds the ranks that a range starts at and ends before. Lo is not above hi.
type ranker func(*collection) (lo, hi int)

// edge returns the ranks of up to n members at the start, or at the end.
func (c *collection) edge(n int64, last bool) (lo, hi int) {
	total := c.ordered()
	if hi = int(min(n, int64(total))); last {
		return total - hi, total
	}
	return 0, hi
}

// pop removes up to n members from one end, and returns them from the outside in.
func (c *collection) pop(n int64, last bool) Args {
	lo, hi := c.edge(n, last)
	items := c.slice(lo, hi, last)
	c.removeRanks(lo, hi)
	return items
}

// multiPop returns LMPOP or ZMPOP, with the words for the two ends.
func multiPop(family kind) func(*request, Args) error {
	return func(x *request, args Args) error {
		keys, fromLast, count, err := parseMultiPop(family, args)
		if err != nil {
			return err
		}
		return popFirst(x, family, keys, func(c *collection) { x.poppedFrom(c, c.pop(count, fromLast)) })
	}
}

func parseMultiPop(family kind, args Args) (keys Args, fromLast bool, count int64, err error) {
	n, err := parseAtLeast(args[1], 1, "numkeys should be greater than 0")
	if err != nil {
		return nil, false, 0, err
	} else if n >= int64(len(args)-2) {
		return nil, false, 0, ErrSyntax
	}
	keys, rest, count := args[2:2+n], args[2+n:], 1
	if family == listKind {
		fromLast, err = parseEither(rest[0], "left", "right")
	} else {
		fromLast, err = parseEither(rest[0], "min", "max")
	}
	if err == nil && len(rest) > 2 && Is(rest[1], "count") {
		count, err = parseAtLeast(rest[2], 1, "count should be greater than 0")
		rest = rest[2:]
	}
	if err == nil && len(rest) > 1 {
		err = ErrSyntax
	}
	return keys, fromLast, count, err
}

// popFirst pops from the first of some keys that exists, or else replies nil.
func popFirst(x *request, family kind, keys Args, pop func(*collection)) error {
	for _, key := range keys {
		c, err := x.open(key, family)
		if err != nil {
			return err
		}
		if c.exists() {
			pop(c)
			return c.commit()
		}
	}
	return x.nullArray()
}

func (x *request) poppedFrom(c *collection, items Args) {
	x.out = resp.AppendArray(resp.AppendBulk(resp.AppendArray(x.out, 2), c.name), len(items))
	for _, item := range items {
		if c.family == listKind {
			_ = x.bulk(item)
		} else {
			x.out = resp.AppendBulk(resp.AppendArray(x.out, 2), item[scoreLen:])
			_ = x.double(scoreOf(item).float())
		}
	}
}

func (x *request) double(f float64) error {
	x.out = x.proto.AppendDouble(x.out, f)
	return nil
}

func (x *request) nullArray() error {
	x.out = x.proto.AppendNilArray(x.out)
	return nil
}
