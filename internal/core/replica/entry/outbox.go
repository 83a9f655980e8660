package entry

import (
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
)

const itemOutbox = 30 // an OutboxChange

// OutboxChange is what an entry does to its shard's events. Any field may be zero.
type OutboxChange struct {
	// Forwarded is the last entry whose events are no longer needed.
	Forwarded uint64
	Events    []byte
	Setting   *eval.Notifying
}

// AppendOutbox adds one.
func AppendOutbox(data []byte, c OutboxChange) []byte {
	data = codec.AppendBytes(codec.AppendUints(data, itemOutbox, c.Forwarded), c.Events)
	if c.Setting == nil {
		return append(data, 0)
	}
	return codec.AppendBytes(codec.AppendUints(data, 1, uint64(c.Setting.Kinds), c.Setting.To), c.Setting.Body)
}

func readOutbox(r *codec.Reader) OutboxChange {
	c := OutboxChange{Forwarded: r.Uint(), Events: r.Bytes()}
	if r.Bool() {
		c.Setting = &eval.Notifying{Kinds: uint16(r.Uint()), To: r.Uint(), Body: r.Bytes()}
	}
	return c
}
