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

	committedInCopy = "hazard: a backup commits a transaction that its copy has prepared"
	droppedFromCopy = "hazard: a backup leaves out a transaction that its copy has prepared"
)

// backUpAmidTransfers takes a backup as ops/backup does, while money moves between accounts. Shards hear of its
// cut one by one or from each other, and gateways and nodes stop meanwhile. The accounts in it must sum to zero.
func (s *stage) backUpAmidTransfers() {
	s.rest()
	var accounts []string
	for i := range 2 * s.spec.Shards {
		accounts = append(accounts, fmt.Sprint("account:", s.traffic.clock, ":", i))
	}
	s.traffic.clock++
	stop := s.keepTransferring(accounts)
	s.pass(s.between(0, 10*s.roundTrip()))
	cut, least := wire.Cut(s.now), make([]uint64, s.spec.Shards)
	for _, shard := range s.rand.Perm(len(least)) {
		least[shard] = s.tellOfCut(cluster.ShardID(shard), wire.Announce, cut)
		if s.chance(0.2) {
			pick(s.world, (*world).restartGateway, (*world).pauseGateway)(s.world, nil)
		}
		s.pass(s.between(0, 3*s.roundTrip()))
	}
	if s.chance(0.3) {
		s.restartNow(s.lead)
	}
	copies := make([]node.Snapshot, len(least))
	for shard := range copies {
		copies[shard] = s.copyBefore(cluster.ShardID(shard), cut, least[shard])
		s.pass(s.between(0, 3*s.roundTrip()))
	}
	stop()
	if balances, sum := s.balancesIn(copies, accounts); sum != 0 {
		fail(halfInBackup, "its accounts sum to %d: %v", sum, balances)
	}
	for _, shard := range s.shards() {
		s.tellOfCut(shard, wire.Dismiss, cut)
	}
	s.stopFaults()
	s.awaitSettled()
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
func (w *world) tellOfCut(shard cluster.ShardID, kind wire.StepKind, cut wire.Cut) (index uint64) {
	for deadline := w.now + time.Minute; index == 0; {
		if w.now > deadline {
			fail("a shard never took a backup's cut", "shard %d", shard)
		}
		g, answered := pick(w, w.gateways...), false
		g.process.post(func() {
			g.router.Submit(router.Call{To: w.owners.Start(shard), Write: true, Body: (&wire.Step{Kind: kind, Cut: cut}).Append(nil), Done: func(r router.Result) {
				if answered = true; wire.DecodeStepReply(r.Body).Outcome == wire.StepDone {
					index = r.Index
				}
			}})
		})
		w.await(hold, func() bool { return answered })
	}
	return index
}

// copyBefore takes a shard from any replica that has it as it was before a cut.
func (w *world) copyBefore(shard cluster.ShardID, cut wire.Cut, least uint64) (snapshot node.Snapshot) {
	var err error
	if !w.await(hold, func() bool {
		m := pick(w, w.voters(shard)...)
		snapshot, err = m.node.OpenSnapshot(wire.SnapshotRequest{Cluster: w.spec.ID, Source: m.id, Shard: shard, MinIndex: least, Cut: cut})
		return err == nil && decodeState(snapshot.State).Ledger.Txns.Cuts().Crossed < cut
	}) {
		fail("no replica has kept a shard for its backup", "shard %d: %v", shard, err)
	}
	return snapshot
}

func (w *world) balancesIn(copies []node.Snapshot, accounts []string) (balances map[string]int, sum int) {
	states := make([]replica.State, len(copies))
	for shard := range copies {
		states[shard] = decodeState(copies[shard].State)
	}
	balances = map[string]int{}
	exporter := command.Exporter{Emit: func(e *command.Entry) (err error) {
		if slices.Contains(accounts, string(e.Name)) {
			balances[string(e.Name)], err = strconv.Atoi(string(e.Values[0]))
			sum += balances[string(e.Name)]
		}
		return err
	}}
	for shard, c := range copies {
		settled, _, err := backup.Settle(c.Span, &states[shard], c.Rows(), func(t *txns.Txn) bool {
			decided := t.CommittedIn(func(shard cluster.ShardID) *txns.Txn { return states[shard].Ledger.Txns.Get(t.ID) })
			w.reached[map[bool]string{true: committedInCopy, false: droppedFromCopy}[decided]]++
			return decided
		})
		if exporter.Rows = settled; err == nil {
			settled.Scan(c.Span, func(key, value []byte) bool {
				err = exporter.Add(key, value)
				return err == nil
			})
		}
		if err != nil {
			fail("a backup cannot read its copy", "shard %d: %v", shard, err)
		}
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
