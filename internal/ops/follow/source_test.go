package follow

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestSourcesAreReadAndNeverQuoted(t *testing.T) {
	s, err := ParseSource([]string{"rediss://me@cache.example", "rediss://me@[::1]:7000/"})
	if must(t, err); !slices.Equal(s.Addrs, []string{"cache.example:6379", "[::1]:7000"}) || s.User != "me" || s.TLS.ServerName != "cache.example" {
		t.Errorf("got %+v", s)
	}
	for _, urls := range []string{"redis://:sesame@a", "redis://me:sesame%@a", "redis://a?password=sesame", "redis://a/1", "a:1", "redis://a rediss://b"} {
		if _, err := ParseSource(strings.Fields(urls)); err == nil || strings.Contains(err.Error(), "sesame") {
			t.Errorf("%s: got %v", urls, err)
		}
	}
}

// A shard may be ahead of the plan, with writes that the new master never had.
func TestAResumedRunKnowsHowFarAnyShardHasGot(t *testing.T) {
	f := &Follower{plan: plan{Parts: []Part{{History: "old", Copied: true, Checkpoint: Checkpoint{Offset: 1000, Position: 50}}}}}
	promoted := standing{master: true, history: "new", former: "old", offset: 9000, shared: 1020}
	for position, want := range map[uint64]bool{10: true, 70: true, 71: false} {
		if r := newReplica(t.Context(), nil, &tracker{f, 0}, position); promoted.continues("old", r.applied) != want {
			t.Errorf("with a shard at %d: want %v", position, want)
		}
	}
}

func TestMovingSlotsAreNamed(t *testing.T) {
	const other, own = "b 10.0.0.2:1@2,name master - 0 0 4 connected 11-16383\n", "a :1@2 myself,master - 0 0 3 connected 0-8 10"
	s := standing{master: true}
	s.readNodes("self:1", other+own)
	must(t, s.serves("0-8 10"))
	wantError(t, s.serves("0-10"), "slot 9 has moved")
	s.readNodes("self:1", own+" [10->-b]")
	wantError(t, s.serves("0-8 10"), "slot 10 is moving")
}

func TestSnapshotsEndByLengthOrByMark(t *testing.T) {
	mark := strings.Repeat("ab", markBytes/2)
	for _, sent := range []string{"\n\n$5\r\nREDIS*1", "\n$EOF:" + mark + "\r\nREDIS" + mark} {
		var file bytes.Buffer
		size, err := receiveSnapshot(bufio.NewReader(iotest.OneByteReader(strings.NewReader(sent))), &file)
		if must(t, err); file.String()[:size] != "REDIS" {
			t.Errorf("%q: got %d bytes of %q", sent, size, &file)
		}
		_, err = receiveSnapshot(bufio.NewReader(strings.NewReader(sent[:len(sent)-3])), &file)
		wantError(t, err, "EOF")
	}
}

func TestASpoolWrapsAroundAndIsBounded(t *testing.T) {
	s, err := newSpool(8)
	must(t, err)
	defer s.close()
	got := make([]byte, 12)
	for _, step := range []struct {
		write string
		read  []byte
	}{{"abcdef", got[:4]}, {"ghijkl", got[4:]}} {
		_, err = s.Write([]byte(step.write))
		must(t, err)
		_, err = s.Write([]byte("xyz"))
		wantError(t, err, "too far behind")
		_, err = io.ReadFull(s, step.read)
		must(t, err)
	}
	if string(got) != "abcdefghijkl" || !s.empty() {
		t.Errorf("got %q", got)
	}
}

func TestLagIsTheAgeOfTheLastMarkReached(t *testing.T) {
	var l lag
	for i := range int64(3 * maxSamples) {
		l.add(sample{time.Unix(i, 0), 10 * i})
	}
	now := time.Unix(3*maxSamples, 0)
	if behind, near := l.at(now, 5), l.at(now, 10*now.Unix()-25); len(l) > 3 || behind != 3*maxSamples*time.Second || near != 3*time.Second {
		t.Errorf("got %v and %v", behind, near)
	}
}

func TestDigestsTellValuesApart(t *testing.T) {
	var seen []digest
	for _, lines := range []string{
		"ping", "set k a", "set k b", "set k a pxat 5000", "set k a pxat 9000", "sadd k a", "rpush k a b", "rpush k b a", "zadd k 1 a", "zadd k 2 a",
		"hset k a b c d", "hset k a d c b", "hset k a b c d; hpexpireat k 5000 fields 1 a", "hset k a b c d; hpexpireat k 9000 fields 1 a",
		"xadd k 1 a b", "xadd k 2 a b", "xadd k 1 a b; xgroup create k g 1", "xadd k 1 a b; xgroup create k g 0; xreadgroup group g c streams k >",
		"xadd k 1 a b; xgroup create k g 0; xreadgroup group g d streams k >",
	} {
		b, k := newBench(t, 1), key{name: "k"}
		must(t, b.play(b.start(), strings.Split(lines, ";")...))
		found, err := b.digests(t.Context(), []key{k}, digestOf)
		if must(t, err); slices.ContainsFunc(seen, found[k].matches) || !found[k].matches(found[k]) {
			t.Errorf("%s: its digest must match only itself", lines)
		}
		seen = append(seen, found[k])
	}
}

func TestHashesMayDifferOnlyInExpiredFields(t *testing.T) {
	const hash = "hset k a 1 b 2 c 3; hpexpireat k 5000 fields 1 a; hpexpireat k 9000 fields 1 b;"
	after := func(lines string) *command.Entry {
		b := newBench(t, 1)
		must(t, b.play(b.start(), strings.Split(hash+lines, ";")...))
		e, err := b.fetchInPages(t.Context(), key{name: "k"}, nil)
		must(t, err)
		return &e
	}
	whole := after("ping")
	for lines, want := range map[string]bool{
		"ping": true, "hdel k a": true, "hdel k b": false, "hdel k c": false, "hset k c 4": false,
		"hpersist k fields 1 a": false, "pexpireat k 9000": false, "del k": false, "set k a": false,
	} {
		if other := after(lines); sameFields(whole, other, 7000) != want || sameFields(other, whole, 7000) != want {
			t.Errorf("%s: want %v", lines, want)
		}
	}
}
