package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

var testOptions = Options{Parallel: 3, Patience: time.Minute}

// sample writes a backup of 300 strings and a hash that takes many requests to restore.
func sample(t *testing.T, to Storage, id string) *Manifest {
	t.Helper()
	big := command.Entry{Kind: command.HashEntry, Name: []byte("big")}
	for i := range 3000 {
		big.Values = append(big.Values, fmt.Append(nil, i), []byte("tea"))
	}
	entries := []command.Entry{big}
	for i := range 300 {
		entries = append(entries, command.Entry{Kind: command.StringEntry, Name: fmt.Append(nil, "key", i), Values: command.Words(fmt.Sprint(i))})
	}
	return writeEntries(t, to, id, entries)
}

// copyFunc is a cluster without transactions.
type copyFunc func(context.Context, cluster.ShardID, encoder) (Copied, error)

func (f copyFunc) copyShard(ctx context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
	return f(ctx, shard, w)
}

func (f copyFunc) storeShard(ctx context.Context, to Storage, as filing, o *Options) (ShardFile, error) {
	return o.store(ctx, to, as, func(w encoder) (Copied, error) { return f(ctx, as.Shard, w) })
}

func (copyFunc) expected() cluster.Map { return cluster.Map{} }

func (copyFunc) confirm(context.Context, *Options) error { return nil }

func writeEntries(t *testing.T, to Storage, id string, entries []command.Entry) *Manifest {
	t.Helper()
	m := &Manifest{ID: id, Cluster: sampleSpec, Shards: make([]ShardFile, sampleSpec.Shards)}
	must(t, m.fill(t.Context(), copyOf(entries), to, &testOptions))
	return m
}

var sampleSpec = cluster.Spec{ID: 1, Shards: 4, Cells: 1}

// copyOf stands in for a cluster of sampleSpec that holds the entries.
func copyOf(entries []command.Entry) copyFunc {
	return func(_ context.Context, shard cluster.ShardID, w encoder) (Copied, error) {
		c, err := Copied{Index: 1}, w.begin()
		for i := range entries {
			if sampleSpec.FoundingMap().ShardOf(entries[i].Hash()) == shard {
				c.add(contentsOf(&entries[i]))
				err = errors.Join(err, w.add(&entries[i]))
			}
		}
		return c, err
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one with %q", err, text)
	}
}

func restoreFrom(ctx context.Context, from Storage, to Cluster, existing Existing) (command.Tally, error) {
	m, err := ReadManifest(ctx, from, testOptions)
	if err != nil {
		return command.Tally{}, err
	}
	return m.Restore(ctx, from, to, existing, testOptions)
}

func do(t *testing.T, c Cluster, words ...string) resp.Value {
	t.Helper()
	v, err := ask(t.Context(), c, cluster.Point(cluster.Hash([]byte(words[1]))), words[0] == "set", command.Words(words...))
	must(t, err)
	return v
}

func countKeys(t *testing.T, c Cluster) (keys int64) {
	for shard := range cluster.ShardID(c.Spec().Shards) {
		v, err := ask(t.Context(), c, c.Map().Start(shard), false, command.Words("_count"))
		must(t, err)
		keys += v.Int
	}
	return keys
}

func checkSample(t *testing.T, c Cluster) {
	t.Helper()
	for i := range 300 {
		if got := do(t, c, "get", fmt.Sprint("key", i)); string(got.Text) != fmt.Sprint(i) {
			t.Fatalf("key%d is %v", i, got)
		}
	}
	if fields, keys := len(do(t, c, "hkeys", "big").Items), countKeys(t, c); fields != 3000 || keys != 301 {
		t.Fatalf("%d fields and %d keys", fields, keys)
	}
}

func TestDamageIsNamedAndNothingIsRestored(t *testing.T) {
	const shard = "b/shard-0000003.zst"
	replace := func(old, text string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.Replace(b, []byte(old), []byte(text), 1) }
	}
	for name, c := range map[string]struct {
		file string
		harm func([]byte) []byte // nil deletes
		want string
	}{
		"missing shard":    {shard, nil, shard + " is missing"},
		"short shard":      {shard, func(b []byte) []byte { return b[:len(b)-1] }, shard + " is cut short"},
		"empty shard":      {shard, func([]byte) []byte { return nil }, shard + " is cut short"},
		"long shard":       {shard, func(b []byte) []byte { return append(b, 0) }, shard + " fails its checksum"},
		"flipped bit":      {shard, func(b []byte) []byte { b[len(b)/2] ^= 4; return b }, shard + " fails its checksum"},
		"missing manifest": {manifestName, nil, "never finished"},
		"short manifest":   {manifestName, func(b []byte) []byte { return b[:len(b)/2] }, "manifest.json is not JSON"},
		"edited manifest":  {manifestName, replace(`"index": 1`, `"index": 2`), "manifest.json fails its checksum"},
		"other JSON":       {manifestName, func([]byte) []byte { return []byte("{}") }, "manifest.json fails its checksum"},
		"later format":     {manifestName, replace(`"format": 2`, `"format": 4`), "use a newer release"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			sample(t, Dir(dir), "b")
			path := filepath.Join(dir, c.file)
			content, err := os.ReadFile(path)
			must(t, errors.Join(err, os.Remove(path)))
			if c.harm != nil {
				must(t, os.WriteFile(path, c.harm(content), 0o600))
			}
			target := commandtest.NewCluster(2)
			_, err = restoreFrom(t.Context(), Dir(dir), target, Refuse)
			if wantError(t, err, c.want); countKeys(t, target) != 0 {
				t.Error("keys were restored")
			}
		})
	}
}

func TestManifestSurvivesAnEditor(t *testing.T) {
	dir := t.TempDir()
	want := sample(t, Dir(dir), "b")
	text, err := os.ReadFile(filepath.Join(dir, manifestName))
	must(t, err)
	got, err := parseManifest(manifestName, []byte("\uFEFF"+strings.ReplaceAll(string(text), "\n", "\r\n")))
	if must(t, err); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestKeysAppearWholeDespiteLostReplies(t *testing.T) {
	dir := Dir(t.TempDir())
	sample(t, dir, "b")
	for _, existing := range []Existing{Refuse, Overwrite} {
		inner, flaky := commandtest.NewCluster(7), commandtest.NewCluster(7)
		var writes atomic.Int64
		flaky.Intercept = func(call router.Call, _ func() router.Result) router.Result {
			n := int64(0)
			if call.Write {
				n = writes.Add(1)
			}
			// Every third of the first writes fails, and half of those after taking effect.
			failing := n%3 == 2 && n < 30
			result := router.Result{Err: router.ErrNotApplied}
			if !failing || n%2 == 0 {
				done := make(chan router.Result)
				call.Done = func(r router.Result) { done <- r }
				inner.Submit(call)
				if result = <-done; failing {
					result = router.Result{Err: router.ErrUnknown}
				}
			}
			v, err := ask(t.Context(), inner, cluster.Point(cluster.Hash([]byte("big"))), false, command.Words("hlen", "big"))
			if err != nil || (v.Int != 0 && v.Int != 3000) {
				t.Errorf("a reader saw %d fields: %v", v.Int, err)
			}
			return result
		}
		_, err := restoreFrom(t.Context(), dir, flaky, existing)
		must(t, err)
		checkSample(t, inner)
	}
}

func TestInterruptedRestoreResumesAndOthersAreRefused(t *testing.T) {
	dir, other := Dir(t.TempDir()), Dir(t.TempDir())
	m := sample(t, dir, "b")
	sample(t, other, "other")
	target := commandtest.NewCluster(3)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err := m.Restore(ctx, dir, target, Refuse, Options{Parallel: 1, Progress: func(p Progress) {
		if p.Pass == "restored" && p.Shards == 2 {
			interrupt()
		}
	}})
	wantError(t, err, "Run the same command again")
	before := countKeys(t, target)
	if before == 0 || before == 301 {
		t.Fatalf("the interruption left %d keys", before)
	}
	_, err = restoreFrom(t.Context(), other, target, Refuse)
	wantError(t, err, `another backup, "b", did not finish`)

	tally, err := restoreFrom(t.Context(), dir, target, Refuse)
	if must(t, err); tally != (command.Tally{Written: 301 - before, Kept: before}) {
		t.Errorf("after %d keys, the second run did %+v", before, tally)
	}
	checkSample(t, target)

	do(t, target, "set", "key7", "newer")
	if _, err = restoreFrom(t.Context(), dir, target, Refuse); !errors.Is(err, ErrNotEmpty) {
		t.Fatalf("a finished restore ran again: %v", err)
	}
	_, err = restoreFrom(t.Context(), dir, target, Keep)
	if must(t, err); string(do(t, target, "get", "key7").Text) != "newer" {
		t.Error("a key was not kept")
	}
	_, err = restoreFrom(t.Context(), dir, target, Overwrite)
	must(t, err)
	checkSample(t, target)
}

func TestRestoreGivesUpOnAShardThatStaysDown(t *testing.T) {
	dir := Dir(t.TempDir())
	m := sample(t, dir, "b")
	target := commandtest.NewCluster(3)
	target.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if target.ShardOf(call) == 1 {
			return router.Result{Err: &router.Error{Outcome: router.ErrNotApplied, Reason: "no leader"}}
		}
		return apply()
	}
	_, err := m.Restore(t.Context(), dir, target, Refuse, Options{Patience: 30 * time.Millisecond})
	wantError(t, err, "gave up after 30ms: not applied: no leader")
}

func TestPacerHoldsItsRate(t *testing.T) {
	start, pace := time.Now(), (&Options{Rate: 10e6}).pacer()
	for sent := 0; sent < burstBytes+1e6; {
		n := rand.N(2 * burstBytes)
		must(t, pace.wait(t.Context(), n))
		sent += n
	}
	if took := time.Since(start); took < 99*time.Millisecond {
		t.Errorf("1 MB took %v at 10 MB a second", took)
	}
}

func TestEveryKindOfEntrySurvivesAFile(t *testing.T) {
	later, name := command.TimeValue(4e12), []byte("k")
	dir := Dir(t.TempDir())
	writeEntries(t, dir, "b", []command.Entry{
		{Kind: command.TimedHashEntry, DB: 1, Name: name, Values: command.Args{[]byte("f"), []byte("v"), later}},
		{Kind: command.SetEntry, DB: 2, Name: name, Expiry: 5e12, Values: command.Words("m")},
		{Kind: command.SortedSetEntry, DB: 3, Name: name, Values: command.Args{[]byte("m"), command.ScoreValue(-2.5)}},
		{Kind: command.ListEntry, DB: 15, Name: name, Values: command.Words("a", "b"), More: true},
		{Kind: command.ListEntry, DB: 15, Name: name, Values: command.Words("c"), Offset: 2},
	})
	to := commandtest.NewCluster(3)
	if tally, err := restoreFrom(t.Context(), dir, to, Refuse); err != nil || tally.Written != 4 {
		t.Fatalf("%+v, %v", tally, err)
	}
	for words, want := range map[string]string{
		"1 hpexpiretime k fields 1 f": "*[4000000000000]", "2 smembers k": `*[$"m"]`, "2 pexpiretime k": "5000000000000",
		"3 zscore k m": `$"-2.5"`, "15 lrange k 0 -1": `*[$"a" $"b" $"c"]`, "0 exists k": "0",
	} {
		got, err := ask(t.Context(), to, cluster.Point(cluster.Hash(name)), false, command.Words(strings.Fields("_in "+words)...))
		if err != nil || got.String() != want {
			t.Errorf("in database %s: got %v, %v", words, got, err)
		}
	}
}
