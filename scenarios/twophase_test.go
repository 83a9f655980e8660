package scenarios

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Release 0.7 committed transactions in two phases, which no later gateway does. The sample under twoPhaseDir is a cluster of 0.7
// that was killed with its gateway, while each of some clients was setting a group of keys, one in each shard, to a rising number.
const (
	twoPhaseDir    = "testdata/two-phase"
	twoPhaseGroups = 64
)

var writeTwoPhase = flag.Bool("write-two-phase", false, "write "+twoPhaseDir+" with -sample-program, which must be of release 0.7")

// twoPhaseFacts is what the clients knew at the end.
type twoPhaseFacts struct {
	KilledAt time.Time
	// Confirmed has each group's last number that got OK.
	Confirmed [twoPhaseGroups]int
}

// groupKeys returns a key in each shard.
func groupKeys(group int) (keys [sampleShards]string) {
	owners := cluster.Spec{Shards: sampleShards}.FoundingMap()
	for i := 0; slices.Contains(keys[:], ""); i++ {
		key := fmt.Sprint("group:", group, ":", i)
		keys[owners.ShardOf(cluster.Hash([]byte(key)))] = key
	}
	return keys
}

func TestWriteTwoPhaseSample(t *testing.T) {
	if !*writeTwoPhase {
		t.Skip("only with -write-two-phase")
	}
	c := (&simulation{T: t}).foundSampleCluster()
	client := redis.NewClient(&redis.Options{Addr: c.start("gateway"), MaxRetries: -1, PoolSize: twoPhaseGroups})
	defer client.Close()
	c.until("the gateway serves", func() bool { return client.Exists(t.Context(), "none").Err() == nil })
	var facts twoPhaseFacts
	var writers sync.WaitGroup
	for group := range twoPhaseGroups {
		writers.Go(func() {
			for {
				var pairs []any
				for _, key := range groupKeys(group) {
					pairs = append(pairs, key, facts.Confirmed[group]+1)
				}
				if client.MSet(t.Context(), pairs...).Err() != nil {
					return
				}
				facts.Confirmed[group]++
				time.Sleep(time.Duration(group) * 100 * time.Microsecond) // so that they are at different steps
			}
		})
	}
	time.Sleep(500 * time.Millisecond)
	c.end(syscall.SIGKILL)
	facts.KilledAt = time.Now().UTC()
	writers.Wait()
	c.archive(filepath.Join(twoPhaseDir, killedDisks))
	text, err := json.Marshal(&facts)
	c.must(err)
	c.must(os.WriteFile(filepath.Join(twoPhaseDir, "facts.json"), append(text, '\n'), 0o644))
}

func TestTwoPhaseCommitsInOldLogsAreSettled(t *testing.T) {
	s := &simulation{T: t}
	var facts twoPhaseFacts
	text, err := os.ReadFile(filepath.Join(twoPhaseDir, "facts.json"))
	s.must(err)
	s.must(json.Unmarshal(text, &facts))
	r := revive(t, unzip(t, filepath.Join(twoPhaseDir, killedDisks)), sampleNodes, sampleNodes, facts.KilledAt.Add(time.Hour))

	// At every step, each open transaction is noted by the last kind of step that some replica has of it.
	seen, settled := map[wire.TxnID]wire.StepKind{}, make(chan struct{})
	var look func()
	look = func() {
		open := 0
		for _, n := range r.nodes {
			for _, replica := range n.Replicas() {
				for _, txn := range replica.Transactions().All() {
					seen[txn.ID] = max(seen[txn.ID], txn.Kind)
					open++
				}
			}
		}
		if open == 0 && len(seen) > 0 {
			close(settled)
		} else {
			r.post(look)
		}
	}
	r.post(look)
	select {
	case <-settled:
	case <-time.After(patience):
		t.Fatal("the logs' transactions were never applied and settled")
	}
	kinds := map[wire.StepKind]int{}
	for _, kind := range seen {
		kinds[kind]++
	}
	if kinds[wire.Prepare] == 0 || kinds[wire.Decide] == 0 {
		t.Errorf("the sample has %d transactions that were only prepared, and %d that were decided", kinds[wire.Prepare], kinds[wire.Decide])
	}

	k := keyspaceOf(r)
	for group, confirmed := range facts.Confirmed {
		var numbers []int
		for _, key := range groupKeys(group) {
			numbers = append(numbers, int(runOn(t, k, "incrby", key, "0").Int))
		}
		if slices.Min(numbers) != slices.Max(numbers) || numbers[0] < confirmed || numbers[0] > confirmed+1 {
			t.Errorf("group %d has %v, and %d was confirmed", group, numbers, confirmed)
		}
	}
}
