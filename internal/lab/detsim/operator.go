package detsim

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

// answerTime is how long the operator waits for one answer.
const answerTime = 500 * time.Millisecond

// operator is the process that sends an operator's commands.
type operator struct {
	host
	id      cluster.NodeID
	asked   cluster.NodeID
	answers []wire.Control
	// reads are those sent straight to a machine, by Seq less one.
	reads []*operation
}

func (*operator) Advance(cluster.Now)  {}
func (*operator) Flush() time.Duration { return math.MaxInt64 }

func (o *operator) Receive(f *wire.Frame) {
	for _, r := range f.Replies {
		if r.Status != wire.OK {
			continue
		}
		if op := o.reads[r.Seq-1]; op.returned == 0 {
			o.process.w.record(op, router.Result{Body: r.Body})
			o.process.w.tracef(&o.host, op.key.shard, "returns %v, from %v", op, f.From)
		}
	}
	if f.From == o.asked {
		o.answers = append(o.answers, f.Control...)
	}
}

func (o *operator) send(m *machine, c wire.Control) {
	o.sendFrame(m, &wire.Frame{Control: []wire.Control{c}})
}

func (o *operator) sendFrame(m *machine, f *wire.Frame) {
	p := o.process
	f.Header = wire.Header{Cluster: p.w.spec.ID, From: o.id, To: m.id, Wall: p.clocks().Wall}
	p.Send(cluster.Contact{ID: m.id, Addr: m.facts.Addr}, f)
}

// readDirectly asks one machine for each key of a shard, whoever leads it. What
// it answers is judged like any other read.
func (w *world) readDirectly(m *machine, shard cluster.ShardID) {
	o := &w.operator
	for _, k := range w.traffic.keys {
		if k.shard == shard && m.up() {
			op := w.begin(o.name, o.id, k, k.read())
			op.err = router.ErrUnknown
			o.reads = append(o.reads, op)
			o.sendFrame(m, &wire.Frame{Requests: []wire.Request{{Seq: uint64(len(o.reads)), Shard: shard, Depth: w.splits.depths[shard], Body: op.body(k.name)}}})
		}
	}
}

// ask sends a question once, and lets time pass until an answer of type T comes.
func ask[T wire.Control](w *world, m *machine, question wire.Control) (answer T, ok bool) {
	o := &w.operator
	o.asked, o.answers = m.id, nil
	o.send(m, question)
	w.await(answerTime, func() bool {
		for _, c := range o.answers {
			if answer, ok = c.(T); ok {
				break
			}
		}
		return ok
	})
	return answer, ok
}

// insist repeats a question until it is answered.
func insist[T wire.Control](w *world, m *machine, question wire.Control) (answer T) {
	if !w.await(10*time.Second, func() (ok bool) {
		answer, ok = ask[T](w, m, question)
		return ok
	}) {
		fail("a command got no answer", "%s: %T %+v", m.name, question, question)
	}
	return answer
}

// order has a machine carry out a command, which must succeed.
func (w *world) order(m *machine, command wire.Control) {
	if done := insist[*wire.Done](w, m, command); done.Error != "" {
		fail("a command failed: "+numbers.ReplaceAllString(done.Error, "N"), "%s: %T %+v: %s", m.name, command, command, done.Error)
	}
}

// found starts the fleet and makes a cluster of it.
func (w *world) found() {
	w.gather()
	w.create()
	w.awaitHealth("a new cluster", 20*time.Second)
}

// gather starts the fleet, and waits until the seed lists it.
func (w *world) gather() {
	var fleet []cluster.Machine
	for i := range w.setup.onDemand {
		fleet = append(fleet, onDemandMachine(i))
	}
	for i := range w.setup.spot {
		fleet = append(fleet, spotMachine(i%w.setup.pools))
	}
	w.gatherFleet(fleet)
}

func (w *world) gatherFleet(fleet []cluster.Machine) {
	w.operator = operator{host: w.newHost("op"), id: cluster.NodeID(w.rand.Uint64())}
	w.newProcess(&w.operator.host).logic = &w.operator
	w.addFounders(fleet)
	var seen *wire.Description
	if !w.await(10*time.Second, func() (ok bool) {
		seen, ok = ask[*wire.Description](w, w.machines[0], &wire.Describe{})
		return ok && len(seen.Machines) == len(w.machines)
	}) {
		fail("the machines never gathered at the seed", "it says %+v", seen)
	}
}

func (w *world) create() {
	spec := cluster.Spec{ID: cluster.ID(w.rand.Uint64()), Shards: uint32(w.setup.shards), Cells: uint16(w.setup.cells)}
	w.note("create", "%+v", spec)
	w.order(w.machines[0], &wire.Create{Spec: spec, NoStandbys: !w.setup.standbys})
	w.spec, w.owners = spec, spec.FoundingMap()
	for _, m := range w.machines[:seedMachines] {
		w.seeds.fixed = append(w.seeds.fixed, m.facts.Addr)
	}
}
