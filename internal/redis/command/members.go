package command

import (
	"cmp"
	"math"
	"math/rand/v2"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file has the commands that several families of collections share.

func countMembers(x *Request, c *keyspace.Collection, _ Args) error { return x.Integer(int64(c.Len())) }

func removeMembers(x *Request, c *keyspace.Collection, args Args) error {
	var removed int64
	err := ForEach(x, args[2:], func(name []byte) error {
		if c.Unset(name) {
			removed++
		}
		return nil
	})
	return cmp.Or(err, x.Integer(removed))
}

func hasMember(x *Request, c *keyspace.Collection, args Args) error {
	_, exists := c.Get(args[2])
	return x.Boolean(exists)
}

// eachName replies with an array, with an item from answer for each name.
func (x *Request) eachName(names Args, answer func(name []byte) error) error {
	x.Out = resp.AppendArray(x.Out, len(names))
	return ForEach(x, names, answer)
}

// scanMembers returns HSCAN, SSCAN or ZSCAN.
func scanMembers(family keyspace.Kind) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		cursor, err := parseCursor(args[2])
		if err != nil {
			return err
		}
		return x.With(args[1], family, func(c *keyspace.Collection) error {
			o, err := parseScanOptions(args[3:], family)
			if err != nil && c.Exists() {
				return err
			}
			x.scanPage(c, uint32(min(cursor, math.MaxUint32)), &o)
			return nil
		})
	}
}

func (x *Request) scanPage(c *keyspace.Collection, from uint32, o *scanOptions) {
	var (
		found               []byte
		items, seen, passed int
		last, next          uint32
	)
	stop := x.Work + keyspace.MaxWork/4
	// A page ends only between positions. It may be empty, since rows that are no members also fill it.
	reach := func(position uint32) bool {
		if position != last && seen+passed > 0 && (seen >= o.count || passed >= keyspace.StepKeys || len(found) > keyspace.ScanBytes || x.Work > stop) {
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
	c.ScanBetween(uint64(from), keyspace.Positions, func(position uint32, name, value []byte) bool {
		if !reach(position) {
			return false
		}
		if seen++; !x.Match(o.pattern, name) {
			return true
		}
		found, items = resp.AppendBulk(found, name), items+1
		switch {
		case o.namesOnly:
		case c.Family == keyspace.HashKind:
			found, items = resp.AppendBulk(found, value), items+1
		case c.Family == keyspace.SortedSetKind:
			found, items = resp.RESP2.AppendDouble(found, keyspace.ScoreOf(value).Float()), items+1
		}
		return true
	}, pass)
	x.Out = append(appendPage(x.Out, uint64(next), items), found...)
}

// startPairs starts a reply of n members. With their values, RESP3 nests each.
func (x *Request) startPairs(n int, withValues bool) {
	if withValues && x.proto == resp.RESP2 {
		n *= 2
	}
	x.Out = resp.AppendArray(x.Out, n)
}

func (x *Request) pair(family keyspace.Kind, m keyspace.Member, withValues bool) {
	if withValues && x.proto == resp.RESP3 {
		x.Out = resp.AppendArray(x.Out, 2)
	}
	switch x.Out = resp.AppendBulk(x.Out, m.Name); {
	case !withValues:
	case family == keyspace.SortedSetKind:
		_ = x.double(keyspace.ScoreOf(m.Value).Float())
	default:
		_ = x.Bulk(m.Value)
	}
}

// randomMembers returns HRANDFIELD, SRANDMEMBER or ZRANDMEMBER, with the word that asks for values.
func randomMembers(family keyspace.Kind, with string) func(*Request, Args) error {
	return func(x *Request, args Args) (err error) {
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
			} else if count < -keyspace.MaxWork {
				return keyspace.PastLimit("value is out of range")
			}
		}
		return x.With(args[1], family, func(c *keyspace.Collection) error {
			picks := c.Sample(x.Random(), count)
			if len(args) > 2 {
				x.startPairs(len(picks), withValues)
			} else if len(picks) == 0 {
				return x.null()
			}
			for i := 0; i < len(picks) && x.Exceeded() == nil; i++ {
				x.pair(family, picks[i], withValues)
			}
			return nil
		})
	}
}

// Random returns a source that differs from call to call, yet replays from a seed.
func (x *Request) Random() *rand.Rand {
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
	return func(c *keyspace.Collection) (int, int) {
		n, lo, hi := int64(c.Ordered()), lo, hi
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
type ranker func(*keyspace.Collection) (lo, hi int)

// multiPop returns LMPOP or ZMPOP, with the words for the two ends.
func multiPop(family keyspace.Kind) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		keys, fromLast, count, err := parseMultiPop(family, args)
		if err != nil {
			return err
		}
		return popFirst(x, family, keys, func(c *keyspace.Collection) { x.poppedFrom(c, c.Pop(count, fromLast)) })
	}
}

func parseMultiPop(family keyspace.Kind, args Args) (keys Args, fromLast bool, count int64, err error) {
	n, err := parseAtLeast(args[1], 1, "numkeys should be greater than 0")
	if err != nil {
		return nil, false, 0, err
	} else if n >= int64(len(args)-2) {
		return nil, false, 0, ErrSyntax
	}
	keys, rest, count := args[2:2+n], args[2+n:], 1
	if family == keyspace.ListKind {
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
func popFirst(x *Request, family keyspace.Kind, keys Args, pop func(*keyspace.Collection)) error {
	for _, key := range keys {
		c, err := x.Open(key, family)
		if err != nil {
			return err
		}
		if c.Exists() {
			pop(c)
			return c.Commit()
		}
	}
	return x.nullArray()
}

func (x *Request) poppedFrom(c *keyspace.Collection, items Args) {
	x.Out = resp.AppendArray(resp.AppendBulk(resp.AppendArray(x.Out, 2), c.Name), len(items))
	for _, item := range items {
		if c.Family == keyspace.ListKind {
			_ = x.Bulk(item)
		} else {
			x.Out = resp.AppendBulk(resp.AppendArray(x.Out, 2), item[keyspace.ScoreLen:])
			_ = x.double(keyspace.ScoreOf(item).Float())
		}
	}
}

func (x *Request) double(f float64) error {
	x.Out = x.proto.AppendDouble(x.Out, f)
	return nil
}

func (x *Request) nullArray() error {
	x.Out = x.proto.AppendNilArray(x.Out)
	return nil
}

// onCollection adapts a command whose first argument is a collection's key.
func onCollection(family keyspace.Kind, run func(*Request, *keyspace.Collection, Args) error) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		return x.With(args[1], family, func(c *keyspace.Collection) error { return run(x, c, args) })
	}
}
