package command

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file has unions, intersections and differences of sets and sorted sets.

type operation int

const (
	union operation = iota
	intersection
	difference
)

// outcome is what a command does with its result.
type outcome int

const (
	listed outcome = iota
	stored
	counted
)

// resultWork is the cost, in rows, of holding and sorting one member of a result.
const resultWork = 2

// What a result and an operand take in memory, beside their names and rows. A name is held twice.
const resultBytes, operandBytes = 128, 512

type operand struct {
	*keyspace.Collection
	weight float64
}

type result struct {
	name  []byte
	score float64
}

// algebra is one such command. Members of a plain set have the score one.
type algebra struct {
	operation
	family     keyspace.Kind
	operands   []operand
	aggregate  func(a, b float64) float64
	limit      int64 // of members, unless zero
	withScores bool
}

func notNaN(f float64) float64 {
	if math.IsNaN(f) {
		return 0
	}
	return f
}

func sum(a, b float64) float64 { return notNaN(a + b) }

func (a *algebra) open(x *Request, keys Args) error {
	for _, key := range keys {
		h, err := x.Load(key)
		if err != nil {
			return err
		}
		family := cmp.Or(h.Kind.Family(), a.family)
		if family != keyspace.SetKind && family != a.family {
			return keyspace.ErrWrongType
		}
		x.Held += operandBytes + h.Size
		a.operands = append(a.operands, operand{x.CollectionOf(&h, family), 1})
	}
	return nil
}

func (o operand) lookup(name []byte) (float64, bool) {
	if o.Family == keyspace.SetKind {
		_, ok := o.Get(name)
		return o.weight, ok
	}
	s, ok := o.Score(name)
	return o.weight * s.Float(), ok
}

func (o operand) visit(each func(name []byte, score float64) bool) {
	o.Scan(func(_ uint32, name, value []byte) bool {
		if o.Family == keyspace.SetKind {
			return each(name, o.weight)
		}
		return each(name, notNaN(o.weight*keyspace.ScoreOf(value).Float()))
	})
}

// compute reads all of every operand for a union, and otherwise all of only one.
func (a *algebra) compute(x *Request) (results []result, err error) {
	if a.operation != difference {
		slices.SortStableFunc(a.operands, func(p, q operand) int { return cmp.Compare(p.Len(), q.Len()) })
	}
	size := 0
	keep := func(name []byte, score float64) bool {
		results, size = append(results, result{bytes.Clone(name), score}), size+len(name)
		x.Work, x.Held = x.Work+resultWork, x.Held+resultBytes+2*len(name)
		return int64(len(results)) != a.limit && x.Holding(size) == nil
	}
	if a.operation == union {
		index := map[string]int{}
		for _, o := range a.operands {
			o.visit(func(name []byte, score float64) bool {
				if i, ok := index[string(name)]; ok {
					results[i].score = a.aggregate(results[i].score, score)
					return true
				}
				index[string(name)] = len(results)
				return keep(name, score)
			})
			if x.Work += 1 + len(o.Inline)/16; x.Exceeded() != nil {
				break
			}
		}
	} else {
		a.operands[0].visit(func(name []byte, score float64) bool {
			for _, o := range a.operands[1:] {
				other, ok := o.lookup(name)
				if err := x.Exceeded(); err != nil || ok != (a.operation == intersection) {
					return err == nil
				}
				if ok {
					score = a.aggregate(score, other)
				}
			}
			return keep(name, score)
		})
	}
	for _, o := range a.operands {
		err = cmp.Or(err, o.Err())
	}
	return results, err
}

// finish computes the result and replies. The destination is only for one that is stored.
func (a *algebra) finish(x *Request, to outcome, destination []byte) error {
	results, err := a.compute(x)
	switch {
	case err != nil:
		return err
	case to == counted:
		return x.Integer(int64(len(results)))
	case a.family == keyspace.SortedSetKind:
		items := make(Args, len(results))
		for i, r := range results {
			items[i] = keyspace.ToScore(r.score).Item(r.name)
		}
		if slices.SortFunc(items, bytes.Compare); to == stored {
			return x.storeSorted(destination, items)
		}
		x.startPairs(len(items), a.withScores)
		for _, item := range items {
			x.pair(keyspace.SortedSetKind, scored(item), a.withScores)
		}
		return nil
	case to == listed:
		x.Out = x.proto.AppendSet(x.Out, len(results))
		for _, r := range results {
			_ = x.Bulk(r.name)
		}
		return nil
	}
	c, err := x.Create(destination, keyspace.SetKind)
	for i := 0; err == nil && i < len(results); i++ {
		_, err = c.Set(results[i].name, nil)
	}
	if err != nil {
		return err
	}
	_ = x.Integer(int64(len(results)))
	return c.Commit()
}

// combineSets returns SUNION and its kin, but for SINTERCARD.
func combineSets(op operation, to outcome) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		a, keys := algebra{operation: op, family: keyspace.SetKind, aggregate: sum}, args[1:]
		if to == stored {
			keys = keys[1:]
		}
		if err := a.open(x, keys); err != nil {
			return err
		}
		return a.finish(x, to, args[1])
	}
}

func sintercard(x *Request, args Args) error {
	n, err := parseAtLeast(args[1], 1, "numkeys should be greater than 0")
	if err != nil {
		return err
	}
	if n > int64(len(args)-2) {
		return Errorf("Number of keys can't be greater than number of args")
	}
	a := algebra{operation: intersection, family: keyspace.SetKind, aggregate: sum}
	if err := a.parseOptions(x, args[2+n:], counted); err != nil {
		return err
	}
	if err := a.open(x, args[2:2+n]); err != nil {
		return err
	}
	return a.finish(x, counted, nil)
}

// combineSorted returns ZUNION and its kin.
func combineSorted(name string, op operation, to outcome) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		rest := args[1:]
		if to == stored {
			rest = rest[1:]
		}
		n, err := parseInt(rest[0])
		switch {
		case err != nil:
			return err
		case n < 1:
			return Errorf("at least 1 input key is needed for '%s' command", name)
		case n >= int64(len(rest)):
			return ErrSyntax
		}
		a := algebra{operation: op, family: keyspace.SortedSetKind, aggregate: sum}
		if err := a.open(x, rest[1:1+n]); err != nil {
			return err
		}
		if err := a.parseOptions(x, rest[1+n:], to); err != nil {
			return err
		}
		return a.finish(x, to, args[1])
	}
}

func (a *algebra) parseOptions(x *Request, rest Args, to outcome) (err error) {
	weighs := a.operation != difference && to != counted
	for len(rest) > 0 && err == nil {
		switch word := rest[0]; {
		case weighs && len(rest) > len(a.operands) && Is(word, "weights"):
			for i := range a.operands {
				var ok bool
				if a.operands[i].weight, ok = x.parseScore(rest[1+i]); !ok {
					return resp.Error("ERR weight value is not a float")
				}
			}
			rest = rest[1+len(a.operands):]
		case weighs && len(rest) > 1 && Is(word, "aggregate"):
			a.aggregate, err = parseAggregate(rest[1])
			rest = rest[2:]
		case to == listed && Is(word, "withscores"):
			a.withScores, rest = true, rest[1:]
		case to == counted && len(rest) > 1 && Is(word, "limit"):
			a.limit, err = parseAtLeast(rest[1], 0, "LIMIT can't be negative")
			rest = rest[2:]
		default:
			err = ErrSyntax
		}
	}
	return err
}

// parseAggregate's minimum and maximum pass over a NaN, which is infinity weighed by zero.
func parseAggregate(word []byte) (func(a, b float64) float64, error) {
	if Is(word, "sum") {
		return sum, nil
	}
	greatest, err := parseEither(word, "min", "max")
	return func(a, b float64) float64 {
		if (greatest && b > a) || (!greatest && b < a) {
			return b
		}
		return a
	}, err
}
