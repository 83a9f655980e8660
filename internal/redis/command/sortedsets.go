package command

import (
	"bytes"
	"math"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func scored(item []byte) keyspace.Member {
	return keyspace.Member{Name: item[keyspace.ScoreLen:], Value: item[:keyspace.ScoreLen]}
}

type zaddOptions struct{ nx, xx, gt, lt, ch, incr bool }

// parse returns the scores and members that follow the options.
func (o *zaddOptions) parse(rest Args) (Args, error) {
	for ; len(rest) > 0; rest = rest[1:] {
		if !setFlag(rest[0], []string{"nx", "xx", "gt", "lt", "ch", "incr"}, &o.nx, &o.xx, &o.gt, &o.lt, &o.ch, &o.incr) {
			break
		}
	}
	switch {
	case len(rest) == 0 || len(rest)%2 != 0:
		return nil, ErrSyntax
	case o.nx && o.xx:
		return nil, Errorf("XX and NX options at the same time are not compatible")
	case (o.nx && (o.gt || o.lt)) || (o.gt && o.lt):
		return nil, Errorf("GT, LT, and/or NX options at the same time are not compatible")
	case o.incr && len(rest) > 2:
		return nil, Errorf("INCR option supports a single increment-element pair")
	}
	return rest, nil
}

// zadd returns ZADD, or with incr ZINCRBY.
func zadd(incr bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		o := zaddOptions{incr: incr}
		pairs, err := o.parse(args[2:])
		if err != nil {
			return err
		}
		scores := make([]float64, len(pairs)/2)
		for i := range scores {
			var ok bool
			if scores[i], ok = x.parseScore(pairs[2*i]); !ok {
				return errNotFloat
			}
		}
		return x.With(args[1], keyspace.SortedSetKind, func(c *keyspace.Collection) error { return o.apply(x, c, pairs, scores) })
	}
}

func (o *zaddOptions) apply(x *Request, c *keyspace.Collection, pairs Args, scores []float64) error {
	var count int64
	for ; len(pairs) > 0 && x.Exceeded() == nil; pairs, scores = pairs[2:], scores[1:] {
		f := scores[0]
		was, exists := c.Score(pairs[1])
		if (exists && o.nx) || (!exists && o.xx) {
			continue
		}
		old := was.Float()
		if exists && o.incr {
			if f += old; math.IsNaN(f) {
				return Errorf("resulting score is not a number (NaN)")
			}
		}
		if exists && ((o.gt && f <= old) || (o.lt && f >= old)) {
			continue
		}
		if err := c.SetScore(pairs[1], keyspace.ToScore(f)); err != nil {
			return err
		}
		if o.incr {
			return x.double(f)
		}
		if !exists || (o.ch && f != old) {
			count++
		}
	}
	if o.incr {
		return x.null()
	}
	return x.Integer(count)
}

func (x *Request) scoreOrNull(c *keyspace.Collection, name []byte) error {
	if s, ok := c.Score(name); ok {
		return x.double(s.Float())
	}
	return x.null()
}

func zscore(x *Request, c *keyspace.Collection, args Args) error { return x.scoreOrNull(c, args[2]) }

func zmscore(x *Request, c *keyspace.Collection, args Args) error {
	return x.eachName(args[2:], func(name []byte) error { return x.scoreOrNull(c, name) })
}

func zrank(name string, reverse bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		withScore := len(args) == 4
		if len(args) > 4 {
			return ArityError(name)
		}
		if withScore && !Is(args[3], "withscore") {
			return ErrSyntax
		}
		return x.With(args[1], keyspace.SortedSetKind, func(c *keyspace.Collection) error {
			s, ok := c.Score(args[2])
			switch {
			case !ok && withScore:
				return x.nullArray()
			case !ok:
				return x.null()
			}
			rank := c.RankOf(s.Item(args[2]))
			if reverse {
				rank = c.Ordered() - 1 - rank
			}
			if !withScore {
				return x.Integer(int64(rank))
			}
			x.Out = resp.AppendInt(resp.AppendArray(x.Out, 2), int64(rank))
			return x.double(s.Float())
		})
	}
}

func zpop(highest bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		count, err := parseCount(args[2:])
		if err != nil {
			return err
		}
		return x.With(args[1], keyspace.SortedSetKind, func(c *keyspace.Collection) error {
			items := c.Pop(count, highest)
			if len(args) > 2 || len(items) == 0 || x.proto == resp.RESP2 {
				x.startPairs(len(items), true) // else the one pair is the reply
			}
			for _, item := range items {
				x.pair(keyspace.SortedSetKind, scored(item), true)
			}
			return nil
		})
	}
}

// rangeKind says what the two ends of a range are.
type rangeKind int

const (
	anyRange rangeKind = iota // as the options say
	byRank
	byScore
	byLex
)

// A bound reports whether an item sorts before one end of a range.
type bound func(item []byte) bool

func (x *Request) parseScoreBound(arg []byte, upper bool) (bound, error) {
	text, exclusive := bytes.CutPrefix(arg, []byte("("))
	f, ok := x.parseLooseScore(text)
	if !ok {
		return nil, Errorf("min or max is not a float")
	}
	s, takesEqual := keyspace.ToScore(f), upper != exclusive
	return func(item []byte) bool {
		return keyspace.ScoreOf(item) < s || (takesEqual && keyspace.ScoreOf(item) == s)
	}, nil
}

func parseLexBound(arg []byte, upper bool) (bound, error) {
	switch {
	case Is(arg, "-") || Is(arg, "+"):
		return func([]byte) bool { return arg[0] == '+' }, nil
	case len(arg) == 0 || (arg[0] != '(' && arg[0] != '['):
		return nil, Errorf("min or max not valid string range item")
	}
	takesEqual := upper != (arg[0] == '(')
	return func(item []byte) bool {
		order := bytes.Compare(item[keyspace.ScoreLen:], arg[1:])
		return order < 0 || (takesEqual && order == 0)
	}, nil
}

func (k rangeKind) parse(x *Request, low, high []byte) (ranker, error) {
	parseBound := x.parseScoreBound
	switch k {
	case byRank:
		return parseRanks(low, high)
	case byLex:
		parseBound = parseLexBound
	}
	beforeStart, err := parseBound(low, false)
	if err != nil {
		return nil, err
	}
	beforeEnd, err := parseBound(high, true)
	return func(c *keyspace.Collection) (lo, hi int) {
		lo = c.Rank(beforeStart)
		return lo, max(lo, c.Rank(beforeEnd))
	}, err
}

// countRange returns ZCOUNT and ZLEXCOUNT, or with remove the ZREMRANGE commands.
func countRange(k rangeKind, remove bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		ranks, err := k.parse(x, args[2], args[3])
		if err != nil {
			return err
		}
		return x.With(args[1], keyspace.SortedSetKind, func(c *keyspace.Collection) error {
			lo, hi := ranks(c)
			if remove {
				c.RemoveRanks(lo, hi)
			}
			return x.Integer(int64(hi - lo))
		})
	}
}

// rangeQuery is a ZRANGE or one of its kin.
type rangeQuery struct {
	kind                       rangeKind
	reverse, withScores, store bool
	offset, limit              int64 // a negative limit is none
}

func (q *rangeQuery) parseOptions(rest Args) (err error) {
	free := q.kind == anyRange
	for q.limit = -1; len(rest) > 0; rest = rest[1:] {
		switch word := rest[0]; {
		case !q.store && Is(word, "withscores"):
			q.withScores = true
		case len(rest) > 2 && Is(word, "limit"):
			if q.offset, err = parseInt(rest[1]); err != nil {
				return err
			}
			if q.limit, err = parseInt(rest[2]); err != nil {
				return err
			}
			rest = rest[2:]
		case free && !q.reverse && Is(word, "rev"):
			q.reverse = true
		case q.kind == anyRange && Is(word, "byscore"):
			q.kind = byScore
		case q.kind == anyRange && Is(word, "bylex"):
			q.kind = byLex
		default:
			return ErrSyntax
		}
	}
	switch q.kind = max(q.kind, byRank); {
	case q.kind == byRank && q.limit != -1:
		return Errorf("syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	case q.kind == byLex && q.withScores:
		return Errorf("syntax error, WITHSCORES not supported in combination with BYLEX")
	}
	return nil
}

// narrow turns the ranks of the whole range into those of the reply.
func (q *rangeQuery) narrow(lo, hi, total int) (int, int) {
	switch {
	case q.kind == byRank && q.reverse:
		return total - hi, total - lo
	case q.kind == byRank:
		return lo, hi
	case q.offset < 0 || q.offset >= int64(hi-lo):
		return 0, 0
	}
	skip := int(q.offset)
	n := hi - lo - skip
	if q.limit >= 0 {
		n = int(min(int64(n), q.limit))
	}
	if q.reverse {
		return hi - skip - n, hi - skip
	}
	return lo + skip, lo + skip + n
}

func zrange(preset rangeQuery) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		q, rest := preset, args[1:]
		if q.store {
			rest = rest[1:]
		}
		if err := q.parseOptions(rest[3:]); err != nil {
			return err
		}
		low, high := rest[1], rest[2]
		if q.reverse && q.kind != byRank {
			low, high = high, low
		}
		ranks, err := q.kind.parse(x, low, high)
		if err != nil {
			return err
		}
		return x.With(rest[0], keyspace.SortedSetKind, func(c *keyspace.Collection) error {
			lo, hi := ranks(c)
			if lo, hi = q.narrow(lo, hi, c.Ordered()); q.store {
				return x.storeSorted(args[1], c.Slice(lo, hi, false))
			}
			x.startPairs(hi-lo, q.withScores)
			c.Each(lo, hi, q.reverse, func(item []byte) bool {
				x.pair(keyspace.SortedSetKind, scored(item), q.withScores)
				return true
			})
			return nil
		})
	}
}

// storeSorted replaces a key with a sorted set, and replies with its size.
func (x *Request) storeSorted(key []byte, items Args) error {
	c, err := x.Create(key, keyspace.SortedSetKind)
	for i := 0; err == nil && i < len(items); i++ {
		err = c.SetScore(items[i][keyspace.ScoreLen:], keyspace.ScoreOf(items[i]))
	}
	if err != nil {
		return err
	}
	_ = x.Integer(int64(len(items)))
	return c.Commit()
}
