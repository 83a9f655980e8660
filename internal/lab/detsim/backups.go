package detsim

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
	"github.com/spotkv/spotkv/internal/core/replica"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/ops/backup"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const (
	halfInBackup = "a backup has half of a transaction"
	notKept      = "no replica has kept a shard for its backup"
	keyNotOnce   = "a backup does not have each key once"

	copiedWithParent = "hazard: a backup has a child in its parent's copy"
	copiedApart      = "hazard: a backup copies a child that was born after it began"
	committedInCopy  = "hazard: a backup commits a transaction that its copy has prepared"
	droppedFromCopy  = "hazard: a backup leaves out a transaction that its copy has prepared"
)

// backUpAmidTransfers takes a backup as ops/backup does, while money moves between accounts. Shards hear of its
// cut one by one or from each other, and meanwhile they split, and gateways and nodes stop. The accounts in it must sum to zero.
func (s *stage) backUpAmidTransfers() {
	s.rest()
	if s.reached[fleetGrows] > 0 && s.await(meetTime, s.grown) {
		s.awaitHomes()
	}
	for tries := 1; !s.tryBackup(); tries++ {
		if tries == 3 {
			fail(notKept, "handovers have overtaken %d backups", tries)
		}
	}
}

// tryBackup reports false if a handover has replaced every voter of a shard, which alone could have kept a copy. A real backup then begins again too.
func (s *stage) tryBackup() (taken bool) {
	nextIDs := map[cluster.ShardID]cluster.ReplicaID{}
	for _, shard := range s.shards() {
		nextIDs[shard] = s.ledger(shard).newest().NextID
	}
	replaced := func(shard cluster.ShardID) bool {
		members := s.ledger(shard).newest().Members
		for nextIDs[shard] == 0 {
			shard = s.spec.Parent(shard)
		}
		return s.grown() && !slices.ContainsFunc(members, func(m cluster.Member) bool { return votes(&m) && m.ID < nextIDs[shard] })
	}
	var accounts []string
	for i := range 2 * s.spec.Shards {
		accounts = append(accounts, fmt.Sprint("account:", s.traffic.clock, ":", i))
	}
	s.traffic.clock++
	for _, account := range accounts {
		s.saveAt(cluster.Point(cluster.Hash([]byte(account))), command.Body([]string{"SETNX", account, "0"}))
	}
	stop := s.keepTransferring(accounts)
	s.pass(s.between(0, 10*s.roundTrip()))
	cut, told, ordered := wire.Cut(s.now), s.shards(), false
	pause := func() {
		if s.splits.left > 0 && s.chance(0.3) {
			ordered = s.orderSplit(s.shardOf(pick(s.world, accounts...))) || ordered
		}
		s.pass(s.between(0, 3*s.roundTrip()))
	}
	for _, i := range s.rand.Perm(len(told)) {
		s.tellOfCut(told[i], wire.Announce, cut)
		if s.chance(0.2) {
			pick(s.world, (*world).restartGateway, (*world).pauseGateway)(s.world, nil)
		}
		pause()
	}
	if s.chance(0.3) {
		s.restartNow(s.lead)
	}
	copies := map[cluster.ShardID]node.Snapshot{}
	taken = true
	copied := backup.Tiling(s.spec, func(shard cluster.ShardID) cluster.Depth {
		snapshot, kept := s.copyBefore(shard, cut, s.tellOfCut(shard, wire.Announce, cut))
		if copies[shard] = snapshot; !kept && !replaced(shard) {
			fail(notKept, "shard %d", shard)
		} else if !kept {
			taken = false
			return s.splits.depths[shard]
		}
		depth := decodeState(copies[shard].State).Config.Depth
		s.reachedIf(depth < s.splits.depths[shard], copiedWithParent)
		s.reachedIf(!slices.Contains(told, shard), copiedApart)
		pause()
		return depth
	})
	stop()
	if taken {
		if balances, sum := s.balancesIn(copied, copies, accounts); sum != 0 {
			fail(halfInBackup, "its accounts sum to %d: %v", sum, balances)
		}
	}
	if ordered {
		s.pass(8 * time.Second) // so that no split is left for the next story
	}
	for _, shard := range s.shards() {
		s.tellOfCut(shard, wire.Dismiss, cut)
	}
	s.stopFaults()
	s.awaitSettled()
	return taken
}

// keepTransferring has three clients on each gateway move money, each as soon as its last transfer has ended.
func (w *world) keepTransferring(accounts []string) (stop func()) {
	stopped := false
	var transfer func(*gateway)
	transfer = func(g *gateway) {
		if stopped {
			return
		} else if !g.listens() {
			w.after(pollInterval, func() { transfer(g) })
			return
		}
		pair, amount := w.rand.Perm(len(accounts)), fmt.Sprint(1+w.rand.IntN(1_000_000))
		commands := []command.Args{command.Words("DECRBY", accounts[pair[0]], amount), command.Words("INCRBY", accounts[pair[1]], amount)}
		stream := g.coordinator.NewStream()
		g.process.post(func() {
			stream.Run([]txn.Request{{Commands: commands, Exec: true, Proto: resp.RESP2}}, func([]txn.Result) {
				w.after(time.Millisecond, func() { transfer(g) })
			})
		})
	}
	for i := range 3 * gateways {
		transfer(w.gateways[i%gateways])
	}
	return func() { stopped = true }
}

// tellOfCut sends a shard a backup's step until it is saved, and returns its place in the log.
func (w *world) tellOfCut(shard cluster.ShardID, kind wire.StepKind, cut wire.Cut) uint64 {
	return w.saveAt(cluster.Point(w.spec.Hashes(shard, w.spec.BornAt(shard)).First), (&wire.Step{Kind: kind, Cut: cut}).Append(nil))
}

// saveAt repeats a write until it is saved, and returns its place in the log.
func (w *world) saveAt(to cluster.HashRange, body []byte) (index uint64) {
	for deadline := w.now + time.Minute; index == 0; {
		if w.now > deadline {
			fail("a shard never took a backup's cut", "at hash %x", to.First)
		}
		g, answered := pick(w, w.gateways...), false
		g.process.post(func() {
			g.router.Submit(router.Call{To: to, Write: true, Body: body, Done: func(r router.Result) {
				if answered = true; r.Err == nil && (wire.DecodeStep(body) == nil || wire.DecodeStepReply(r.Body).Outcome == wire.StepDone) {
					index = r.Index
				}
			}})
		})
		w.await(hold, func() bool { return answered })
	}
	return index
}

// copyBefore takes a shard from any replica that has it as it was before a cut.
func (w *world) copyBefore(shard cluster.ShardID, cut wire.Cut, least uint64) (snapshot node.Snapshot, kept bool) {
	var err error
	kept = w.await(hold, func() bool {
		m := pick(w, w.voters(shard)...)
		snapshot, err = m.node.OpenSnapshot(wire.SnapshotRequest{Cluster: w.spec.ID, Source: m.id, Shard: shard, MinIndex: least, Cut: cut})
		return err == nil && decodeState(snapshot.State).Ledger.Txns.Cuts().Crossed < cut
	})
	return snapshot, kept
}

func (w *world) balancesIn(shards []cluster.ShardID, copies map[cluster.ShardID]node.Snapshot, accounts []string) (balances map[string]int, sum int) {
	states := map[cluster.ShardID]replica.State{}
	for shard := range copies {
		states[shard] = decodeState(copies[shard].State)
	}
	balances, found := map[string]int{}, 0
	exporter := command.Exporter{Emit: func(e *command.Entry) (err error) {
		if slices.Contains(accounts, string(e.Name)) {
			balances[string(e.Name)], err = strconv.Atoi(string(e.Values[0]))
			sum, found = sum+balances[string(e.Name)], found+1
		}
		return err
	}}
	for _, shard := range shards {
		c, span := copies[shard], backup.SpanOf(w.spec, shard, new(states[shard]))
		settled, _, err := backup.Settle(span, new(states[shard]), c.Rows(), func(t *txns.Txn) bool {
			decided := t.CommittedIn(func(shard cluster.ShardID) *txns.Txn { return states[shard].Ledger.Txns.Get(t.ID) })
			w.reached[map[bool]string{true: committedInCopy, false: droppedFromCopy}[decided]]++
			return decided
		})
		if exporter.Rows = settled; err == nil {
			settled.Scan(span, func(key, value []byte) bool {
				err = exporter.Add(key, value)
				return err == nil
			})
		}
		if err != nil {
			fail("a backup cannot read its copy", "shard %d: %v", shard, err)
		}
	}
	if found != len(accounts) || len(balances) != found {
		fail(keyNotOnce, "%d rows for %d accounts: %v", found, len(accounts), balances)
	}
	return balances, sum
}

func decodeState(encoded []byte) replica.State {
	state, err := replica.DecodeState(encoded)
	if err != nil {
		fail("a stored state does not decode", "%v", err)
	}
	return state
}
