package detsim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file checks that bounded live data means bounded stored bytes. It goes by the
// rows that replicas hold, and not by their own counts.

const (
	garbageMade = "hazard: writers make many times more garbage than there is live data"

	outgrown   = "stored bytes outgrow the live data"
	neverFreed = "deleted data is never freed"

	// churnLife is the lifetime of what expires, and churnWindow is how long it may be live, clocks' errors included.
	churnLife   = 50 * time.Millisecond
	churnWindow = churnLife + 2*maxSkew + 100*time.Millisecond
	churnTime   = 5 * time.Second
	// manyMembers are too many to be deleted along with their key.
	manyMembers = 300
)

// churn is a workload that keeps little data alive, and makes garbage for ever.
type churn struct {
	writers int
	period  time.Duration
	// rowBytes is at least what one write stores.
	rowBytes int64
	// write returns the commands of the nth write, which are one transaction.
	write func(key string, n int) [][]string
}

// numbered returns a command with n copies of some words, where # is their number.
func numbered(start string, n int, words ...string) []string {
	all := strings.Fields(start)
	for i := range n {
		for _, word := range words {
			all = append(all, strings.Replace(word, "#", strconv.Itoa(i), 1))
		}
	}
	return all
}

func churns() map[string]churn {
	life, value := fmt.Sprint(churnLife.Milliseconds()), strings.Repeat("v", 2000)
	small := func(write func(key, name string) [][]string) churn {
		return churn{3, 40 * time.Millisecond, 2200, func(key string, n int) [][]string { return write(key, strconv.Itoa(n)) }}
	}
	all := map[string]churn{
		"expiring strings": small(func(key, name string) [][]string { return [][]string{{"SET", key + name, value, "PX", life}} }),
		"expiring lists": small(func(key, name string) [][]string {
			return [][]string{{"RPUSH", key + name, value[:1000], value[:1000]}, {"PEXPIRE", key + name, life}}
		}),
		"expiring fields": small(func(key, name string) [][]string {
			return [][]string{{"HSETEX", key, "PX", life, "FIELDS", "1", name, value}}
		}),
		"hashes whose fields all expire": small(func(key, name string) [][]string {
			return [][]string{{"HSETEX", key + name, "PX", life, "FIELDS", "1", name, value}}
		}),
		"a trimmed list": {1, 500 * time.Millisecond, manyMembers * 600, func(key string, _ int) [][]string {
			return [][]string{numbered("RPUSH "+key, manyMembers, value[:520]), {"LTRIM", key, "0", "3"}}
		}},
	}
	for name, words := range map[string][]string{"hash": {"HSET", "#", "v"}, "set": {"SADD", "member#"}, "sorted set": {"ZADD", "#", "#"}} {
		fill := func(key string) []string { return numbered(words[0]+" "+key, manyMembers, words[1:]...) }
		all["a replaced "+name] = churn{1, 250 * time.Millisecond, manyMembers * 60, func(key string, _ int) [][]string {
			return [][]string{{"DEL", key}, fill(key)}
		}}
		all["an expiring "+name] = churn{1, 200 * time.Millisecond, manyMembers * 60, func(key string, n int) [][]string {
			return [][]string{fill(key + strconv.Itoa(n)), {"PEXPIRE", key + strconv.Itoa(n), life}}
		}}
	}
	return all
}

func (s *stage) churnAtRandom() {
	all := churns()
	s.churn(all[pick(s.world, slices.Sorted(maps.Keys(all))...)], pick[command.DB](s.world, 0, 1, command.Databases-1))
}

// churn runs a workload, and requires the shard to stay within a multiple of what is live. It
// ends with a large deletion, and may take the leader away before that has been swept.
func (s *stage) churn(c churn, db command.DB) {
	s.rest()
	// An earlier story may have left a value of another type.
	key, before := fmt.Sprint("{", s.key.name, "}churn", s.now.Milliseconds()), s.keyBytes(s.lead, s.shard)
	writes, writing, end := 0, c.writers, s.now+churnTime
	var write func()
	write = func() {
		start := s.now
		if start >= end {
			writing--
			return
		}
		writes++
		s.sendWrite(s.shard, db, c.write(key, writes), func(_ resp.Value, err error) {
			if err != nil || s.now-start > maxStall {
				fail("the sweep held up a writer", "shard %d, for %v: %v", s.shard, s.now-start, err)
			}
			s.after(max(start+c.period-s.now, 0), write)
		})
	}
	for range c.writers {
		write()
	}
	// What is live, what a pass and the one before it may leave, and the debt that is allowed.
	live := c.rowBytes * int64(c.writers) * int64(churnWindow/c.period+1)
	limit := 2*before + 3*live + int64(s.setup.checkpointBytes)
	for ; writing > 0; s.pass(100 * time.Millisecond) {
		for _, m := range s.members(s.shard) {
			if stored := s.keyBytes(m, s.shard); stored > limit {
				fail(outgrown, "%s stores %d bytes of shard %d after %d writes, of which %d at most are live", m.name, stored, s.shard, writes, before+live)
			}
		}
	}
	s.reachedIf(c.rowBytes*int64(writes) > 2*limit, garbageMade)

	s.deleteLargeSet(db, manyMembers, s.chance(0.5))
}

// deleteLargeSet may cut the leader's power as soon as that has answered.
func (s *stage) deleteLargeSet(db command.DB, members int, crash bool) {
	key := "{" + s.key.name + "}large"
	_, _ = s.awaitWrite(s.shard, db, numbered("SADD "+key, members, "#"))
	s.workTime = time.Second / 2 // so that the sweep has not begun
	_, _ = s.awaitWrite(s.shard, db, []string{"DEL", key})
	if s.workTime = 0; crash && s.leader(s.shard) != nil {
		s.restartNow(s.leader(s.shard))
	}
}

// storedBytes sums the rows of a machine's replica.
func (w *world) storedBytes(m *machine, shard cluster.ShardID) int64 {
	return m.sumRows(shard, func([]byte) bool { return true })
}

// keyBytes leaves out the changes that wait for the feed's shipper, which may be away.
func (w *world) keyBytes(m *machine, shard cluster.ShardID) int64 {
	return m.sumRows(shard, func(key []byte) bool { return !w.feeds || key[cluster.RowPrefixLen] != eval.FeedRows })
}

func (m *machine) sumRows(shard cluster.ShardID, counts func(key []byte) bool) (sum int64) {
	if s := m.replicas[shard]; s != nil {
		s.replica.Rows().Scan(s.replica.Hashes().Span(), func(key, value []byte) bool {
			if counts(key) {
				sum += int64(len(key) + len(value))
			}
			return true
		})
	}
	return sum
}

// sendWrite sends commands that are in no key's history, and passes on the first one's reply.
func (w *world) sendWrite(shard cluster.ShardID, db command.DB, commands [][]string, then func(resp.Value, error)) {
	g, body := w.gateways[0], command.AppendHeader(nil, resp.RESP2, command.Whole)
	for _, words := range commands {
		body = command.Append(body, db.In(command.Words(words...))...)
	}
	g.process.post(func() {
		g.router.Submit(router.Call{To: w.owners.Start(shard), Write: true, Body: body, Done: func(r router.Result) {
			if r.Err != nil {
				then(resp.Value{}, r.Err)
			} else {
				then(command.Reply(r.Body))
			}
		}})
	})
}

func (w *world) awaitWrite(shard cluster.ShardID, db command.DB, commands ...[]string) (reply resp.Value, err error) {
	done := false
	w.sendWrite(shard, db, commands, func(v resp.Value, e error) { reply, err, done = v, e, true })
	if !w.await(2*hold, func() bool { return done }) {
		fail("a gateway never answered a call", "%.40q", commands[0][0])
	}
	return reply, err
}

// awaitNoRows deletes every key, and requires that no replica is then left with any row.
// So nothing has leaked, whatever faults have struck while it was being deleted.
func (w *world) awaitNoRows() {
	deadline := w.now + time.Minute
	for _, shard := range w.shards() {
		for from, done := "", false; !done && w.now < deadline; {
			if v, err := w.awaitWrite(shard, 0, []string{"_flush", from, "all"}); err == nil {
				from, done = string(v.Text), len(v.Text) == 0
			}
		}
	}
	for _, shard := range w.shards() {
		holds := func(m *machine) bool { return w.storedBytes(m, shard) > 0 }
		for ; slices.ContainsFunc(w.members(shard), holds); w.pass(100 * time.Millisecond) {
			if w.now > deadline {
				m := w.members(shard)[slices.IndexFunc(w.members(shard), holds)]
				fail(neverFreed, "%s stores %d bytes of shard %d, which has no keys", m.name, w.storedBytes(m, shard), shard)
			}
		}
		if v, err := w.awaitWrite(shard, 0, []string{"_count"}); err == nil && v.Int != 0 {
			fail("a shard miscounts its keys", "shard %d has none, and says %d", shard, v.Int)
		}
	}
}
