package admin

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/hotspots"
)

// Hotspots are where a cluster's load and bytes are thickest. Each list has the greatest first.
type Hotspots struct {
	HottestShards []HotShard `json:"hottest_shards"`
	HottestKeys   []Key      `json:"hottest_keys"`
	// LargestKeys are among those written in the last hour.
	LargestKeys []Key `json:"largest_keys"`
}

// HotShard is a shard, its leader's name, and its requests a second.
type HotShard struct {
	Shard  cluster.ShardID `json:"shard"`
	Leader string          `json:"leader"`
	Load   float64         `json:"load"`
}

// Key is a key with its requests a second, or with its bytes in one replica.
type Key struct {
	// Key is safe to print. It is in quotes, with Go's escapes, unless it is plain text. A long one ends in `"...`.
	Key   string          `json:"key"`
	DB    uint8           `json:"db"`
	Shard cluster.ShardID `json:"shard"`
	Load  int64           `json:"load,omitempty"`
	Bytes int64           `json:"bytes,omitempty"`
}

func keyText(k wire.Key) string {
	switch name := string(k.Name); {
	case k.Cut:
		return strconv.Quote(name) + "..."
	case name == "" || name[0] == '"' || name != strings.TrimSpace(name):
		return strconv.Quote(name)
	default:
		return Printable(name)
	}
}

// mergeHotspots takes nil for a cell that did not answer.
func mergeHotspots(cells []*wire.CellStatus, machines []wire.MachineStatus) Hotspots {
	var all wire.Hotspots
	for _, cell := range cells {
		if cell != nil {
			h := &cell.Hotspots
			all = wire.Hotspots{Shards: append(all.Shards, h.Shards...), Hottest: append(all.Hottest, h.Hottest...), Large: append(all.Large, h.Large...)}
		}
	}
	h := Hotspots{[]HotShard{}, []Key{}, []Key{}}
	for _, s := range hotspots.Busiest(all.Shards) {
		leader := s.Leader.String()
		if i := slices.IndexFunc(machines, func(m wire.MachineStatus) bool { return m.ID == s.Leader }); i >= 0 {
			leader = Label(&machines[i].Machine)
		}
		h.HottestShards = append(h.HottestShards, HotShard{s.Shard, leader, s.Load})
	}
	for _, k := range hotspots.Greatest(all.Hottest, hotspots.Listed) {
		h.HottestKeys = append(h.HottestKeys, Key{Key: keyText(k.Key), DB: k.DB, Shard: k.Shard, Load: k.Figure})
	}
	for _, k := range hotspots.Greatest(all.Large, hotspots.Listed) {
		h.LargestKeys = append(h.LargestKeys, Key{Key: keyText(k.Key), DB: k.DB, Shard: k.Shard, Bytes: k.Figure})
	}
	return h
}

// writeTables leaves out the empty ones.
func (h *Hotspots) writeTables(out io.Writer) {
	if len(h.HottestShards) > 0 {
		fmt.Fprintln(out, "\nHOTTEST SHARDS\tOPS/S\tLEADER")
	}
	for _, s := range h.HottestShards {
		fmt.Fprintf(out, "%d\t%.0f\t%s\n", s.Shard, s.Load, s.Leader)
	}
	if len(h.HottestKeys) > 0 {
		fmt.Fprintln(out, "\nHOTTEST KEYS\tDB\tSHARD\tOPS/S")
	}
	for _, k := range h.HottestKeys {
		fmt.Fprintf(out, "%s\t%d\t%d\t%d\n", k.Key, k.DB, k.Shard, k.Load)
	}
	if len(h.LargestKeys) > 0 {
		fmt.Fprintln(out, "\nLARGEST KEYS WRITTEN LATELY\tDB\tSHARD\tMB")
	}
	for _, k := range h.LargestKeys {
		fmt.Fprintf(out, "%s\t%d\t%d\t%.2f\n", k.Key, k.DB, k.Shard, float64(k.Bytes)/1e6)
	}
}
