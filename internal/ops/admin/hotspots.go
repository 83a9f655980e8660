package admin

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/hotspots"
)

// Hotspots are where a cluster's load and bytes are thickest. Each list has the greatest first.
type Hotspots struct {
	HottestShards []HotShard `json:"hottest_shards"`
	HottestKeys   []Key      `json:"hottest_keys"`
	// HeaviestKeys have as Bytes those of their requests and replies in a second, at one node.
	HeaviestKeys []Key `json:"heaviest_keys"`
	// LargestKeys are among those written in the last hour.
	LargestKeys []Key `json:"largest_keys"`
	// TooHotTags each have most of a hot shard's load, so that no split would help.
	TooHotTags []Key `json:"too_hot_tags"`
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
	// It may be a credential, such as a session's id: see Hotspots.Masked.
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

// firstWord matches the part of a name that says what kind of key it is, and is too short and plain to be a token.
var firstWord = regexp.MustCompile(`^\{?[A-Za-z][a-z]{0,11}[:/|_.-]`)

// Masked returns a copy for readers who may not see the data. Each key keeps only its first word, as in "sess:***".
func (h *Hotspots) Masked() Hotspots {
	mask := func(keys []Key) []Key {
		keys = slices.Clone(keys)
		for i := range keys {
			keys[i].Key = firstWord.FindString(strings.TrimPrefix(keys[i].Key, `"`)) + "***"
		}
		return keys
	}
	return Hotspots{h.HottestShards, mask(h.HottestKeys), mask(h.HeaviestKeys), mask(h.LargestKeys), mask(h.TooHotTags)}
}

// Tables returns the lists for a terminal.
func (h *Hotspots) Tables() string {
	var text strings.Builder
	out := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	h.writeTables(out)
	_ = out.Flush() // a Builder takes everything
	return strings.TrimPrefix(text.String(), "\n")
}

// mergeHotspots takes nil for a cell that did not answer.
func mergeHotspots(cells []*wire.CellStatus, machines []wire.MachineStatus) Hotspots {
	var all wire.Hotspots
	for _, cell := range cells {
		if cell != nil {
			h := &cell.Hotspots
			all.Shards, all.Hottest = append(all.Shards, h.Shards...), append(all.Hottest, h.Hottest...)
			all.Heaviest = append(all.Heaviest, h.Heaviest...)
			all.Large, all.TooHot = append(all.Large, h.Large...), append(all.TooHot, h.TooHot...)
		}
	}
	h := Hotspots{[]HotShard{}, []Key{}, []Key{}, []Key{}, []Key{}}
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
	for _, k := range hotspots.Greatest(all.Heaviest, hotspots.Listed) {
		h.HeaviestKeys = append(h.HeaviestKeys, Key{Key: keyText(k.Key), DB: k.DB, Shard: k.Shard, Bytes: k.Figure})
	}
	for _, k := range hotspots.Greatest(all.Large, hotspots.Listed) {
		h.LargestKeys = append(h.LargestKeys, Key{Key: keyText(k.Key), DB: k.DB, Shard: k.Shard, Bytes: k.Figure})
	}
	for _, k := range hotspots.Greatest(all.TooHot, hotspots.Listed) {
		h.TooHotTags = append(h.TooHotTags, Key{Key: keyText(k.Key), Shard: k.Shard, Load: k.Figure})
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
	if len(h.HeaviestKeys) > 0 {
		fmt.Fprintln(out, "\nHEAVIEST KEYS\tDB\tSHARD\tMB/S")
	}
	for _, k := range h.HeaviestKeys {
		fmt.Fprintf(out, "%s\t%d\t%d\t%.2f\n", k.Key, k.DB, k.Shard, float64(k.Bytes)/1e6)
	}
	if len(h.TooHotTags) > 0 {
		fmt.Fprintln(out, "\nTAGS TOO HOT TO SPLIT\tSHARD\tOPS/S")
	}
	for _, k := range h.TooHotTags {
		fmt.Fprintf(out, "%s\t%d\t%d\n", k.Key, k.Shard, k.Load)
	}
	if len(h.LargestKeys) > 0 {
		fmt.Fprintln(out, "\nLARGEST KEYS WRITTEN LATELY\tDB\tSHARD\tMB")
	}
	for _, k := range h.LargestKeys {
		fmt.Fprintf(out, "%s\t%d\t%d\t%.2f\n", k.Key, k.DB, k.Shard, float64(k.Bytes)/1e6)
	}
}
