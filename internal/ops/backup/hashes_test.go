package backup

import (
	"fmt"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestARestoreOfSomeHashesTouchesNoOtherShard(t *testing.T) {
	dir, target, o := Dir(t.TempDir()), commandtest.NewCluster(7), testOptions
	m, owners := sample(t, dir, "b"), target.Map()
	var err error
	o.Hashes, err = ParseHashes(Hashes{owners.Range(6).HashRange, owners.Range(2).HashRange, owners.Range(5).HashRange}.String())
	if must(t, err); len(o.Hashes) != 2 {
		t.Errorf("neighbours were not joined: %v", o.Hashes)
	}
	_, err = m.Restore(t.Context(), dir, target, Keep, o)
	must(t, err)
	for i := range 300 {
		key := fmt.Sprint("key", i)
		shard := owners.ShardOf(cluster.Hash([]byte(key)))
		if back := do(t, target, "exists", key).Int == 1; back != (shard == 2 || shard >= 5) {
			t.Fatalf("%s is of shard %d, and restored is %v", key, shard, back)
		}
	}
}

func TestBadRangesOfHashes(t *testing.T) {
	const low, high = "0000000000000001", "00000000000000ff"
	for _, text := range []string{"", "7", high + "-" + low, low + "-" + high[:15], low + "-" + high + ","} {
		_, err := ParseHashes(text)
		wantError(t, err, "no range of hashes")
	}
}
