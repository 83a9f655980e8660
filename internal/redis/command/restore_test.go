package command_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// export returns a shard's entries, joined, by name, after checking its totals against its rows.
func (s *shard) export() map[string]command.Entry {
	s.t.Helper()
	entries := map[string]command.Entry{}
	var keys, size int64
	exporter := command.Exporter{Rows: &rows.Overlay{Top: s.Rows, Base: rows.Empty{}}, Emit: func(e *command.Entry) error {
		name := strings.Repeat("db ", int(e.DB)) + string(e.Name)
		kept := command.Entry{Kind: e.Kind, DB: e.DB, Name: bytes.Clone(e.Name), Expiry: e.Expiry, Values: entries[name].Values}
		if kept.Members() != e.Offset || (!e.More && e.Offset+e.Members() != e.Total) || (e.Members() > 1 && e.Weight() > 2*command.RestoreWeight) {
			s.t.Errorf("%s has %d members of weight %d at %d of %d, after %d", name, e.Members(), e.Weight(), e.Offset, e.Total, kept.Members())
		}
		for _, v := range e.Values {
			kept.Values = append(kept.Values, bytes.Clone(v))
		}
		if entries[name] = kept; e.IsKey() && !e.More {
			keys++
		}
		return nil
	}}
	var err error
	s.do("ping")
	s.Last.Tx.Scan(s.Span, func(key, value []byte) bool {
		size += int64(len(key) + len(value))
		err = exporter.Add(key, value)
		return err == nil
	})
	if err = errors.Join(err, exporter.Finish()); err != nil || keys != s.Keys || size != s.Bytes {
		s.t.Fatalf("the rows have %d keys in %d bytes, and the totals %d in %d: %v", keys, size, s.Keys, s.Bytes, err)
	}
	return entries
}

func (s *shard) fillHash(key string, fields, valueBytes int) {
	for i := 0; i < fields; {
		words := []string{"hset", key}
		for stop := min(i+1000, fields); i < stop; i++ {
			words = append(words, fmt.Sprintf("%06d", i), strings.Repeat("v", valueBytes))
		}
		if reply := s.do(words...); strings.Contains(reply, "ERR") {
			s.t.Fatal(reply)
		}
	}
}

func (s *shard) sweepAfter(d time.Duration) {
	s.now = s.now.Add(d)
	for range 2 { // the first pass may leave fields as garbage
		for from := s.Sweep(s.now, nil, 1000); from != nil; {
			from = s.Sweep(s.now, from, 1000)
		}
	}
}

func TestExportAndRestore(t *testing.T) {
	from, to := newShard(t), newShard(t)
	from.do("mset", "", "empty key", "empty value", "", "big", strings.Repeat("b", command.MaxValueBytes))
	from.do("set", "session", "s", "ex", "100000")
	from.do("set", "brief", "s", "ex", "1")
	from.do("hset", "cart", "tea", "1", "", "")
	from.fillHash("{t}a", 100, 50)
	from.fillHash("{t}b", 2000, 50)
	from.fillHash("{t}deleted", 1000, 5)
	for _, size := range []int{3, 3000} {
		for _, family := range []string{"hash", "set", "zset", "list"} {
			from.fillWith(family, fmt.Sprint(family, size), size)
			from.do("copy", fmt.Sprint(family, size), fmt.Sprint(family, size), "db", "15")
		}
		from.expect("*[1 1]", "hexpire", fmt.Sprint("hash", size), "100000", "fields", "2", nth(0), nth(2))
	}
	from.do("rename", "{t}a", "{t}z")
	from.do("expire", "{t}b", "100000")
	from.do("del", "{t}deleted")
	// With the lengths of its fields, this is more than one request can hold.
	from.fillHash("largest", 100_000, 161)
	_, watched := from.watch("absent")
	sha, loaded := from.keyspace().LoadScript([]byte("return 1"))
	_, noted := ingest.SetRestoreNote(from.keyspace(), "note")
	if err := errors.Join(watched, loaded, noted); err != nil {
		t.Fatal(err)
	}
	want := from.export()
	if len(want) != 26 || string(want[sha].Values[0]) != "return 1" {
		t.Fatalf("exported %q", slices.Sorted(maps.Keys(want)))
	}
	delete(want, sha)

	to.now += 5000
	to.fillHash("cart", 1000, 5)
	to.fillHash("{t}b", 500, 5)
	to.do("set", "largest", "a string", "ex", "10")
	keyspace := to.keyspace()
	keyspace.Ask = func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		if size := len(command.Body(args)); size > wire.MaxRequestBytes {
			t.Fatalf("a request of %d bytes", size)
		}
		return to.ask(shard, write, args)
	}
	keys := slices.Collect(maps.Values(want))
	delete(want, "brief")
	for _, run := range []struct {
		overwrite bool
		want      command.Tally
	}{{false, command.Tally{Written: 21, Kept: 3, Expired: 1}}, {true, command.Tally{Written: 24, Expired: 1}}} {
		if tally, err := ingest.Restore(keyspace, cluster.AllHashes, keys, ingest.Load{Overwrite: run.overwrite}); err != nil || tally != run.want {
			t.Fatalf("with overwrite %v: %+v, %v", run.overwrite, tally, err)
		}
	}
	to.sweepAfter(2 * time.Hour)
	from.sweepAfter(2 * time.Hour)
	if !maps.EqualFunc(to.export(), want, func(a, b command.Entry) bool {
		return a.Kind == b.Kind && a.Expiry == b.Expiry && slices.EqualFunc(a.Values, b.Values, bytes.Equal)
	}) {
		t.Error("the restored keys differ")
	}
	if extra := to.Bytes - from.Bytes; extra > 0 {
		t.Errorf("the restore left %d bytes more than the original", extra)
	}
}

func TestHalfRestoredHashIsUnseenAndSwept(t *testing.T) {
	from, to := newShard(t), newShard(t)
	from.fillHash("h", 3000, 10)
	keyspace, requests := to.keyspace(), 0
	keyspace.Ask = func(shard cluster.HashRange, write bool, args command.Args) (resp.Value, error) {
		if requests++; requests > 3 {
			return resp.Value{}, errors.New("interrupted")
		}
		return to.ask(shard, write, args)
	}
	if _, err := ingest.Restore(keyspace, cluster.AllHashes, []command.Entry{from.export()["h"]}, ingest.Load{}); err == nil || to.Bytes == 0 {
		t.Fatalf("%d bytes were written: %v", to.Bytes, err)
	}
	if listed, err := to.keyspace().Keys([]byte("*")); err != nil || len(listed) != 0 || len(to.export()) != 0 || to.do("exists", "h") != "0" {
		t.Errorf("part of a hash shows: %q, %v", listed, err)
	}
	if to.sweepAfter(2 * time.Hour); to.Bytes != 0 {
		t.Errorf("%d bytes are left", to.Bytes)
	}
}

// The structure of a list is larger after RPUSH than after LPUSH, and must not count.
func TestAListAtItsLimitIsRestored(t *testing.T) {
	from, to := newShard(t), newShard(t)
	push := append([]string{"lpush", "jobs"}, slices.Repeat([]string{strings.Repeat("j", 400)}, 500)...)
	for !strings.Contains(from.do(push...), "exceed the limit") {
		continue
	}
	length := from.do("llen", "jobs")
	if _, err := ingest.Restore(to.keyspace(), cluster.AllHashes, []command.Entry{from.export()["jobs"]}, ingest.Load{}); err != nil {
		t.Fatal(err)
	}
	to.expect(length, "llen", "jobs")
	to.expect("$"+push[2], "rpop", "jobs")
	to.expect("-ERR the key would exceed", append(push, push[2:]...)...)
}

func TestTheLimitCountsOnlyMembers(t *testing.T) {
	const nameBytes = 8<<10 - 8 // with its score
	for _, step := range []int{1, -1} {
		s := newShard(t)
		add := func(i int) string {
			return s.do("zadd", "z", fmt.Sprint(i*step), fmt.Sprintf("%08d", i)+strings.Repeat("n", nameBytes-8))
		}
		for i := range 1000 { // what comes and goes leaves no trace
			add(i)
		}
		s.expect("900", "zremrangebyrank", "z", "50", "949")
		for i := 1000; add(i) == "1"; i++ {
			continue
		}
		s.expect(fmt.Sprint(command.MaxCollectionBytes/(16<<10)), "zcard", "z")
	}
}
