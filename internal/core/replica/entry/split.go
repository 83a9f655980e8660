package entry

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
)

// Division is what the configuration that splits a shard carries besides.
type Division struct {
	// Changes are items as in an entry of changes. They apply to the whole shard first.
	Changes []byte
	// Keys and Bytes are then those of the upper half.
	Keys, Bytes int64
}

// configEntry reads as a cluster.Config too.
type configEntry struct {
	cluster.Config
	Division *Division `cbor:"division,omitempty"`
}

// ConfigChange wraps the whole next configuration for Raft, with its division or nil. The steps that Raft takes
// are derived from it when it is applied.
func ConfigChange(next *cluster.Config, d *Division) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Context: codec.Marshal(&configEntry{*next, d})}
}

func readConfigEntry(e *raftpb.Entry) (c configEntry, err error) {
	var change raftpb.ConfChangeV2
	if err := proto.Unmarshal(e.Data, &change); err != nil {
		return c, err
	}
	err = codec.Unmarshal(change.Context, &c)
	return c, err
}

// ReadConfig decodes a configuration's entry.
func ReadConfig(e *raftpb.Entry) (cluster.Config, error) {
	c, err := readConfigEntry(e)
	return c.Config, err
}

// DivisionOf returns that of an entry which splits its shard, or nil for any other.
func DivisionOf(e *raftpb.Entry) *Division {
	if !IsConfig(e) {
		return nil
	}
	c, _ := readConfigEntry(e) // one that does not parse stops the node when it is applied
	return c.Division
}
