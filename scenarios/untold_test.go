package scenarios

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/backup"
)

// The record of progress is made to say that each shard was read before its first step, and could not be told of the cut.
// Such a copy lacks its part of the transactions that the shard has had since.
func TestBackupStartsAgainIfAnUntoldShardHasTakenSteps(t *testing.T) {
	long(t)
	s, place := up(t, workDir(t), "--no-namespaces"), t.TempDir()
	s.stock()
	b := s.startTransfers()
	s.interruptBackup(place)
	b.stop()

	path := filepath.Join(place, "progress.json")
	text, err := os.ReadFile(path)
	s.must(err)
	var progress struct{ Backup backup.Manifest }
	s.must(json.Unmarshal(text, &progress))
	progress.Backup.Cut.Untold = map[cluster.ShardID]uint64{}
	for shard := range progress.Backup.Shards {
		progress.Backup.Cut.Untold[cluster.ShardID(shard)] = 0
	}
	body, err := json.Marshal(&progress.Backup)
	s.must(err)
	s.must(os.WriteFile(path, fmt.Appendf(nil, `{"format": %d, "sha256": "%x", "backup": %s}`, backup.Format, sha256.Sum256(body), body), 0o600))

	s.ends(s.operate("backup", "--to", place, "--resume"), 0, "Backed up")
	if !startedAgain(place) {
		t.Error("it did not start from the beginning")
	}
}
