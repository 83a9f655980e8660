package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/rdb"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

// smallRounds makes large keys span several.
const smallRounds = 200 << 10

func importFile(t *testing.T, path string, to Cluster, skip func(error), existing Existing, o Options) (command.Tally, int64, error) {
	file, err := OpenRDB(t.Context(), []string{path}, skip, o)
	if err != nil {
		return command.Tally{}, 0, err
	}
	defer file.Close()
	return file.importIn(t.Context(), smallRounds, newRestore(to, existing, o))
}

func digestOf(t *testing.T, c *commandtest.Cluster, program string) string {
	return loadExport(t, c, program).Digest()
}

// loadExport exports a cluster, and has a real server load that.
func loadExport(t *testing.T, c *commandtest.Cluster, program string) *rdbtest.Server {
	path, dialect := filepath.Join(t.TempDir(), "out.rdb"), rdb.Redis
	if program == rdbtest.Valkey {
		dialect = rdb.Valkey
	}
	o := testOptions
	o.NewValkey = true
	_, err := o.export(t.Context(), c.Spec(), copyOfCluster(c), NewFile{path: path}, dialect)
	must(t, err)
	return rdbtest.Start(t, program, path)
}

func TestAnExportThatValkeyMayMisreadFails(t *testing.T) {
	source := commandtest.NewCluster(1)
	_, err := ask(t.Context(), source, source.Map().Start(0), true, command.Words("xadd", "s", "1-1", "f", strings.Repeat("x", 16378)))
	must(t, err)
	_, err = testOptions.export(t.Context(), source.Spec(), copyOfCluster(source), NewFile{path: filepath.Join(t.TempDir(), "out.rdb")}, rdb.Valkey)
	wantError(t, err, "valkey-9.1")
}

func copyOfCluster(c *commandtest.Cluster) copyFunc {
	return func(_ context.Context, id cluster.ShardID, w encoder) (Copied, error) {
		shard, exporter, err := c.Shard(id), command.Exporter{Emit: w.add}, w.begin()
		exporter.Rows = &rows.Overlay{Top: shard.Rows, Base: rows.Empty{}}
		exporter.Rows.Scan(shard.Span, func(key, value []byte) bool {
			err = errors.Join(err, exporter.Add(key, value))
			return true
		})
		return Copied{}, errors.Join(err, exporter.Finish())
	}
}

func TestRealServersFilesGoInAndComeOutTheSame(t *testing.T) {
	for _, program := range rdbtest.Programs() {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			server, target := rdbtest.Start(t, program, ""), commandtest.NewCluster(5)
			server.Fill()
			want, unsupported := server.Digest(), server.AddUnsupported()
			server.Do("config", "set", "maxmemory-policy", "allkeys-lfu") // which adds a record to each key
			path := server.Save()

			_, _, err := importFile(t, path, target, nil, Refuse, testOptions)
			if wantError(t, err, fmt.Sprintf("Nor can %d more", unsupported-1)); !errors.Is(err, ErrUnsupported) || countKeys(t, target) != 0 {
				t.Fatalf("it wrote %d keys before %v", countKeys(t, target), err)
			}
			var skipped []error
			_, _, err = importFile(t, path, target, func(why error) { skipped = append(skipped, why) }, Refuse, testOptions)
			if must(t, err); len(skipped) != unsupported {
				t.Errorf("it skipped %v", skipped)
			}
			for _, why := range []string{
				`"far" in database 17`, "its name exceeds",
				`"too long" in database 0 cannot be imported: string exceeds`, `"long member" in database 0 cannot be imported: the key, field or member exceeds`,
			} {
				wantError(t, errors.Join(skipped...), why)
			}
			if server.Version < 7.02 { // which cannot load a stream as it is exported
				server.Do("select", 17)
				server.Do("flushdb")
				server.Do("select", 0)
				server.Do("del", "too long", "long member", strings.Repeat("k", 20_000))
				program, want = rdbtest.Valkey, rdbtest.Start(t, rdbtest.Valkey, server.Save()).Digest()
			}
			if got := digestOf(t, target, program); got != want {
				t.Errorf("the digest is\n%s, and was\n%s", got, want)
			}
		})
	}
}

func TestPayloadsPassBothWays(t *testing.T) {
	for _, program := range rdbtest.Programs() {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			server, target := rdbtest.Start(t, program, ""), commandtest.NewCluster(1)
			server.Fill()
			run := func(words ...string) (string, error) {
				v, err := ask(t.Context(), target, target.Map().Start(0), words[0] == "restore", command.Words(words...))
				return string(v.Text), err
			}
			for _, key := range server.Do("keys", "*").([]any) {
				name := key.(string)
				_, err := run("restore", name, "0", server.Do("dump", key).(string))
				must(t, err)
				payload, err := run("dump", name)
				if must(t, err); strings.HasPrefix(name, "timed:") && program != rdbtest.Valkey {
					continue // the payload is Valkey's
				} else if strings.HasPrefix(name, "stream:") && server.Version < 7.02 {
					continue
				}
				server.Do("persist", key)
				server.Do("restore", "copy", 0, payload, "replace")
				if digests := server.Do("debug", "digest-value", key, "copy").([]any); digests[0] != digests[1] {
					t.Errorf("%.40q came back changed", name)
				} else if strings.HasPrefix(name, "stream:") && server.DescribeStream(key) != server.DescribeStream("copy") {
					t.Errorf("%s came back with other groups or ids", name)
				}
			}
			server.AddUnsupported()
			for key, want := range map[string]string{"too long": "exceeds", "long member": "exceeds"} {
				_, err := run("restore", key, "0", server.Do("dump", key).(string))
				wantError(t, err, want)
			}
		})
	}
}

func TestInterruptedImportResumes(t *testing.T) {
	server := rdbtest.Start(t, rdbtest.Valkey, "")
	server.Fill()
	path, target := server.Save(), commandtest.NewCluster(5)
	// Each run has so many writes, and the last of them loses its reply.
	var writes atomic.Int64
	target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if !call.Write || writes.Add(-1) >= 0 {
			return apply()
		} else if writes.Load() == -1 {
			apply()
		}
		return router.Result{Err: router.ErrUnknown}
	}
	var places []int64
	for err := errors.ErrUnsupported; err != nil; {
		var at int64
		writes.Store(60)
		if _, at, err = importFile(t, path, target, nil, Refuse, Options{Parallel: 1}); err != nil {
			wantError(t, err, "Run the same command again")
		}
		if places = append(places, at); len(places) > 1 && at <= places[len(places)-2] {
			t.Fatalf("the runs began at %v", places)
		}
	}
	if got, want := digestOf(t, target, rdbtest.Valkey), server.Digest(); got != want || len(places) < 3 {
		t.Errorf("after runs from %v the digest is\n%s, and was\n%s", places, got, want)
	}
	if _, _, err := importFile(t, path, target, nil, Refuse, testOptions); !errors.Is(err, ErrNotEmpty) {
		t.Errorf("a finished import ran again: %v", err)
	}
}

func TestOverwritingDoesNotResumeAnImportThatKeptKeys(t *testing.T) {
	server, target := rdbtest.Start(t, rdbtest.Valkey, ""), commandtest.NewCluster(1)
	server.Do("debug", "populate", 3000)
	path := server.Save()
	for i := range 3000 {
		do(t, target, "set", fmt.Sprint("key:", i), "stale")
	}
	interrupt := Options{Progress: func(p Progress) {
		if p.Pass == "imported" {
			target.Intercept = func(router.Call, func() router.Result) router.Result { return router.Result{Err: router.ErrNotApplied} }
		}
	}}
	_, _, err := importFile(t, path, target, nil, Keep, interrupt)
	wantError(t, err, "incomplete")
	target.Intercept = nil
	_, _, err = importFile(t, path, target, nil, Overwrite, testOptions)
	wantError(t, err, "it had --existing=keep")
	afresh := testOptions
	afresh.Afresh = true
	if tally, _, err := importFile(t, path, target, nil, Overwrite, afresh); err != nil || tally.Written != 3000 {
		t.Errorf("%+v, %v", tally, err)
	}
}

func TestBadFilesAreNamedAndNothingIsImported(t *testing.T) {
	server := rdbtest.Start(t, rdbtest.Valkey, "")
	server.Fill()
	server.Do("set", "marker", "plain to see")
	good, err := os.ReadFile(server.Save())
	must(t, err)
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	_, err = zip.Write(good)
	must(t, errors.Join(err, zip.Close()))
	target, dir := commandtest.NewCluster(2), t.TempDir()
	for i, c := range []struct{ content, want string }{
		{"", "it is empty"},
		{zipped.String(), "gunzip"},
		{"<?xml version", `not an RDB file, which starts with REDIS or VALKEY and a version: it starts with "<?xml ver"`},
		{"*2\r\n$6\r\nSELECT\r\n", "log of commands"},
		{string(good) + "*1\r\n", "4 bytes follow its end"},
		{string(good[:len(good)/2]), "cut short"},
		{string(good[:len(good)-1]), "cut short"},
		{strings.Replace(string(good), "plain to see", "plain to sea", 1), "fails its checksum"},
		{strings.Replace(string(good), "\x00\x06marker", "\x63\x06marker", 1), `it is corrupt: the key "marker" has the unknown type 99`},
	} {
		path := filepath.Join(dir, fmt.Sprint(i))
		must(t, os.WriteFile(path, []byte(c.content), 0o600))
		_, _, err := importFile(t, path, target, func(error) {}, Refuse, testOptions)
		wantError(t, err, c.want)
	}
	_, _, err = importFile(t, dir, target, nil, Refuse, testOptions)
	if wantError(t, err, "is a directory"); countKeys(t, target) != 0 {
		t.Error("keys were imported")
	}
	_, err = testOptions.export(t.Context(), target.Spec(), nil, NewFile{path: server.File}, rdb.Valkey)
	wantError(t, err, "exists already")
}

func TestImportTakesWhatMatchesFromAFileWithoutAChecksum(t *testing.T) {
	server, target := rdbtest.Start(t, rdbtest.Valkey, ""), commandtest.NewCluster(2)
	server.Fill()
	server.AddUnsupported()
	content, err := os.ReadFile(server.Save())
	must(t, err)
	clear(content[len(content)-8:])
	must(t, os.WriteFile(server.File, content, 0o600))
	tally, _, err := importFile(t, server.File, target, nil, Refuse, Options{Match: []string{"*:5"}})
	if want := int64(6 * len(rdbtest.Databases)); err != nil || tally.Written != want || countKeys(t, target) != want {
		t.Errorf("%+v, %v", tally, err)
	}
}

func TestServersLoadAnExportOfExtremeValues(t *testing.T) {
	const last = "9223372036854775807"
	source := commandtest.NewCluster(1)
	for _, words := range []string{
		"hset h a 1 b 2 c 3", "hpexpireat h " + last + " fields 1 a", "hpexpire h 1000000 fields 1 b",
		"set s v pxat " + last, "zadd z -inf a inf b 5e-324 c", "hset brief a 1 b 2", "hpexpire brief 1 fields 2 a b",
	} {
		_, err := ask(t.Context(), source, source.Map().Start(0), true, command.Words(strings.Fields(words)...))
		must(t, err)
	}
	for _, program := range rdbtest.Programs() {
		if rdbtest.Start(t, program, "").Version < 7.04 {
			continue
		}
		if fields := loadExport(t, source, program).Do("hlen", "h"); fields != int64(3) {
			t.Errorf("%s has %v fields", program, fields)
		}
	}
}
