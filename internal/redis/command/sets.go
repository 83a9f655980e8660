package command

import (
	"bytes"
	"cmp"
)

// add adds a member to a set. One that is there already is no change, for WATCH.
func (c *collection) add(name []byte) (added bool, err error) {
	if _, exists := c.get(name); exists {
		return false, nil
	}
	return c.set(name, nil)
}

func sadd(x *request, c *collection, args Args) error {
	var added int64
	err := forEach(x, args[2:], func(name []byte) error {
		isNew, err := c.add(name)
		if isNew {
			added++
		}
		return err
	})
	return cmp.Or(err, x.integer(added))
}

func smembers(x *request, c *collection, _ Args) error {
	x.out = x.proto.AppendSet(x.out, c.len())
	c.scan(func(_ uint32, name, _ []byte) bool { return x.bulk(name) == nil })
	return nil
}

func smismember(x *request, c *collection, args Args) error {
	return x.eachName(args[2:], func(name []byte) error {
		_, exists := c.get(name)
		return x.boolean(exists)
	})
}

func spop(x *request, args Args) error {
	count, err := parseCount(args[2:])
	if err != nil {
		return err
	}
	return x.with(args[1], setKind, func(c *collection) error {
		picks := c.sample(count)
		if len(args) > 2 {
			x.out = x.proto.AppendSet(x.out, len(picks))
		} else if len(picks) == 0 {
			return x.null()
		}
		if len(picks) > 0 && len(picks) == c.len() {
			c.clear()
		}
		return forEach(x, picks, func(m member) error {
			if c.rows[valuePart] > 0 { // the draw has read the row, so it need not be looked up
				c.deleteRow(valuePart, m.name, 0)
				c.changed = true
			} else {
				c.unset(m.name)
			}
			return x.bulk(m.name)
		})
	})
}

func smove(x *request, from *collection, args Args) error {
	name := args[3]
	if !from.exists() || bytes.Equal(args[1], args[2]) {
		_, exists := from.get(name)
		return x.boolean(exists)
	}
	return x.with(args[2], setKind, func(to *collection) (err error) {
		moved := from.unset(name)
		if moved {
			_, err = to.add(name)
		}
		_ = x.boolean(moved)
		return err
	})
}
