package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

// operatorDelay is how long a shard seems lost before the operator steps in.
const operatorDelay = 6 * time.Second

// recoverLostShards does what `spotkv recover` does, if a shard is past the promise.
func (w *world) recoverLostShards() {
	if w.await(operatorDelay, func() bool { return !slices.ContainsFunc(w.shards(), w.pastPromise) }) {
		return
	}
	switch w.setup.profile {
	case steady, waves, scripted:
		shard := w.shards()[slices.IndexFunc(w.shards(), w.pastPromise)]
		fail("faults within the promise cost a shard its majority", "shard %s: %s", shardName(shard), configText(w.ledger(shard).newest()))
	case mixed:
		w.note("state: a shard slipped past the promise", "")
	case beyond:
	}
	w.recoverCells()
}

func (w *world) recoverCells() {
	for cell := range cluster.CellID(w.spec.Cells) {
		// A cell that lost every machine has none to rebuild on until a new one joins it.
		for tries := 6; tries > 0 && !w.await(10*time.Second, func() bool { return len(w.inCell(cell)) > 0 }); tries-- {
			w.supplyMissingPools()
		}
		var absent []cluster.NodeID
		for _, repair := range w.planRecovery(cell) {
			absent = append(absent, repair.Absent...)
		}
		if len(absent) > 0 {
			for _, m := range w.inCell(cell) {
				w.order(m, &wire.Fence{Nodes: absent})
			}
		}
		for _, repair := range w.planRecovery(cell) {
			w.rebuild(&repair)
		}
	}
}

func (w *world) planRecovery(cell cluster.CellID) []admin.Repair {
	shards := slices.DeleteFunc(w.shards(), func(shard cluster.ShardID) bool { return w.spec.CellOf(shard) != cell })
	var survivors []admin.Survivor
	for _, m := range w.inCell(cell) {
		survivors = append(survivors, admin.Survivor{Node: m.id, Replicas: insist[*wire.Inspection](w, m, &wire.Inspect{Shards: shards}).Replicas})
	}
	return admin.Plan(shards, survivors)
}

func (w *world) rebuild(repair *admin.Repair) {
	shard, from := repair.Shard(), &repair.Rebuild.Replica
	l := w.ledger(shard)
	missing := from.LastTerm < l.acked.term || from.LastIndex < l.acked.index
	switch {
	case repair.Loss == admin.NoLoss && missing:
		fail("recovery wrongly says that no saved write is missing", "shard %s acknowledged %+v, and is rebuilt from %+v", shardName(shard), l.acked, *from)
	case repair.Loss == admin.NoLoss:
		w.note("state: recovery without loss", "shard %s on %v", shardName(shard), repair.Node)
	default:
		w.note("state: recovery that warns of loss", "shard %s on %v, truly missing a write: %t", shardName(shard), repair.Node, missing)
	}
	if repair.Loss != admin.NoLoss {
		// Nothing is promised of these keys from here on.
		w.traffic.stopped = true
		w.awaitAnswers()
		w.checkHistory()
		w.traffic.keys = slices.DeleteFunc(w.traffic.keys, func(k *key) bool { return k.shard == shard })
	}
	l.rebuilds = append(l.rebuilds, max(repair.Rebuild.Version, l.newest().Version))
	w.order(w.homes[repair.Node], &repair.Rebuild)
}
