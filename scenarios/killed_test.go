package scenarios

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
)

// killedDir has the disks of a cluster of the first release that was killed under load.
// node-0 had a notice, and its shards were being copied to node-5 over a slow link.
// node-3 had been frozen just before, so its logs are shorter than the others'.
//
// Each of eight writers went through "SET writer:W:I%40 'I xxx...'" and "INCR count:W" for I = 1, 2, ...
const killedDir = "testdata/killed/0.1"

type killedFacts struct {
	// Digests has each node's digestOf, as that release read its disk.
	Digests []string
	// Saved has the last I that was acknowledged for each key.
	Saved map[string]int
}

// digestOf covers every term, vote, entry and remembered reply.
func digestOf(c disk.Contents) string {
	h := sha256.New()
	for _, shard := range slices.Sorted(maps.Keys(c.States)) {
		fmt.Fprintf(h, "%d %d\n", shard, c.States[shard])
	}
	for _, r := range c.Log {
		fmt.Fprintln(h, uint32(r.Shard), r.Life, r.Hard.Term, uint64(r.Hard.Vote), r.Hard.Commit, r.PrevTerm)
		for _, e := range r.Entries {
			fmt.Fprintf(h, "%d %d %d %d\n", e.GetIndex(), e.GetTerm(), e.GetType(), e.Data)
		}
	}
	return fmt.Sprintf("%x", h.Sum(nil))
}

func TestAClusterOfTheFirstReleaseThatWasKilledInMidMove(t *testing.T) {
	s, facts := &simulation{T: t}, killedFacts{}
	text, err := os.ReadFile(filepath.Join(killedDir, "facts.json"))
	s.must(err)
	s.must(json.Unmarshal(text, &facts))
	disks := unzip(t, filepath.Join(killedDir, "nodes.zip"))
	t.Run("migration", func(t *testing.T) {
		for i, want := range facts.Digests {
			if _, contents := openSample(t, disks, i, func(func()) {}); digestOf(contents) != want {
				t.Errorf("node %d has other states or records than the release read", i)
			}
		}
	})

	r := revive(t, disks, len(facts.Digests), cluster.ReplicationFactor, time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC))
	k := keyspaceOf(r)
	check := func() {
		for key, saved := range facts.Saved {
			// The write that was under way may have been applied, once.
			next := saved + map[bool]int{true: 1, false: 40}[strings.HasPrefix(key, "count:")]
			first, _, _ := strings.Cut(string(runOn(t, k, "get", key).Text), " ")
			if got, _ := strconv.Atoi(first); got != saved && got != next {
				t.Errorf("%s was saved as %d, and is %q", key, saved, first)
			}
		}
	}
	check()
	s.until("the moves have ended, and all replicas agree", func() bool {
		settled := make(chan bool)
		r.post(func() { settled <- r.settled() })
		return <-settled
	})
	if check(); r.copies.Load() == 0 || len(facts.Saved) < 300 {
		t.Errorf("%d copies were made, and %d keys checked", r.copies.Load(), len(facts.Saved))
	}
}

// settled reports whether each shard has five replicas, all as far as each other.
func (r *revived) settled() bool {
	applied := map[cluster.ShardID][]uint64{}
	for _, n := range r.nodes {
		for _, replica := range n.Replicas() {
			if len(replica.Config().Members) != cluster.ReplicationFactor {
				return false
			}
			applied[replica.Shard()] = append(applied[replica.Shard()], replica.Applied())
		}
	}
	return !slices.ContainsFunc(r.spec.FoundingMap().ShardsIn(0), func(shard cluster.ShardID) bool {
		return len(applied[shard]) != cluster.ReplicationFactor || slices.Min(applied[shard]) != slices.Max(applied[shard])
	})
}
