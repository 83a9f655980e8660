package entry

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

const itemTrails = 41 // milliseconds

// AppendTrails adds how far the shard's time is behind the running time.
func AppendTrails(data []byte, by cluster.Millis) []byte {
	return codec.AppendUints(data, itemTrails, uint64(by))
}
