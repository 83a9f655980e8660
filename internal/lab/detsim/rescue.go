package detsim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A shard may be lost or parked only if no live machine, disk and link could have prevented it.
// While notices are the only fault, the bound is asked every second what it could still keep.

const (
	parkedNeedlessly = "a shard was parked though machines, disks and links could have prevented it"
	lostNeedlessly   = "a shard was lost though machines, disks and links could have prevented it"

	rescueOwed     = "hazard: a shard needs a copy to keep three pools, and the bound finds one"
	lastCopyOwed   = "hazard: a shard needs a copy to survive, and the bound finds one"
	parkingExcused = "state: a shard is parked where the bound finds no way"
	lossExcused    = "state: a shard loses its majority where the bound finds no way"
)

// duty is what the bound has found possible: to keep every shard in so many pools.
type duty struct {
	pools int
	// grounds has the deadlines through which it found that, each with the facts that it went by.
	grounds map[time.Duration]string
	// needsCopies is the hazard of a duty that takes copies to fulfil.
	needsCopies string
}

// rescue is the state of the check.
type rescue struct {
	// unhurried means that the cluster itself says when the next machine may go.
	unhurried      bool
	watching       bool
	serve, survive duty
	// deadlines are all that are kept.
	deadlines []time.Duration
	// leaderless are the shards that have lost their majority with an excuse, and extinct those with no copy left.
	leaderless, extinct []cluster.ShardID
}

// watchRescues holds the cluster to the bound until faults stop. No fault may come unannounced meanwhile.
func (w *world) watchRescues() {
	r := &w.rescue
	*r = rescue{
		watching: w.staysOneCell(),
		serve:    duty{promisedPools, map[time.Duration]string{}, rescueOwed},
		survive:  duty{1, map[time.Duration]string{}, lastCopyOwed},
	}
	w.undoAfter(time.Hour, func() { r.watching = false })
	var tick func()
	tick = func() {
		if r.watching {
			w.reckon()
			w.after(time.Second, tick)
		}
	}
	w.after(0, tick)
}

// evict gives a machine a notice, and has it reclaimed at the deadline.
func (w *world) evict(m *machine, notice time.Duration, reclaim func(*machine)) {
	w.doom(m, notice)
	r := &w.rescue
	r.deadlines = append(r.deadlines, m.deadline)
	// What was found so far may have counted on this machine.
	outdated := func(deadline time.Duration, _ string) bool { return deadline+worthMoving >= m.deadline }
	maps.DeleteFunc(r.serve.grounds, outdated)
	maps.DeleteFunc(r.survive.grounds, outdated)
	w.after(notice, func() {
		reclaim(m)
		w.after(0, w.checkRescues) // when the others with this deadline have gone too
	})
}

// reckon adds to the duties what the bound finds now.
func (w *world) reckon() {
	r := &w.rescue
	open := func(d *duty) bool {
		return slices.ContainsFunc(r.deadlines, func(deadline time.Duration) bool { return deadline >= w.now+spareTime && d.grounds[deadline] == "" })
	}
	if open(&r.survive) {
		w.extend(&r.survive)
	}
	if open(&r.serve) && len(r.leaderless) == 0 { // only an operator brings those back
		w.extend(&r.serve)
	}
}

func (w *world) extend(d *duty) {
	o := w.outlook()
	for _, deadline := range o.survivable(d.pools) {
		if deadline >= w.now+spareTime && d.grounds[deadline] == "" {
			d.grounds[deadline] = w.describeOutlook()
			w.note("bound", "every shard can keep %d pools through the deadline at %v", d.pools, deadline)
			w.reachedIf(slices.ContainsFunc(o.shards, func(c cargo) bool { return len(poolsPast(c.holders, deadline)) < d.pools }), d.needsCopies)
		}
	}
}

// owed returns the grounds of a duty if it covers every deadline that a shard may be acting on now, and otherwise "".
func (w *world) owed(d *duty) (grounds string) {
	if w.rescue.unhurried {
		return "Each machine went only after the last new one had said that it was ready."
	}
	for _, deadline := range w.rescue.deadlines {
		if deadline >= w.now && deadline <= w.now+spareTime {
			if grounds = d.grounds[deadline]; grounds == "" {
				break
			}
		}
	}
	return grounds
}

// holders returns the running machines with a whole copy of a shard that can count.
func (w *world) holders(shard cluster.ShardID) []*machine {
	return w.machinesWhere(func(m *machine) bool {
		as, stored := w.storedAs(m, shard)
		if s := w.forebear(m, shard); (as != shard && s == nil) || (s != nil && s.replica.Hollow()) {
			return false
		}
		member := w.ledger(shard).newest().On(m.id)
		return m.up() && stored && ((member != nil && !member.Retired) || slices.Contains(w.rescue.leaderless, shard))
	})
}

// inAnyCell returns the running machines, also of a cell that is still gathering them.
func (w *world) inAnyCell() (machines []*machine) {
	for cell := range w.atlasWide(func(a cluster.Atlas) int { return len(a) }) {
		machines = append(machines, w.inCell(cell)...)
	}
	return machines
}

func (w *world) outlook() *outlook {
	o, sites := &outlook{now: w.now, copyTime: w.setup.copyTime}, map[*machine]*site{}
	for _, m := range w.inAnyCell() {
		sites[m] = &site{pool: m.facts.Pool, end: never, rate: m.facts.LinkRate, space: m.space}
		if slices.Contains(w.rescue.deadlines, m.deadline) { // a distant one is not due in this run
			sites[m].end = m.deadline
		}
		o.sites = append(o.sites, sites[m])
	}
	for _, shard := range w.shards() {
		var c cargo
		for _, m := range w.holders(shard) {
			c.bytes, c.holders = max(c.bytes, m.image.rows.bytes(w.span(shard))), append(c.holders, sites[m])
		}
		if len(c.holders) > 0 {
			o.shards = append(o.shards, c)
		}
	}
	return o
}

func (w *world) describeOutlook() string {
	var b strings.Builder
	fmt.Fprintf(&b, "At %v the bound found a way, from these facts:\n", w.now)
	for _, m := range w.inAnyCell() {
		held := slices.DeleteFunc(w.shards(), func(shard cluster.ShardID) bool { return !slices.Contains(w.holders(shard), m) })
		fmt.Fprintf(&b, "  %-4s %-6s deadline %v, hinted %t, link %d, disk %d of %d, shards %v\n",
			m.name, m.facts.Pool, m.deadline, m.hinted, m.facts.LinkRate, m.image.size(), m.space, held)
	}
	return b.String()
}

// checkParking judges a shard that has just been parked, or is so at a deadline.
func (w *world) checkParking(shard cluster.ShardID) {
	if !w.rescue.watching {
		return
	}
	if grounds := w.owed(&w.rescue.serve); grounds != "" {
		fail(parkedNeedlessly, "shard %s: %s\n%s", shardName(shard), configText(w.ledger(shard).newest()), grounds)
	}
	w.reached[parkingExcused]++
}

// checkRescues judges every shard just after a deadline.
func (w *world) checkRescues() {
	r := &w.rescue
	if !r.watching {
		return
	}
	excuse := func(shard cluster.ShardID, list *[]cluster.ShardID, what string) {
		if slices.Contains(*list, shard) {
			return
		}
		if grounds := w.owed(&r.survive); grounds != "" {
			fail(lostNeedlessly, "shard %s has %s: %s\n%s", shardName(shard), what, configText(w.ledger(shard).newest()), grounds)
		}
		w.reached[lossExcused]++
		*list = append(*list, shard)
		clear(r.serve.grounds)
	}
	for _, shard := range w.shards() {
		if w.pastPromise(shard) {
			excuse(shard, &r.leaderless, "no majority")
		}
		if len(w.holders(shard)) == 0 {
			excuse(shard, &r.extinct, "no copy")
		}
	}
	for _, shard := range w.shards() {
		if w.ledger(shard).newest().Parked() {
			w.checkParking(shard)
		}
	}
}
