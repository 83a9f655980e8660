package command

import (
	"bytes"
	"slices"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A script is sent to the shards of the keys that it has declared. If it comes to a key of another tag, it has strayed:
// its whole request changes nothing, and whoever sent that runs it again as a computed one, which may use any key.

// MayStray reports whether the command can come to keys that it does not name: a script, a SORT with patterns, or a ONCE that carries either.
func (s *Spec) MayStray() bool { return s.Has(Script|Wraps) || s.isSort() }

func (s *Spec) isSort() bool { return s.Name == "sort" || s.Name == "sort_ro" }

// reachesEveryTag reports whether the request is a computed one that may use any key.
func (x *Request) reachesEveryTag() bool {
	m := x.image()
	return m != nil && m.here != nil
}

// usedTags is the tags whose keys each command on an image has read or changed. A key may be in the image for another
// command's sake, so only this tells which undeclared ones a script has used.
type usedTags struct {
	// running has those of the command that is running, some perhaps several times.
	running []uint64
	// encoded has a count and that many tags for each command that has ended.
	encoded []byte
}

func (u *usedTags) note(tag uint64) {
	if len(u.running) == 0 || u.running[len(u.running)-1] != tag {
		u.running = append(u.running, tag)
	}
}

func (u *usedTags) endCommand() {
	slices.Sort(u.running)
	tags := slices.Compact(u.running)
	u.encoded = codec.AppendUints(u.encoded, uint64(len(tags)))
	u.encoded = codec.AppendUints(u.encoded, tags...)
	u.running = u.running[:0]
}

// readUsedTags returns those of some commands, or nil if they do not say. A node of release 0.10 or 0.9 does not.
func readUsedTags(encoded []byte, commands int) [][]uint64 {
	used := make([][]uint64, commands)
	r := codec.NewReader(encoded)
	for i := range used {
		for range r.Count(1) {
			used[i] = append(used[i], r.Uint())
		}
	}
	if len(encoded) == 0 || r.Err() != nil {
		return nil
	}
	return used
}

var strayedReply = resp.AppendError(nil, keyspace.ErrStrayed)

// Strayed reports whether the whole reply to a body or a share says that a script has strayed. In a Prefix body it is the first command's.
func Strayed(reply []byte) bool { return bytes.Equal(reply, strayedReply) }
