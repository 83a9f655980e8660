package command

import (
	"bytes"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// errChanged is never shown to a client.
const errChanged resp.Error = "CHANGED"

var changedReply = resp.AppendError(nil, errChanged)

// Changed reports whether the whole reply to a share or a run says that keys are no longer as they were fetched.
func Changed(reply []byte) bool { return bytes.Equal(reply, changedReply) }

// Require adds the test of a CheckBody, and that the shard is sure of its time. If that fails, the share is Changed. A prepare locks the keys.
func (s *Share) Require(v Versions, atLeast, before cluster.Millis) {
	s.Add(0, Args{[]byte("_require"), v, codec.AppendUints(nil, uint64(atLeast), uint64(before))})
}

// require is "_require versions times".
func require(x *Request, args Args) error {
	if x.sharing == nil {
		return ErrMalformed
	}
	start := len(x.Out)
	if err := checkVersions(x, args); x.Unfinished {
		return err
	} else if err != nil || x.Unsure || !bytes.Equal(x.Out[start:], held) {
		x.Refused = errChanged
		return x.Refused
	}
	for row, version := range Versions(args[1]).rows {
		if x.Writable {
			x.sharing.Use(row, version)
		}
	}
	return nil
}

var held = resp.AppendInt(nil, 1)

// rows yields each key's row and version.
func (v Versions) rows(yield func(row []byte, version uint64) bool) {
	for r := codec.NewReader(v); r.More(); {
		_, _ = r.Uint(), r.Uint()
		for range r.Count(2) {
			if !yield(r.Bytes(), r.Uint()) {
				return
			}
		}
	}
}
