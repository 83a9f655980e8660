package detsim

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	fed "github.com/spotkv/spotkv/internal/base/change"
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/feedtest"
	"github.com/spotkv/spotkv/internal/ops/feed/order"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const (
	feedDiffers    = "the feed does not rebuild a shard"
	feedOutOfOrder = "the feed has a key's changes out of order"
	feedTorn       = "a prefix of the feed has half of a transaction"
	feedHasGap     = "the feed has a gap without a cause"
	feedOmits      = "the feed lacks a confirmed write, or has one twice"
	backlogDropped = "state: a leader drops changes that were not shipped"
	feedGapNamed   = "state: the feed names a gap"
	feedHasTxn     = "state: the feed has a transaction of several parts"
	feedHasEdit    = "state: the feed has an edit of a large collection"
)

// feedAccounts is how many accounts and queues the feed's own clients use. Their balances sum to zero, and the queues have queuedJobs.
const feedAccounts, queuedJobs = 6, 12

// The feed's clients give states to feedOrders keys.
const feedOrders, feedOrderPrefix = 3, "placed-order:"

func feedAccount(i int) string { return fmt.Sprint("fed-account:", i) }
func feedQueue(i int) string   { return fmt.Sprint("fed-queue:", i%3) }

// feedReader rebuilds the cluster's keys from the segments.
type feedReader struct {
	chain  *feed.Chain
	mirror *feedtest.Mirror
	// unknown has the hashes of which changes are missing. With any gap, transactions may be torn.
	unknown []cluster.HashRange
	torn    bool
	// silenced means that a shard has been given up on. A later shipper may then miss the parts that an earlier one released.
	silenced bool
	// latest has the last change of each key.
	latest map[feedtest.Name]fed.Change
	// states counts the records of each state of an order, and confirmed has the states whose writes were confirmed.
	states    map[string]int
	confirmed []string
	// statesSent numbers the states.
	statesSent int
	// nows wait for the feed to reach them. The first so many confirmed states have been checked for those.
	nows    []awaitedNow
	checked int
	// undated means that some change has come without its lead, as below cluster format 9.
	undated bool
}

func (r *feedReader) start(place feed.Place) {
	*r = feedReader{chain: feed.At(place, 1), mirror: feedtest.NewMirror(), latest: map[feedtest.Name]fed.Change{}, states: map[string]int{}}
}

func (r *feedReader) knows(hash uint64) bool {
	return !slices.ContainsFunc(r.unknown, func(hashes cluster.HashRange) bool { return hashes.Has(hash) })
}

// startFeedTraffic has clients move money and jobs across shards, for as long as there is other traffic.
func (w *world) startFeedTraffic() {
	fill := []string{"EVAL", "if redis.call('setnx', KEYS[2], 1) == 1 then redis.call('rpush', KEYS[1], unpack(ARGV)) end", "2", feedQueue(0), "{" + feedQueue(0) + "}filled"}
	for i := range queuedJobs {
		fill = append(fill, fmt.Sprint(i, padding))
	}
	w.saveAt(cluster.Point(cluster.Hash([]byte(feedQueue(0)))), command.Body(fill))
	for i := range 2 * gateways {
		w.keepMoving(w.gateways[i%gateways], w.streamOf("fed client", fmt.Sprint(i)))
	}
}

// keepMoving sends one transaction after another, in bursts. It does not wait for them, since a gateway may be killed.
func (w *world) keepMoving(g *gateway, from *stream) {
	defer w.drawFrom(from).end()
	if w.traffic.stopped {
		return
	}
	w.after(w.between(0, pick(w, 5*time.Millisecond, 5*time.Millisecond, 2*time.Second)), func() { w.keepMoving(g, from) })
	if w.traffic.resting || !g.listens() {
		return
	}
	if w.chance(0.3) {
		w.sendStates(g)
		return
	}
	pair, amount := w.rand.Perm(feedAccounts), fmt.Sprint(1+w.rand.IntN(1_000_000))
	commands := pick(w,
		[]command.Args{command.Words("DECRBY", feedAccount(pair[0]), amount), command.Words("INCRBY", feedAccount(pair[1]), amount)},
		[]command.Args{command.Words("LMOVE", feedQueue(pair[0]), feedQueue(pair[1]), "LEFT", "RIGHT")})
	stream := g.coordinator.NewStream()
	g.process.post(func() {
		stream.Run([]txn.Request{{Commands: commands, Exec: true, Proto: resp.RESP2}}, func([]txn.Result) {})
	})
}

// sendStates sends a pipeline whose requests give a few orders states that no other request gives. Some requests set two orders.
func (w *world) sendStates(g *gateway) {
	r := &w.shipper.reader
	requests, states := make([]txn.Request, 1+w.rand.IntN(5)), map[int][]string{}
	for i := range requests {
		requests[i] = txn.Request{Exec: true, Proto: resp.RESP2}
		for _, order := range w.rand.Perm(feedOrders)[:1+w.rand.IntN(2)] {
			r.statesSent++
			key, state := fmt.Sprint(feedOrderPrefix, order), fmt.Sprint(r.statesSent)
			requests[i].Commands = append(requests[i].Commands, command.Words("SET", key, state))
			states[i] = append(states[i], key+" "+state)
		}
	}
	stream := g.coordinator.NewStream()
	g.process.post(func() {
		merges := g.router.Format() < cluster.Format9
		stream.Run(requests, func(results []txn.Result) {
			for i, result := range results {
				if !merges && bytes.HasSuffix(result.Reply, []byte(resp.OK)) {
					r.confirmed = append(r.confirmed, states[i]...)
				}
			}
		})
	})
}

// checkConfirmedStates requires a record of each, but in a gap.
func (w *world) checkConfirmedStates() { w.requireStates(feedOmits, w.shipper.reader.confirmed) }

func (w *world) requireStates(check string, states []string) {
	r := &w.shipper.reader
	for _, state := range states {
		key, _, _ := strings.Cut(state, " ")
		if r.states[state] == 0 && r.knows(cluster.Hash([]byte(key))) {
			fail(check, "no record has %q", state)
		}
	}
}

// readSegment checks the one that has just been written.
func (w *world) readSegment() {
	r := &w.shipper.reader
	segment, err := r.chain.Read(context.Background(), cluster.AllHashes)
	if err != nil {
		fail("a segment cannot be read", "%v", err)
	}
	for _, gap := range segment.Gaps {
		w.checkGap(gap)
	}
	for _, step := range segment.Steps {
		w.reachedIf(len(step) > 1, feedHasTxn)
		moves := false
		for i := range step {
			moves = w.replay(r.inRunningTime(&step[i])) || moves
		}
		if moves && !r.torn {
			w.checkTotals(step)
		}
	}
	w.checkNow(&segment.Header)
}

// checkGap allows one only where a recovery, a full disk or a silent shard explains it.
func (w *world) checkGap(gap feed.Gap) {
	if gap.Why == order.WhyBegun {
		return
	}
	r := &w.shipper.reader
	w.note(feedGapNamed, "%v", gap)
	r.torn = true
	if gap.Why == order.WhySilent {
		r.silenced = true
		return // every change still comes
	}
	explained := w.wentBackFor(gap)
	r.unknown = append(r.unknown, gap.Hashes)
	for shard, l := range w.ledgers {
		if len(l.rebuilds) > 0 && w.spec.Hashes(shard, w.spec.BornAt(shard)).Overlaps(gap.Hashes) {
			return
		}
	}
	if w.reached[backlogDropped] == 0 && !explained && !r.silenced {
		fail(feedHasGap, "%v", gap)
	}
}

// replay applies a change to the mirror, and reports whether it has moved money or jobs.
func (w *world) replay(c *fed.Change) (moves bool) {
	r := &w.shipper.reader
	err := c.EachRecord(func(record *fed.Record) error {
		if !r.knows(record.Hash) {
			return nil
		}
		name := feedtest.Name{DB: command.DB(record.DB), Hash: record.Hash, Name: string(record.Key)}
		last := r.latest[name]
		if c.Index < last.Index || (c.Shard == last.Shard && c.Number < last.Number) {
			fail(feedOutOfOrder, "%q has change %d of shard %d after change %d of shard %d", record.Key, c.Number, c.Shard, last.Number, last.Shard)
		}
		r.latest[name] = *c
		if state := feedtest.Describe(record); record.Kind == fed.Entire && strings.HasPrefix(state, feedOrderPrefix) {
			r.states[state]++
			if r.states[state] > 1 {
				fail(feedOmits, "%q has a second record, in change %d of shard %d", state, c.Number, c.Shard)
			}
		}
		w.reachedIf(record.Kind == fed.Edited, feedHasEdit)
		moves = moves || strings.HasPrefix(string(record.Key), "fed-")
		return r.mirror.Apply(record)
	})
	if err != nil {
		fail(feedDiffers, "change %d of shard %d: %v", c.Number, c.Shard, err)
	}
	return moves
}

func (w *world) checkTotals(step feed.Step) {
	mirror := w.shipper.reader.mirror
	money, jobs := 0, int64(0)
	for i := range feedAccounts {
		balance, _ := command.Reply(mirror.Read("GET", feedAccount(i)))
		n, _ := strconv.Atoi(string(balance.Text))
		money += n
	}
	for i := range 3 {
		length, _ := command.Reply(mirror.Read("LLEN", feedQueue(i)))
		jobs += length.Int
	}
	if money != 0 || (jobs != 0 && jobs != queuedJobs) {
		fail(feedTorn, "after change %d of shard %d, the accounts sum to %d and there are %d jobs", step[0].Number, step[0].Shard, money, jobs)
	}
}

// awaitMirror requires the mirror to come to hold what the leaders do.
func (w *world) awaitMirror() {
	r := &w.shipper.reader
	var differences []string
	if !w.await(time.Minute, func() bool {
		w.pass(500 * time.Millisecond)
		if w.shipper.sequencer.Unheard() > 0 || w.shipper.sequencer.HasNews() {
			differences = []string{"the shipper has not caught up"}
			return false
		}
		truth := feedtest.Contents{}
		for _, shard := range w.shards() {
			m := w.leader(shard)
			if m == nil {
				differences = []string{fmt.Sprint("shard ", shard, " has no leader")}
				return false
			}
			replica := m.replicas[shard].replica
			m.drive.inspected = true
			err := truth.AddRows(replica.Rows(), replica.Hashes().Span())
			m.drive.inspected = false
			if err != nil {
				fail(feedDiffers, "shard %d cannot be read: %v", shard, err)
			}
		}
		got, err := r.mirror.Contents()
		if err != nil {
			fail(feedDiffers, "the mirror cannot be read: %v", err)
		}
		unknown := func(name feedtest.Name, _ feedtest.Value) bool { return !r.knows(name.Hash) }
		maps.DeleteFunc(got, unknown)
		maps.DeleteFunc(truth, unknown)
		differences = got.Differences(truth, r.expirySlack())
		return differences == nil
	}) {
		fail(feedDiffers, "%d differences:\n%s", len(differences), strings.Join(differences[:min(len(differences), 5)], "\n"))
	}
}

// checkRecoveriesNamed requires a gap wherever a shard has been rebuilt, whether or not that has lost a change.
func (w *world) checkRecoveriesNamed() {
	for _, shard := range w.shards() {
		if len(w.ledger(shard).rebuilds) > 0 && w.shipper.reader.knows(w.spec.Hashes(shard, w.spec.BornAt(shard)).First) {
			fail("a recovery made no gap in the feed", "shard %d", shard)
		}
	}
}
