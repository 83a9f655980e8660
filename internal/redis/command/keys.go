package command

import (
	"bytes"
	"math"
	"strconv"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// timeUnit is one of the four ways in which commands spell a time.
type timeUnit struct {
	millis   int64
	absolute bool
}

var (
	seconds     = timeUnit{1000, false}
	millis      = timeUnit{1, false}
	unixSeconds = timeUnit{1000, true}
	unixMillis  = timeUnit{1, true}
)

// expiryOf reads a command's time. A lifetime of zero or less is over at once.
func (x *Request) expiryOf(n int64, u timeUnit) (at cluster.Millis, ok bool) {
	at, ok = cluster.Millis(n*u.millis), n >= math.MinInt64/u.millis
	if u.absolute {
		return keyspace.Shifted(at, x.Ahead-x.Lead), ok && n <= math.MaxInt64/u.millis
	}
	return at + x.Now, ok && n <= (math.MaxInt64-int64(x.Now))/u.millis
}

// spell is the opposite of expiryOf, for an expiry that has yet to come.
func (x *Request) spell(at cluster.Millis, u timeUnit) int64 {
	n := at - x.Now
	if u.absolute {
		n = keyspace.Shifted(at, x.Lead)
	}
	return int64((uint64(n) + uint64(u.millis/2)) / uint64(u.millis))
}

func expireTimeError(name string) error { return Errorf("invalid expire time in '%s' command", name) }

// onKey adapts a command whose first argument is a key of any type.
func onKey(run func(*Request, keyspace.Head) error) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		h, err := x.Load(args[1])
		if err != nil {
			return err
		}
		return run(x, h)
	}
}

// countKeys returns EXISTS, or DEL.
func countKeys(remove bool) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		var n int64
		for _, key := range args[1:] {
			h, err := x.Load(key)
			if err != nil {
				return err
			}
			if h.Exists() {
				if n++; remove {
					x.Remove(&h)
				}
			}
		}
		return x.Integer(n)
	}
}

func typeOf(x *Request, h keyspace.Head) error {
	x.Out = resp.AppendSimple(x.Out, h.Kind.String())
	return nil
}

func ttl(unit timeUnit) func(*Request, Args) error {
	return onKey(func(x *Request, h keyspace.Head) error {
		switch {
		case !h.Exists():
			return x.Integer(replyAbsent)
		case h.Expiry == 0:
			return x.Integer(replyForever)
		}
		return x.Integer(x.spell(h.Expiry, unit))
	})
}

func persist(x *Request, h keyspace.Head) error {
	expires := h.Exists() && h.Expiry != 0
	if expires {
		h.Expiry = 0
		x.Save(&h)
		x.NotePartial(&h)
	}
	return x.Boolean(expires)
}

// expiryCondition is the options of EXPIRE and HEXPIRE.
type expiryCondition struct{ nx, xx, gt, lt bool }

func parseExpiryCondition(options Args) (c expiryCondition, err error) {
	for _, arg := range options {
		if !setFlag(arg, []string{"nx", "xx", "gt", "lt"}, &c.nx, &c.xx, &c.gt, &c.lt) {
			return c, Errorf("Unsupported option %.128s", arg)
		}
	}
	if c.nx && (c.xx || c.gt || c.lt) {
		return c, Errorf("NX and XX, GT or LT options at the same time are not compatible")
	}
	if c.gt && c.lt {
		return c, Errorf("GT and LT options at the same time are not compatible")
	}
	return c, nil
}

// allows takes the old expiry, which is zero for never, and the new one.
func (c expiryCondition) allows(old, at cluster.Millis) bool {
	if old == 0 {
		return !c.xx && !c.gt
	}
	return !c.nx && (!c.gt || at > old) && (!c.lt || at < old)
}

func expire(name string, unit timeUnit) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		condition, err := parseExpiryCondition(args[3:])
		if err != nil {
			return err
		}
		n, err := parseInt(args[2])
		if err != nil {
			return err
		}
		at, ok := x.expiryOf(n, unit)
		if !ok {
			return expireTimeError(name)
		}
		h, err := x.Load(args[1])
		if err != nil {
			return err
		}
		if !h.Exists() || !condition.allows(h.Expiry, at) {
			return x.Integer(0)
		}
		x.SaveUntil(&h, at)
		x.NotePartial(&h)
		return x.Integer(1)
	}
}

func rename(x *Request, args Args) error {
	if _, err := x.move(args[1], args[2], true); err != nil {
		return err
	}
	return x.OK()
}

func renamenx(x *Request, args Args) error {
	moved, err := x.move(args[1], args[2], false)
	if err != nil {
		return err
	}
	return x.Boolean(moved)
}

func (x *Request) move(fromKey, toKey []byte, overwrite bool) (moved bool, err error) {
	from, to, err := x.loadBoth(fromKey, x.DB, toKey)
	switch {
	case err != nil:
		return false, err
	case !from.Exists():
		return false, errNoKey
	case bytes.Equal(fromKey, toKey) || (to.Exists() && !overwrite):
		return false, nil
	case from.Hash != to.Hash: // a collection's rows lie at its key's hash
		err = x.copyValue(&from, &to)
		x.Remove(&from)
		return true, err
	}
	x.Transfer(&from, &to)
	return true, nil
}

// The commands below have no key. Shards know them for the sake of transactions and scripts.

func ping(x *Request, args Args) error {
	switch len(args) {
	case 1:
		x.Out = resp.AppendSimple(x.Out, "PONG")
		return nil
	case 2:
		return x.Bulk(args[1])
	}
	return ArityError("ping")
}

func echo(x *Request, args Args) error { return x.Bulk(args[1]) }

func acknowledge(x *Request, _ Args) error { return x.OK() }

// timeNow is TIME, which stands still during a script, as in Valkey.
func timeNow(x *Request, _ Args) error {
	x.ToldTime = true
	m, lead := x.image(), x.Lead
	if m != nil {
		lead = m.lead
	}
	switch {
	case x.instant != 0:
	case m != nil:
		x.instant = m.tell()
	case x.Clock == nil:
		x.instant = eval.MicrosOf(x.Now)
	default:
		x.instant = x.Clock.Tell(x.Now)
	}
	date := x.instant + eval.MicrosOf(lead)
	x.Out = resp.AppendCommand(x.Out, strconv.FormatInt(int64(date/1e6), 10), strconv.FormatInt(int64(date%1e6), 10))
	return nil
}

// Removal adapts a command that only removes members. It may still add bytes, as
// when a longer member becomes the first of a node, but a full machine must take it.
func Removal(run func(*Request, Args) error) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		before, stored := x.AddedBytes-x.ExcusedBytes, x.StoredBytes
		err := run(x, args)
		x.ExcusedBytes, x.StoredBytes = max(x.ExcusedBytes, x.AddedBytes-before), stored
		return err
	}
}

// retiming adapts a command that sets the lifetimes of fields. With one that has passed it is a removal.
func retiming(run func(*Request, Args) error) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		added, stored := x.AddedBytes, x.StoredBytes
		err := run(x, args)
		if x.AddedBytes < added {
			x.StoredBytes = stored
		}
		return err
	}
}
