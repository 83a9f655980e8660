package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A script is sent to the shards of the keys that it has declared. If it comes to a key of another tag, it has strayed:
// its whole request changes nothing, and whoever sent that runs it again as a computed one, which may use any key.

// errStrayed is no script's own reply, since a script's errors end before a NUL. No client sees it.
// Gateways compare its bytes, so the words stay as release 0.9 has them.
const errStrayed resp.Error = "CROSSSLOT A script may use only keys that share a hash tag with those in KEYS, until all nodes and gateways are upgraded\x00"

var strayedReply = resp.AppendError(nil, errStrayed)

// Strayed reports whether the whole reply to a body or a share says that a script has strayed. In a Prefix body it is the first command's.
func Strayed(reply []byte) bool { return bytes.Equal(reply, strayedReply) }

// tether holds a running script to the tags of its declared keys.
type tether struct {
	on bool
	// tags are sorted.
	tags []uint64
}

func (t *tether) tie(keys Args) {
	t.on, t.tags = true, t.tags[:0]
	for _, key := range keys {
		t.tags = append(t.tags, cluster.Hash(key))
	}
	slices.Sort(t.tags)
}

// check returns an error if a request may not use a tag.
func (t *tether) check(x *request, tag uint64) error {
	if !t.on {
		return nil
	} else if _, declared := slices.BinarySearch(t.tags, tag); declared {
		return nil
	}
	x.refused = errStrayed
	return x.refused
}
