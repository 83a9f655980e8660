package follow

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// A hash whose fields expire changes even while its source takes no writes. So two digests of it may never agree, and a new
// copy would bring back the fields that the follower deletes meanwhile. A cut-over compares such a hash field by field.

// compareInPages settles such hashes, and the large hashes, sets and lists, which are followed exactly and need no new copy.
func (c *comparison) compareInPages(ctx context.Context) error {
	var keys []key
	for k, d := range c.inexact {
		if d.kind != command.StreamEntry && d.kind != command.SortedSetEntry && d.kind != command.StringEntry {
			keys = append(keys, k)
		}
	}
	for k, s := range c.suspects {
		if s.theirs.fieldExpiry != 0 {
			keys = append(keys, k)
		}
	}
	for _, k := range keys {
		if same, err := c.compareMembers(ctx, k); err != nil {
			return err
		} else if !same {
			return fmt.Errorf("the two sides differ in %v, or it changed while it was compared", k)
		}
		delete(c.inexact, k)
		delete(c.suspects, k)
	}
	return nil
}

func (c *comparison) compareMembers(ctx context.Context, k key) (same bool, err error) {
	var theirs command.Entry
	master := c.families[c.partOf[k.slot()]].master.conn
	if err := master.dump([]key{k}, func(_ key, e *command.Entry) error { theirs = *e; return nil }); err != nil {
		return false, err
	}
	ours, err := c.to.fetchInPages(ctx, k, nil)
	if err != nil {
		return false, err
	} else if digestOf(&theirs).matches(digestOf(&ours)) {
		return true, nil
	}
	after, err := master.standing()
	return err == nil && sameFields(&theirs, &ours, float64(after.micros/1000)), err
}

type field struct {
	value  []byte
	expiry float64
}

// fieldsOf returns nil unless the entry is a hash.
func fieldsOf(e *command.Entry) map[string]field {
	if e.Kind != command.HashEntry && e.Kind != command.TimedHashEntry {
		return nil
	}
	fields := map[string]field{}
	for m := range slices.Chunk(e.Values, e.Kind.Stride()) {
		f := field{value: m[1]}
		if len(m) > 2 {
			f.expiry = float64(command.ValueTime(m[2]))
		}
		fields[string(m[0])] = f
	}
	return fields
}

// sameFields reports whether two entries are the same hash, but for fields that one lacks and that have expired by now.
func sameFields(a, b *command.Entry, now float64) bool {
	within := func(some, others map[string]field) bool {
		for name, f := range some {
			if other, found := others[name]; !found && (f.expiry == 0 || f.expiry > now) {
				return false
			} else if found && (!bytes.Equal(f.value, other.value) || !near(f.expiry, other.expiry)) {
				return false
			}
		}
		return some != nil
	}
	first, second := fieldsOf(a), fieldsOf(b)
	return near(float64(a.Expiry), float64(b.Expiry)) && within(first, second) && within(second, first)
}
