package command

import (
	"bytes"
	"math"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// The two ends of a list.
const left, right = false, true

func (c *collection) push(element []byte, atRight bool) {
	if atRight {
		c.insert(c.ordered(), element)
	} else {
		c.insert(0, element)
	}
}

// push returns LPUSH or RPUSH, or without create their X forms.
func push(atRight, create bool) func(*request, Args) error {
	return onCollection(listKind, func(x *request, c *collection, args Args) error {
		if create || c.exists() {
			for i := 2; i < len(args) && x.exceeded() == nil; i++ {
				c.push(args[i], atRight)
			}
		}
		return x.integer(int64(c.ordered()))
	})
}

func pop(name string, atRight bool) func(*request, Args) error {
	return func(x *request, args Args) error {
		if len(args) > 3 {
			return ArityError(name)
		}
		count, err := parseCount(args[2:])
		if err != nil {
			return err
		}
		return x.with(args[1], listKind, func(c *collection) error {
			switch {
			case !c.exists() && len(args) == 2:
				return x.null()
			case !c.exists():
				return x.nullArray()
			}
			elements := c.pop(count, atRight)
			if len(args) == 3 {
				x.out = resp.AppendArray(x.out, len(elements))
			}
			for _, element := range elements {
				_ = x.bulk(element)
			}
			return nil
		})
	}
}

// index reads a list's index, and reports whether there is an element.
func (c *collection) index(arg []byte) (rank int, ok bool, err error) {
	i, err := parseInt(arg)
	n := int64(c.ordered())
	if i < 0 {
		i += n
	}
	return int(i), 0 <= i && i < n, err
}

func lindex(x *request, c *collection, args Args) error {
	i, ok, err := c.index(args[2])
	switch {
	case err != nil && c.exists():
		return err
	case !ok:
		return x.null()
	}
	return x.bulk(c.at(i))
}

func lset(x *request, c *collection, args Args) error {
	i, ok, err := c.index(args[2])
	switch {
	case !c.exists():
		return errNoKey
	case err != nil:
		return err
	case !ok:
		return Errorf("index out of range")
	}
	c.insert(i, args[3])
	c.cut(i+1, i+2)
	return x.ok()
}

// onListRange adapts a command that takes a key and two indexes.
func onListRange(run func(x *request, c *collection, lo, hi int) error) func(*request, Args) error {
	return func(x *request, args Args) error {
		ranks, err := parseRanks(args[2], args[3])
		if err != nil {
			return err
		}
		return x.with(args[1], listKind, func(c *collection) error {
			lo, hi := ranks(c)
			return run(x, c, lo, hi)
		})
	}
}

func lrange(x *request, c *collection, lo, hi int) error {
	x.out = resp.AppendArray(x.out, hi-lo)
	c.each(lo, hi, false, func(element []byte) bool { return x.bulk(element) == nil })
	return nil
}

func ltrim(x *request, c *collection, lo, hi int) error {
	if c.ordered()-(hi-lo) <= eagerRows || !c.rebuildFrom(rankRange{lo, hi}) {
		c.removeRanks(hi, c.ordered())
		c.removeRanks(0, lo)
	}
	return x.ok()
}

// find visits the indexes of an element among up to n from one end.
func (c *collection) find(element []byte, n int64, fromRight bool, visit func(index int) bool) {
	lo, hi := c.edge(n, fromRight)
	index, step := lo-1, 1
	if fromRight {
		index, step = hi, -1
	}
	c.each(lo, hi, fromRight, func(other []byte) bool {
		index += step
		return !bytes.Equal(other, element) || visit(index)
	})
}

func linsert(x *request, args Args) error {
	after, err := parseEither(args[2], "before", "after")
	if err != nil {
		return err
	}
	return x.with(args[1], listKind, func(c *collection) error {
		at := -1
		c.find(args[3], math.MaxInt64, left, func(index int) bool { at = index; return false })
		switch {
		case !c.exists():
			return x.integer(0)
		case at < 0:
			return x.integer(-1)
		case after:
			at++
		}
		c.insert(at, args[4])
		return x.integer(int64(c.ordered()))
	})
}

func lrem(x *request, args Args) error {
	count, err := parseIntIn(args[2], -math.MaxInt64, math.MaxInt64)
	if err != nil {
		return err
	}
	return x.with(args[1], listKind, func(c *collection) error {
		var found []int
		c.find(args[3], math.MaxInt64, count < 0, func(index int) bool {
			found = append(found, index)
			x.work++
			return int64(len(found)) != max(count, -count)
		})
		slices.Sort(found)
		for _, index := range slices.Backward(found) {
			if err := x.exceeded(); err != nil {
				return err
			}
			c.cut(index, index+1)
		}
		return x.integer(int64(len(found)))
	})
}

func lpos(x *request, args Args) (err error) {
	rank, count, maxLen := int64(1), int64(-1), int64(0)
	for rest := args[3:]; len(rest) > 0; rest = rest[2:] {
		switch {
		case len(rest) == 1:
			err = ErrSyntax
		case Is(rest[0], "rank"):
			if rank, err = parseIntIn(rest[1], -math.MaxInt64, math.MaxInt64); err == nil && rank == 0 {
				err = Errorf("RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
			}
		case Is(rest[0], "count"):
			count, err = parseAtLeast(rest[1], 0, "COUNT can't be negative")
		case Is(rest[0], "maxlen"):
			maxLen, err = parseAtLeast(rest[1], 0, "MAXLEN can't be negative")
		default:
			err = ErrSyntax
		}
		if err != nil {
			return err
		}
	}
	if maxLen == 0 {
		maxLen = math.MaxInt64
	}
	return x.with(args[1], listKind, func(c *collection) error {
		var found []int
		skip := max(rank, -rank) - 1
		c.find(args[2], maxLen, rank < 0, func(index int) bool {
			if skip--; skip >= 0 {
				return true
			}
			found = append(found, index)
			x.work++
			return count == 0 || int64(len(found)) < count
		})
		if count >= 0 {
			x.out = resp.AppendArray(x.out, len(found))
		} else if len(found) == 0 {
			return x.null()
		}
		for _, index := range found {
			_ = x.integer(int64(index))
		}
		return nil
	})
}

func lmove(x *request, args Args) error {
	from, err := parseEither(args[3], "left", "right")
	if err != nil {
		return err
	}
	to, err := parseEither(args[4], "left", "right")
	if err != nil {
		return err
	}
	return x.moveElement(args[1], args[2], from, to)
}

func rpoplpush(x *request, args Args) error { return x.moveElement(args[1], args[2], right, left) }

func (x *request) moveElement(source, destination []byte, fromRight, toRight bool) error {
	return x.with(source, listKind, func(from *collection) error {
		if !from.exists() {
			return x.null()
		}
		popped := from.pop(1, fromRight)
		if err := from.err(); err != nil {
			return err
		}
		_ = x.bulk(popped[0])
		if bytes.Equal(source, destination) {
			from.push(popped[0], toRight)
			return nil
		}
		return x.with(destination, listKind, func(to *collection) error {
			to.push(popped[0], toRight)
			return nil
		})
	})
}
