package scenarios

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

// checkDigest exports the cluster, and has Valkey load the file.
func (s *simulation) checkDigest(want string) {
	s.Helper()
	path := filepath.Join(s.TempDir(), "out.rdb")
	s.ends(s.operate("export", "--to", path, "--for", "valkey-9.1"), 0, "Exported")
	if got := rdbtest.Start(s.T, rdbtest.Valkey, path).Digest(); got != want {
		s.Errorf("the digest is\n%s, and was\n%s", got, want)
	}
}

func TestImportDuringAWaveAndExportTheSameDigest(t *testing.T) {
	long(t)
	valkey := rdbtest.Start(t, rdbtest.Valkey, "")
	valkey.Fill()
	valkey.Do("debug", "populate", 20_000, "session", 100)
	want := valkey.Digest()
	valkey.AddUnsupported()
	file := valkey.Save()
	s := up(t, workDir(t), "--no-namespaces", "--nodes", "12")
	s.ends(s.operate("import", "--from", file), 1, "--skip-unsupported")

	importing := s.operate("import", "--from", file, "--keys", strconv.Itoa(valkey.Keys()), "--skip-unsupported", "--rate-mb", "1")
	s.must(importing.Start())
	s.until("the import is under way", func() bool { return s.client.DBSize(t.Context()).Val() > 0 })
	spot := s.machines(func(m provider.Machine) bool { return m.Role == provider.Spot })
	s.do("reclaim", "--pool", spot[0].Pool, "--notice", "2s")
	other := s.machines(func(m provider.Machine) bool { return m.Role == provider.Spot && m.Pool != spot[0].Pool })
	s.do("reclaim", "--machine", other[0].ID, "--notice", "0s")
	s.until("the pool is gone", func() bool {
		return len(s.machines(func(m provider.Machine) bool { return m.Pool == spot[0].Pool && m.State != provider.Gone })) == 0
	})
	t.Logf("the wave ended with %d keys in database 0", s.client.DBSize(t.Context()).Val())
	s.ends(importing, 0, `Skipped: "far"`)
	s.checkDigest(want)
}

func TestValkeyMigratesIntoAGateway(t *testing.T) {
	valkey := rdbtest.Start(t, rdbtest.Valkey, "")
	valkey.Fill()
	want := valkey.Digest()
	s := up(t, workDir(t), "--no-namespaces")
	host, port, err := net.SplitHostPort(s.client.Options().Addr)
	s.must(err)
	for _, db := range rdbtest.Databases {
		valkey.Do("select", db)
		keys := valkey.Do("keys", "*").([]any)
		migrate := append([]any{"migrate", host, port, "", db, patience.Milliseconds(), "copy", "keys"}, keys...)
		valkey.Do(migrate...)
		if _, err := valkey.Try(migrate...); !strings.Contains(fmt.Sprint(err), "BUSYKEY") {
			t.Errorf("without REPLACE, a second MIGRATE got %v", err)
		}
		// MIGRATE sends what is left of a key's life, so the key lives longer by its time on the way.
		conn := s.client.Conn()
		s.must(conn.Select(t.Context(), db).Err())
		for _, key := range keys {
			if at := valkey.Do("pexpiretime", key).(int64); at > 0 {
				got, err := conn.Do(t.Context(), "pexpiretime", key).Int64()
				if s.must(err); got < at-1000 || got > at+patience.Milliseconds() {
					t.Errorf("%s expires at %d, and did at %d", key, got, at)
				}
				s.must(conn.Do(t.Context(), "pexpireat", key, at).Err())
			}
		}
	}
	s.checkDigest(want)
}

func TestBackupAndRestoreRideOutThrottling(t *testing.T) {
	long(t)
	server, place := s3test.Start(t), "s3://"+s3test.Bucket+"/nightly"
	// The trouble starts with the first of the shards' files.
	throttled := func() string {
		began := sync.OnceValue(time.Now)
		return server.Throttled(t, func(r *http.Request) bool {
			return strings.Contains(r.URL.Path, "shard-") && time.Since(began()) < 30*time.Second
		})
	}
	s := up(t, workDir(t), "--no-namespaces", "--allow-flush")
	s.stock()
	s.ends(s.operate("backup", "--to", place, "--s3-endpoint", throttled(), "--patience", "1s"), 1, "gave up after 1s")
	s.ends(s.operate("backup", "--to", place, "--s3-endpoint", throttled(), "--resume"), 0, "SlowDown")
	s.must(s.client.FlushAll(t.Context()).Err())
	s.ends(s.operate("restore", "--from", place, "--s3-endpoint", throttled(), "--match", "cat*"), 0, "Restored 1 keys")
	s.ends(s.operate("restore", "--from", place, "--s3-endpoint", server.Endpoint, "--existing", "keep"), 0, "Restored 400 keys")
	s.checkStock()
}
