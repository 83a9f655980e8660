package scenarios

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file says what the samples under testdata/formats hold. They were written by
// past releases, so it may gain keys for a new release but must change none.

const (
	firstRelease = "0.1"
	sampleScript = "return redis.call('get', KEYS[1])"
	// A sample has each key once for each of these. Keys of the first were
	// checkpointed, and those of the second are only in the log.
	inRows, inLog = "rows", "log"
)

var beforeStreams = []string{"0.2", "0.3", "0.4", "0.5", "0.6", "0.7"}

// sampleKey is a string, unless it has one kind of members.
type sampleKey struct {
	db      command.DB
	expires bool
	value   string
	// fields makes it a hash, in which those that timedFields names expire.
	fields      map[string]string
	timedFields []string
	set, list   []string
	// ranked makes it a sorted set, in which each member's score is sampleScore of its index.
	ranked []string
	// stream makes it a stream with an entry for each, and a group in which the first is pending.
	stream []string
}

func sampleScore(rank int) string { return fmt.Sprint(float64(rank) - 2.5) }

func numbered(prefix string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func numberedFields(part string, count int) map[string]string {
	fields := map[string]string{}
	for i, name := range numbered("item", count) {
		fields[name] = fmt.Sprint(part, i)
	}
	return fields
}

// sampleKeys returns one part of a release's sample.
func sampleKeys(release, part string) map[string]sampleKey {
	keys := map[string]sampleKey{
		part + ":empty":        {},
		part + ":\x00\xff\r\n": {value: "\x00\xff\r\n"},
		part + ":long":         {value: strings.Repeat(part, 20000)},
		part + ":session":      {value: "token", expires: true},
		part + ":cart":         {fields: map[string]string{"tea": "2", "": ""}},
		part + ":timed cart":   {fields: map[string]string{"rice": "1"}, expires: true},
		"{tag}" + part:         {fields: numberedFields(part, 300), expires: true},
	}
	for i := range 30 {
		keys[fmt.Sprint(part, ":order:", i)] = sampleKey{value: fmt.Sprint("state ", i)}
	}
	if release == firstRelease {
		return keys
	}
	// Each type comes small enough for its key's row, and large enough for rows of its own.
	maps.Copy(keys, map[string]sampleKey{
		part + ":small set":     {set: []string{"", "a", "\x00\xff"}},
		part + ":large set":     {set: numbered("member", 4000), expires: true},
		part + ":small list":    {list: []string{"b", "", "a", "b"}, expires: true},
		part + ":large list":    {list: numbered("element", 1000)},
		part + ":small ranks":   {ranked: []string{"z", "", "a"}},
		part + ":large ranks":   {ranked: numbered("player", 1000), expires: true},
		part + ":small leases":  {fields: map[string]string{"held": "1", "kept": "2"}, timedFields: []string{"held"}},
		part + ":large leases":  {fields: numberedFields(part, 500), timedFields: numbered("item", 250)},
		part + ":other string":  {db: 1, value: "in database 1", expires: true},
		part + ":other hash":    {db: 1, fields: numberedFields(part, 300)},
		part + ":last database": {db: 15, list: []string{"x"}},
	})
	if !slices.Contains(beforeStreams, release) {
		keys[part+":small stream"] = sampleKey{stream: []string{"", "a"}, expires: true}
		keys[part+":large stream"] = sampleKey{stream: numbered("event", 500)}
	}
	return keys
}

// write creates the key.
func (key sampleKey) write(t *testing.T, k command.Keyspace, name string) {
	k.DB = key.db
	words := []string{"set", name, key.value}
	switch {
	case key.fields != nil:
		words = []string{"hset", name}
		for field, value := range key.fields {
			words = append(words, field, value)
		}
	case key.set != nil:
		words = append([]string{"sadd", name}, key.set...)
	case key.list != nil:
		words = append([]string{"rpush", name}, key.list...)
	case key.ranked != nil:
		words = []string{"zadd", name}
		for rank, member := range key.ranked {
			words = append(words, sampleScore(rank), member)
		}
	case key.stream != nil:
		runOn(t, k, "xadd", name, "0-1", "text", key.stream[0])
		runOn(t, k, "xgroup", "create", name, "cooks", "0")
		for _, text := range key.stream[1:] {
			runOn(t, k, "xadd", name, "0-*", "text", text)
		}
		words = []string{"xclaim", name, "cooks", "first", "0", "0-1", "force"}
	}
	runOn(t, k, words...)
	at := fmt.Sprint(farFuture.UnixMilli())
	if key.timedFields != nil {
		runOn(t, k, append([]string{"hpexpireat", name, at, "fields", fmt.Sprint(len(key.timedFields))}, key.timedFields...)...)
	}
	if key.expires {
		runOn(t, k, "pexpireat", name, at)
	}
}

// check reads all of the key.
func (key sampleKey) check(t *testing.T, k command.Keyspace, name string) {
	k.DB = key.db
	var got, want []string
	switch {
	case key.fields != nil:
		key.checkFields(t, k, name)
	case key.set != nil:
		got, want = slices.Sorted(slices.Values(texts(runOn(t, k, "smembers", name)))), slices.Sorted(slices.Values(key.set))
	case key.list != nil:
		got, want = texts(runOn(t, k, "lrange", name, "0", "-1")), key.list
	case key.ranked != nil:
		got, want = texts(runOn(t, k, "zrange", name, "0", "-1")), slices.Clone(key.ranked)
		got = append(got, texts(runOn(t, k, append([]string{"zmscore", name}, key.ranked...)...))...)
		for rank := range key.ranked {
			want = append(want, sampleScore(rank))
		}
	case key.stream != nil:
		for _, entry := range runOn(t, k, "xrange", name, "-", "+").Items {
			got = append(got, texts(entry.Items[1])[1])
		}
		for _, pending := range runOn(t, k, "xpending", name, "cooks", "-", "+", "10").Items {
			got = append(got, texts(pending)[:2]...)
		}
		want = append(slices.Clone(key.stream), "0-1", "first")
	default:
		if v := runOn(t, k, "get", name); v.Kind == resp.Bulk {
			got = []string{string(v.Text)}
		}
		want = []string{key.value}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%q is %.200s", name, fmt.Sprintf("%q", got))
	}
	if got, want := runOn(t, k, "pexpiretime", name).Int, sampleExpiry(key.expires); got != want {
		t.Errorf("%q expires at %d, not %d", name, got, want)
	}
}

func (key sampleKey) checkFields(t *testing.T, k command.Keyspace, name string) {
	got := map[string]string{}
	for pair := range slices.Chunk(texts(runOn(t, k, "hgetall", name)), 2) {
		got[pair[0]] = string(runOn(t, k, "hget", name, pair[0]).Text)
	}
	if !maps.Equal(got, key.fields) {
		t.Errorf("%q is %q", name, got)
	}
	fields := slices.Collect(maps.Keys(key.fields))
	expiries := runOn(t, k, append([]string{"hpexpiretime", name, "fields", fmt.Sprint(len(fields))}, fields...)...).Items
	for i, field := range fields {
		if want := sampleExpiry(slices.Contains(key.timedFields, field)); expiries[i].Int != want {
			t.Errorf("%q of %q expires at %d, not %d", field, name, expiries[i].Int, want)
		}
	}
}

// sampleExpiry is the reply of PEXPIRETIME.
func sampleExpiry(expires bool) int64 {
	if expires {
		return farFuture.UnixMilli()
	}
	return -1
}

func texts(array resp.Value) (all []string) {
	for _, item := range array.Items {
		all = append(all, string(item.Text))
	}
	return all
}
