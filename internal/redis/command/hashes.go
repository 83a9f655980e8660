package command

import (
	"strconv"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// setFields returns HSET, or HMSET.
func setFields(name string) func(*Request, Args) error {
	return func(x *Request, args Args) error {
		if len(args)%2 != 0 {
			return ArityError(name)
		}
		return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
			var added int64
			for i := 2; i < len(args); i += 2 {
				if isNew, err := c.Set(args[i], args[i+1]); err != nil {
					return err
				} else if isNew {
					added++
				}
				c.Unscore(args[i])
			}
			if name == "hmset" {
				return x.OK()
			}
			return x.Integer(added)
		})
	}
}

func hsetnx(x *Request, c *keyspace.Collection, args Args) (err error) {
	_, exists := c.Get(args[2])
	if !exists {
		_, err = c.Set(args[2], args[3])
	}
	_ = x.Boolean(!exists)
	return err
}

func hget(x *Request, c *keyspace.Collection, args Args) error { return x.bulkOrNull(c.Get(args[2])) }

func hstrlen(x *Request, c *keyspace.Collection, args Args) error {
	value, _ := c.Get(args[2])
	return x.Integer(int64(len(value)))
}

func hmget(x *Request, c *keyspace.Collection, args Args) error {
	return x.eachName(args[2:], func(field []byte) error { return x.bulkOrNull(c.Get(field)) })
}

// hlist returns HKEYS, HVALS or HGETALL.
func hlist(names, values bool) func(*Request, Args) error {
	return onCollection(keyspace.HashKind, func(x *Request, c *keyspace.Collection, _ Args) error {
		if names && values {
			x.Out = x.proto.AppendMap(x.Out, c.Len())
		} else {
			x.Out = resp.AppendArray(x.Out, c.Len())
		}
		c.Scan(func(_ uint32, field, value []byte) bool {
			if names {
				x.Out = resp.AppendBulk(x.Out, field)
			}
			if values {
				x.Out = resp.AppendBulk(x.Out, value)
			}
			return true
		})
		return nil
	})
}

func hincrby(x *Request, args Args) error {
	by, err := parseInt(args[3])
	if err != nil {
		return err
	}
	return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
		old, exists := c.Get(args[2])
		sum, err := addInt(old, exists, by, resp.Error("ERR hash value is not an integer"))
		if err == nil {
			_, err = c.Set(args[2], strconv.AppendInt(nil, sum, 10))
		}
		_ = x.Integer(sum)
		return err
	})
}

func hincrbyfloat(x *Request, args Args) error {
	by, ok := parseFloat(args[3])
	if !ok {
		return errNotFloat
	}
	if by.IsInf() {
		return Errorf("value is NaN or Infinity")
	}
	return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
		old, exists := c.Get(args[2])
		sum, err := x.addFloat(old, exists, by, resp.Error("ERR hash value is not a float"))
		if err == nil {
			_, err = c.Set(args[2], sum)
		}
		_ = x.Bulk(sum)
		return err
	})
}

func hgetdel(x *Request, args Args) error {
	fields, err := parseFields(args[3:], 1, errNumFields)
	if err != nil {
		return err
	}
	return x.With(args[1], keyspace.HashKind, func(c *keyspace.Collection) error {
		return x.eachName(fields, func(field []byte) error {
			_ = x.bulkOrNull(c.Get(field))
			c.Unset(field)
			return nil
		})
	})
}
