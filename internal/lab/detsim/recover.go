package detsim

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// operatorDelay is how long a shard seems lost before the operator steps in.
const operatorDelay = 6 * time.Second

const (
	lossAfterRecovery = "hazard: a recovered shard loses its only voter"
	repeatedRecovery  = "hazard: a recovered shard loses every replica"
	unbornRecovered   = "state: a recovery finds a child only inside its parent"
	twinsRefused      = "state: a recovery refuses to go on beside twins"
)

// recoverLostShards does what `spotkv recover` does, if a shard is past the promise.
func (w *world) recoverLostShards() {
	if w.await(operatorDelay, func() bool { return !slices.ContainsFunc(w.shards(), w.pastPromise) }) {
		return
	}
	shard := w.shards()[slices.IndexFunc(w.shards(), w.pastPromise)]
	if w.setup.profile == siege && len(w.rescue.leaderless) > 0 {
		w.recoverCells()
		return
	}
	if w.setup.profile != beyond {
		// Twins and voters with a bad block count as lost, though they serve. Such a shard must heal with no operator.
		// Twins outbid each other in turns until one gives way, and a shard that needs one of them has no leader in the other's turns.
		w.await(healTime, func() bool {
			return len(w.machinesWhere((*machine).twinned)) == 0 || !slices.ContainsFunc(w.shards(), w.stopped)
		})
		w.trustCopies()
		if !slices.ContainsFunc(w.shards(), w.stopped) {
			return
		}
		fail("faults within the promise cost a shard its majority", "shard %s: %s", shardName(shard), configText(w.ledger(shard).newest()))
	}
	pick(w, (*world).recoverOnce, (*world).recoverAndLoseTheCopy, (*world).recoverAndLoseAll)(w, shard)
}

func (w *world) stopped(shard cluster.ShardID) bool {
	return w.pastPromise(shard) && w.leader(shard) == nil
}

func (w *world) recoverOnce(cluster.ShardID) { w.recoverCells() }

// recoverAndLoseTheCopy loses the replica that a shard was rebuilt from before
// any copy of it ends. The next recovery must find what the other survivors held.
func (w *world) recoverAndLoseTheCopy(shard cluster.ShardID) {
	held, ids := map[*machine]entryID{}, map[*machine]cluster.NodeID{}
	for _, m := range w.running() {
		ids[m] = m.id
		if s := m.replicas[shard]; s != nil && votes(w.ledger(shard).newest().On(m.id)) && m.image.badBlocks[shard] == nil {
			held[m] = entryID{s.replica.Facts().LastIndex, s.replica.Facts().LastTerm}
		}
	}
	copyTime := w.setup.copyTime
	w.setup.copyTime = time.Minute
	w.recoverCells()
	w.pass(w.between(3*time.Second, 6*time.Second))
	w.setup.copyTime = copyTime
	chosen := w.leader(shard)
	if chosen == nil || !w.ledger(shard).newest().Parked() || !w.loseForGood(shard, chosen) {
		return
	}
	var found entryID
	for _, repair := range w.planRecovery(w.cellOf(shard)) {
		if repair.Shard() == shard {
			found = entryID{repair.Rebuild.Replica.LastIndex, repair.Rebuild.Replica.LastTerm}
		}
	}
	for _, m := range w.running() {
		had, ok := held[m]
		if other := held[m.twin]; m.twin != nil && m.id != ids[m] && other.before(had) {
			had = other // it has given way to its twin, which a doubtful replica does even with the longer log
		}
		w.reachedIf(ok, lossAfterRecovery)
		if ok && found.before(had) {
			fail("a copy was dropped while its shard needed it", "%s held shard %s up to %+v, and a recovery finds %+v", m.name, shardName(shard), had, found)
		}
	}
	w.recoverCells()
}

func (e entryID) before(other entryID) bool {
	return cmp.Or(cmp.Compare(e.term, other.term), cmp.Compare(e.index, other.index)) < 0
}

// recoverAndLoseAll loses every replica of a shard that has healed, so that the next
// recovery finds no trace of the first. The planner and the gateways remember it.
func (w *world) recoverAndLoseAll(shard cluster.ShardID) {
	w.recoverCells()
	w.awaitHealth("after a recovery", healTime)
	if w.loseForGood(shard, w.members(shard)...) {
		w.reached[repeatedRecovery]++
		w.recoverCells()
		w.awaitHealth("after a second recovery", healTime)
	}
}

// loseForGood destroys some machines and waits for the operator, unless that would empty a shard's cell.
func (w *world) loseForGood(shard cluster.ShardID, lost ...*machine) bool {
	if len(w.inCell(w.cellOf(shard))) <= len(lost) {
		return false
	}
	for _, m := range lost {
		w.note("fault: loss after a recovery", "%s", m.name)
		w.destroy(m)
	}
	w.stopFaults()
	w.pass(operatorDelay)
	return true
}

func (w *world) recoverCells() {
	for cell := range w.cells() {
		// A cell that lost every machine has none to rebuild on until a new one joins it.
		for tries := 6; tries > 0 && !w.await(10*time.Second, func() bool { return len(w.inCell(cell)) > 0 }); tries-- {
			w.supplyMissingPools()
		}
		w.verifyCopies(w.planRecovery(cell))
		coversAll := w.grown() // as the plan is made: a cell may be added while it is carried out
		var absent []cluster.NodeID
		repairs := w.planRecovery(cell)
		for _, repair := range repairs {
			absent = append(absent, repair.Absent...)
		}
		if len(absent) > 0 {
			for _, m := range w.around(cell) {
				w.order(m, &wire.Fence{Nodes: absent})
			}
		}
		if len(repairs) > 0 {
			w.rebuildAll(cell)
		}
		if coversAll {
			return
		}
	}
}

// rebuildAll plans again for as long as some shard has yet to be split from its parent.
func (w *world) rebuildAll(cell cluster.CellID) {
	for repairs, until := w.inspectAndPlan(cell, true), w.now+healTime; len(repairs) > 0; {
		unborn := map[cluster.ShardID]bool{}
		now, later := admin.Scope{Spec: w.spec}.Round(repairs)
		for _, repair := range now {
			if repair.Rebuild.CutUp != nil {
				w.order(w.homes[repair.Node], &repair.Rebuild)
			}
			if repair.Unborn {
				unborn[repair.Shard()] = true
			} else {
				w.rebuild(&repair)
			}
		}
		if len(unborn) == 0 {
			return
		} else if w.note(unbornRecovered, "%v", unborn); w.now > until {
			fail("a recovery waits for ever for a split", "%v", unborn)
		}
		w.pass(200 * time.Millisecond)
		repairs = slices.Concat(later, slices.DeleteFunc(w.inspectAndPlan(cell, true), func(r admin.Repair) bool { return !unborn[r.Shard()] }))
	}
}

// verifyCopies has the copies that some repairs would rebuild from or discard read through, and mended if they are damaged.
func (w *world) verifyCopies(repairs []admin.Repair) {
	token := w.rand.Uint64()
	for _, repair := range repairs {
		for _, id := range append(repair.Discards, repair.Node) {
			question := &wire.Inspect{Verify: []cluster.ShardID{repair.Shard()}, Token: token}
			if !w.await(time.Minute, func() bool { return !insist[*wire.Inspection](w, w.homes[id], question).Verifying }) {
				fail("a recovery waits for ever on a copy that is read through", "%s, shard %s", w.homes[id].name, shardName(repair.Shard()))
			}
		}
	}
}

// planRecovery changes nothing on the nodes.
func (w *world) planRecovery(cell cluster.CellID) []admin.Repair {
	return w.inspectAndPlan(cell, false)
}

// inspectAndPlan inspects a cell. If the command would refuse because of twins, the operator does as it says and tries again.
func (w *world) inspectAndPlan(cell cluster.CellID, binding bool) []admin.Repair {
	shards := admin.Scope{Spec: w.spec, Roots: w.spec.FoundingMap().ShardsIn(cell)}
	if w.grown() {
		shards.Roots = w.shards()[:w.spec.Shards]
	}
	question := shards.Question()
	question.Binding = binding
	inspect := func(m *machine) admin.Survivor {
		return admin.Survivor{Node: m.id, Addr: m.facts.Addr, Inspection: *insist[*wire.Inspection](w, m, question)}
	}
	var survivors, twins []admin.Survivor
	for _, m := range w.around(cell) {
		// The command has one address for each node, and learns of a twin only from the survivors.
		if m != w.homes[m.id] && m.twinned() && m.twin.up() {
			continue
		}
		survivors = append(survivors, inspect(m))
	}
	for _, lead := range admin.TwinLeads(shards, survivors) {
		for _, m := range w.machinesWhere(func(m *machine) bool { return m.up() && m.id == lead.ID && m.facts.Addr == lead.Addr }) {
			twins = append(twins, inspect(m))
		}
	}
	if refusal := (*admin.TwinsError)(nil); errors.As(admin.CheckTwins(shards, survivors, twins), &refusal) {
		w.note(twinsRefused, "%v", refusal)
		for _, m := range w.machinesWhere(func(m *machine) bool { return m.twinned() && m.facts.Addr == refusal.Stop }) {
			w.destroy(m)
			w.homes[m.twin.id] = m.twin
		}
		w.stopFaults()
		w.pass(operatorDelay)
		return w.inspectAndPlan(cell, binding)
	}
	return admin.Plan(shards, survivors)
}

func (w *world) rebuild(repair *admin.Repair) {
	shard, from := repair.Shard(), &repair.Rebuild.Replica
	l := w.ledger(shard)
	w.noteRecoveredDepth(shard, repair.Rebuild.Depth)
	missing := from.LastTerm < l.acked.term || from.LastIndex < l.acked.index
	onlyWaited := w.reached[waitsForCell] > 0
	switch {
	case repair.Loss == admin.NoLoss && missing:
		fail("recovery wrongly says that no saved write is missing", "shard %s acknowledged %+v, and is rebuilt from %+v", shardName(shard), l.acked, *from)
	case repair.Loss == admin.NoLoss:
		w.note("state: recovery without loss", "shard %s on %v", shardName(shard), repair.Node)
	default:
		w.note("state: recovery that warns of loss", "shard %s on %v, truly missing a write: %t", shardName(shard), repair.Node, missing)
	}
	if repair.Loss != admin.NoLoss && !onlyWaited {
		// Nothing is promised of these keys from here on.
		w.traffic.stopped = true
		w.awaitAnswers()
		w.checkHistory()
		w.traffic.keys = slices.DeleteFunc(w.traffic.keys, func(k *key) bool { return k.shard == shard })
		w.ballast = slices.DeleteFunc(w.ballast, func(k *key) bool { return k.shard == shard })
		w.forgetGroupsIn(shard)
	}
	l.rebuilds = append(l.rebuilds, max(repair.Rebuild.Version, l.newest().Version))
	if w.order(w.homes[repair.Node], &repair.Rebuild); onlyWaited && missing {
		fail("a wait for a lost cell costs a saved write", "shard %s acknowledged %+v, and is rebuilt from %+v", shardName(shard), l.acked, *from)
	}
}

// awaitUndoneSplits requires the gateways to forget, unasked, the splits that a recovery has undone.
// A write that is sent for a lost half may get UNKNOWN: its gateway cannot send it for the whole without risking a repeat.
func (w *world) awaitUndoneSplits() {
	remembers := func(g *gateway) bool {
		for part := range g.router.Map().Over(cluster.HashRange{Last: math.MaxUint64}) {
			if !w.owners.Has(part.Shard) {
				return true
			}
		}
		return false
	}
	if !w.await(10*time.Second, func() bool { return !slices.ContainsFunc(w.gateways, remembers) }) {
		fail("a gateway keeps a split that a recovery has undone", "")
	}
}
