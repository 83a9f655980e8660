package keyspace

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// ErrStrayed is no script's own reply, since a script's errors end before a NUL. No client sees it.
// Gateways compare its bytes, so the words stay as release 0.9 has them.
const ErrStrayed resp.Error = "CROSSSLOT A script may use only keys that share a hash tag with those in KEYS, until all nodes and gateways are upgraded\x00"

// tether holds a running script to the tags of its declared keys.
type tether struct {
	on bool
	// tags are sorted.
	tags []uint64
}

// Tied reports whether the request is between Tie and Untie.
func (x *Access) Tied() bool { return x.tether.on }

// Untie ends what Tie began.
func (x *Access) Untie() { x.tether.on = false }

// Tie holds the request to the tags of some keys. Loading a head of any other tag refuses it with ErrStrayed.
func (x *Access) Tie(keys [][]byte) {
	t := &x.tether
	t.on, t.tags = true, t.tags[:0]
	for _, key := range keys {
		t.tags = append(t.tags, cluster.Hash(key))
	}
	slices.Sort(t.tags)
}

// check returns an error if a request may not use a tag.
func (t *tether) check(x *Access, tag uint64) error {
	if !t.on {
		return nil
	} else if _, declared := slices.BinarySearch(t.tags, tag); declared {
		return nil
	}
	x.Refused = ErrStrayed
	return x.Refused
}
