package command

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file has the commands that make a hash's fields expire. An expired field
// reads as absent at once, and the sweep removes it later.

const errNumFields resp.Error = "ERR numfields should be greater than 0 and match the provided number of fields"

// What commands reply for each field, or TTL for a key.
const (
	replyAbsent  = -2
	replyForever = -1
	replyUnmet   = 0
	replyChanged = 1
	replyDeleted = 2
)

// parseFields reads what follows the word FIELDS: a count, and that many times step words.
func parseFields(rest Args, step int, mismatch error) (Args, error) {
	if len(rest) == 0 {
		return nil, errNumFields
	}
	n, err := parseInt(rest[0])
	if rest = rest[1:]; err == nil && (n < 1 || len(rest)%step != 0 || n != int64(len(rest)/step)) {
		err = mismatch
	}
	return rest, err
}

// cutFields returns the options before the word FIELDS, and what follows it.
func cutFields(rest Args) (options, after Args, err error) {
	at := slices.IndexFunc(rest[:len(rest)-1], func(word []byte) bool { return Is(word, "fields") })
	if at < 0 {
		return nil, nil, errNumFields
	}
	return rest[:at], rest[at+1:], nil
}

// fieldExpiry returns when a field expires, or zero for never.
func fieldExpiry(c *keyspace.Collection, field []byte) (at cluster.Millis, exists bool) {
	if _, exists = c.Get(field); !exists {
		return 0, false
	}
	s, _ := c.Score(field)
	return cluster.Millis(s), true
}

// expireField gives a field that exists an expiry, or removes it if that time has come.
func expireField(x *Request, c *keyspace.Collection, field []byte, at cluster.Millis) (reply int64, err error) {
	if at <= x.LapsedUntil() {
		c.Drop(field)
		return replyDeleted, nil
	}
	c.Changed = true
	return replyChanged, c.SetScore(field, keyspace.Score(at))
}

// parseFieldTime reads a field's lifetime, which unlike a key's may not be negative.
func (x *Request) parseFieldTime(name string, arg []byte, unit timeUnit) (cluster.Millis, error) {
	n, err := parseInt(arg)
	at, ok := x.expiryOf(n, unit)
	if err == nil && (!ok || n < 0) {
		err = expireTimeError(name)
	}
	return at, err
}

func hexpire(name string, unit timeUnit) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		options, after, err := cutFields(args[3:])
		if err != nil {
			return err
		}
		condition, err := parseExpiryCondition(options)
		if err != nil {
			return err
		}
		fields, err := parseFields(after, 1, errNumFields)
		if err != nil {
			return err
		}
		at, err := x.parseFieldTime(name, args[2], unit)
		if err != nil {
			return err
		}
		return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
			return x.eachName(fields, func(field []byte) (err error) {
				var reply int64 = replyUnmet
				if old, exists := fieldExpiry(c, field); !exists {
					reply = replyAbsent
				} else if condition.allows(old, at) {
					reply, err = expireField(x, c, field, at)
				}
				_ = x.Integer(reply)
				return err
			})
		})
	}
}

// onFields adapts a command of the form "key FIELDS n field...". It replies for
// the fields that have no expiry, and asks answer about the others.
func onFields(mismatch error, answer func(x *Request, c *keyspace.Collection, field []byte, at cluster.Millis) int64) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		fields, err := parseFields(args[3:], 1, mismatch)
		if err != nil {
			return err
		}
		return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
			return x.eachName(fields, func(field []byte) error {
				switch at, exists := fieldExpiry(c, field); {
				case !exists:
					return x.Integer(replyAbsent)
				case at == 0:
					return x.Integer(replyForever)
				default:
					return x.Integer(answer(x, c, field, at))
				}
			})
		})
	}
}

func httl(unit timeUnit) func(*Request, Args) error {
	return onFields(ErrSyntax, func(x *Request, _ *keyspace.Collection, _ []byte, at cluster.Millis) int64 {
		return x.spell(at, unit)
	})
}

func hpersist(_ *Request, c *keyspace.Collection, field []byte, _ cluster.Millis) int64 {
	c.Unscore(field)
	return replyChanged
}

var hsetexWords = []string{"nx", "xx", "fnx", "fxx", "keepttl", "ex", "px", "exat", "pxat"}

// fieldOptions are the arguments of HGETEX and HSETEX.
type fieldOptions struct {
	setOptions
	fields Args
	over   bool // the lifetime, once retime has read it
}

func parseFieldOptions(args Args, allowed []string, step int) (o fieldOptions, err error) {
	options, after, err := cutFields(args[2:])
	if err != nil {
		return o, err
	}
	if o.setOptions, err = parseSetOptions(options, allowed); err != nil {
		return o, err
	}
	o.fields, err = parseFields(after, step, errNumFields)
	return o, err
}

// retime returns what gives a field the lifetime that the options name, or else the default.
func (o *fieldOptions) retime(x *Request, c *keyspace.Collection, name, byDefault string) (func(field []byte) error, error) {
	if o.time != nil {
		at, err := x.parseFieldTime(name, o.time, timeUnits[o.lifetime])
		o.over = at <= x.LapsedUntil()
		return func(field []byte) error {
			_, err := expireField(x, c, field, at)
			return err
		}, err
	}
	persist := o.lifetime == "persist" || (o.lifetime == "" && byDefault == "persist")
	return func(field []byte) error {
		if persist {
			c.Unscore(field)
		}
		return nil
	}, nil
}

func hgetex(x *Request, args Args) error {
	o, err := parseFieldOptions(args, getexWords, 1)
	if err != nil {
		return err
	}
	return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
		retime, err := o.retime(x, c, "hgetex", "keepttl")
		if err != nil {
			return err
		}
		return x.eachName(o.fields, func(field []byte) error {
			value, exists := c.Get(field)
			if _ = x.bulkOrNull(value, exists); !exists {
				return nil
			}
			return retime(field)
		})
	})
}

func hsetex(x *Request, args Args) error {
	o, err := parseFieldOptions(args, hsetexWords, 2)
	if err != nil {
		return err
	}
	return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
		if (o.condition == "nx" && c.Exists()) || (o.condition == "xx" && !c.Exists()) {
			return x.Integer(0)
		}
		retime, err := o.retime(x, c, "hsetex", "persist")
		if err != nil {
			return err
		}
		for i := 0; i < len(o.fields) && o.fieldCondition != "" && x.Exceeded() == nil; i += 2 {
			if _, exists := c.Get(o.fields[i]); exists != (o.fieldCondition == "fxx") {
				return x.Integer(0)
			}
		}
		for pair := range slices.Chunk(o.fields, 2) {
			if err := x.Exceeded(); err != nil {
				return err
			} else if o.over {
				c.Unset(pair[0])
			} else if _, err := c.Set(pair[0], pair[1]); err != nil {
				return err
			} else if err := retime(pair[0]); err != nil {
				return err
			}
		}
		return x.Integer(1)
	})
}
