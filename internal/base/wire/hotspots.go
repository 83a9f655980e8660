package wire

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// Key names a user's key in the status.
type Key struct {
	Shard cluster.ShardID
	DB    uint8
	// Name is any bytes, so whatever shows it must escape it. Cut means that the key is longer.
	Name codec.Opaque
	Cut  bool `cbor:",omitempty"`
}

// KeyFigure is a key with its requests a second, or its bytes.
type KeyFigure struct {
	Key
	Figure int64
}

// ShardLoad is a shard's requests a second.
type ShardLoad struct {
	Shard  cluster.ShardID
	Leader cluster.NodeID
	Load   float64
}

// Hotspots are where a cell's load and bytes are thickest. Each list has the greatest first.
type Hotspots struct {
	Shards         []ShardLoad `cbor:",omitempty"`
	Hottest, Large []KeyFigure `cbor:",omitempty"`
	// Heaviest have bytes a second.
	Heaviest []KeyFigure `cbor:",omitempty"`
	// TooHot are the tags that have most of a hot shard's load, so that no split would help.
	TooHot []KeyFigure `cbor:",omitempty"`
}
