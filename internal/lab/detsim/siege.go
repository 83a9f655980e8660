package detsim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/core/node"
)

// A siege is a series of kept notices in which links, disks and destinations are scarce. The bound judges it.

const (
	// Each shard holds ballastValues values of ballastBytes, so that its copies take time and space.
	ballastValues, ballastBytes = 4, 16 << 10
	shardBytes                  = ballastValues * ballastBytes

	shortNotice = 30 * time.Second
	// A rollout takes enough machines to cost a shard its three pools. Each new one may take readyTime.
	rolledMachines = 4
	readyTime      = 10 * time.Minute

	hintedFleet    = "fault: rebalance hints"
	distantNotice  = "fault: distant notice"
	rolledOut      = "hazard: a rollout waits on readiness"
	onlyAnchorLeft = "fault: every spot machine goes at once"
	tightDisks     = "fault: little room for repairs"
)

// besiege turns a drawn setup into that of a siege.
func (w *world) besiege(s *setup) {
	s.profile, s.cells = siege, 1
	s.pools, s.onDemand = 6+w.rand.IntN(3), pick(w, 0, 0, 0, 1)
	s.spot = s.pools * pick(w, 1, 2)
	s.shards = s.spot + 4 + w.rand.IntN(11)
	s.clients, s.thinkTime = 2, 4*time.Second
	s.checkpointBytes, s.copyTime = 32<<10, pick(w, 20*time.Millisecond, 100*time.Millisecond)
	s.standbys = w.chance(0.4)
	s.script = pick(w, (*siegeScript).poolAfterPool, (*siegeScript).poolAfterPool, (*siegeScript).poolAfterPool,
		(*siegeScript).aftershock, (*siegeScript).aftershock, (*siegeScript).rollOut)
	if w.chance(0.25) { // the order of copies matters only where each link has several to carry
		s.script, s.pools, s.spot, s.shards = (*siegeScript).mixedDeadlines, 8, 8, 24+w.rand.IntN(17)
	} else if s.onDemand > 0 && s.shards%3 == 0 {
		s.script = (*siegeScript).allSpot
	}
}

// siegeScript is the cloud's side of one siege.
type siegeScript struct {
	*world
	// hints is the share of machines that have one, and delay how long after its notice a machine is replaced.
	hints float64
	delay time.Duration
}

func (w *world) laySiege() {
	w.apart(w.loadBallast)
	if w.splits.left > 0 {
		w.apart(w.splitAtRest)
		w.awaitHealth("before a siege", healTime)
	}
	// Replacements come as the notice does, soon after the machine has gone, or only when all is over.
	s := &siegeScript{world: w, hints: pick(w, 0, 0, 0, 0.5, 1), delay: pick(w, 0, 35*time.Second, time.Hour, time.Hour)}
	w.setup.script(s)
	w.pass(max(slices.Max(w.rescue.deadlines)-w.now, 0) + time.Second)
}

// poolAfterPool takes any pools but one. Some that stay have a notice that is minutes or days away.
func (s *siegeScript) poolAfterPool() {
	s.begin(s.linkFor(s.between(200*time.Millisecond, 2500*time.Millisecond)), pick(s.world, 0, 0, 0.7, 0.8))
	pools, distant := s.shuffledPools(), pick(s.world, 0, 0, 1, 2)
	for _, m := range slices.Concat(pools[:distant]...) {
		s.postpone(m, pick(s.world, 15*time.Minute, 7*24*time.Hour))
	}
	gap, late := pick(s.world, 0, 0, 20*time.Second, 45*time.Second), pick(s.world, 0, 0.4)
	pools = pools[max(distant, 1):]
	for _, pool := range pools[:2+s.rand.IntN(len(pools)-1)] {
		s.pass(pick(s.world, 0, gap))
		if s.chance(late) {
			s.take(pool, node.LongestNotice)
		} else {
			s.take(pool, shortNotice)
		}
	}
}

// allSpot takes every spot machine at once, and no copy ends in time. Every value must then be read from the anchor.
func (s *siegeScript) allSpot() {
	s.delay = time.Hour
	s.begin(0, 0)
	s.setup.copyTime = time.Hour
	s.take(slices.Concat(s.shuffledPools()...), shortNotice)
	s.pass(shortNotice + time.Second)
	for _, k := range s.ballast {
		s.mustServe("an anchor does not serve its shard", 2*hold, s.gateways[0], k, func() request { return request{verb: "GET"} })
		if last := k.history[len(k.history)-1]; last.reply != ballastOf(k) {
			fail("an anchor lacks a saved value", "shard %d: %.100v", k.shard, last)
		}
	}
	s.reached[onlyAnchorLeft]++
}

func (s *siegeScript) mixedDeadlines() {
	s.delay = max(s.delay, shortNotice) // or new links would make it easy
	s.takeSoonAndLater(1+s.rand.IntN(3), pick(s.world, node.LongestNotice, node.LongestNotice, shortNotice+10*time.Second))
}

// takeSoonAndLater gives three pools a short notice and some more a long one, on the narrowest links that the bound allows.
func (s *siegeScript) takeSoonAndLater(more int, long time.Duration) {
	pools := s.shuffledPools()
	soon, later := slices.Concat(pools[:3]...), slices.Concat(pools[3:3+more]...)
	s.begin(s.narrowestLink(soon, later, long), 0)
	s.take(later, long)
	s.take(soon, shortNotice)
}

// narrowestLink returns about the lowest rate at which the bound would keep three pools through a short notice, beside a long one.
func (s *siegeScript) narrowestLink(soon, later []*machine, long time.Duration) int64 {
	for copyTime := (shortNotice - spareTime) / linkSlack; ; copyTime = copyTime * 9 / 10 {
		o := s.outlook()
		for i, m := range s.inCell(0) {
			if o.sites[i].rate = s.linkFor(copyTime); slices.Contains(soon, m) {
				o.sites[i].end = s.now + shortNotice
			} else if slices.Contains(later, m) {
				o.sites[i].end = s.now + long
			}
		}
		if copyTime < 200*time.Millisecond || len(o.survivable(promisedPools)) > 0 {
			return s.linkFor(copyTime * 95 / 100)
		}
	}
}

// aftershock takes a quarter of the fleet, lets repairs fill the rest, and then takes voters of the weakest shard.
func (s *siegeScript) aftershock() {
	s.delay = time.Hour
	s.begin(s.linkFor(s.between(200*time.Millisecond, time.Second)), pick(s.world, 0.75, 0.8, 0.85))
	s.take(slices.Concat(s.shuffledPools()[:2]...), shortNotice)
	for range 1 + s.rand.IntN(2) {
		s.pass(s.between(shortNotice+time.Second, 2*shortNotice))
		weakest := slices.MinFunc(s.shards(), func(a, b cluster.ShardID) int { return len(s.holders(a)) - len(s.holders(b)) })
		voters := s.voters(weakest)
		s.take(voters[:min(len(voters), 2, len(s.inCell(0))-1)], shortNotice)
	}
}

// rollOut replaces machines one by one as an orchestrator does: SIGTERM, a new empty node, and a wait until
// that is ready. No link could empty a machine in its notice, but that wait leaves no excuse for any shard.
func (s *siegeScript) rollOut() {
	machines := slices.Concat(s.shuffledPools()...)
	replicas := 0
	for _, m := range machines {
		replicas += len(m.replicas)
	}
	s.begin(s.linkFor(3*shortNotice/time.Duration(replicas/len(machines)+1)), 0)
	s.rescue.unhurried = true
	for _, old := range machines[:rolledMachines] {
		old.signalled = true
		s.evict(old, shortNotice, s.takeAway)
		s.pass(shortNotice + time.Second)
		s.awaitReady(s.replace(old))
	}
	s.reached[rolledOut]++
}

func (s *siegeScript) awaitReady(m *machine) {
	for end := s.now + readyTime; m.node.Stats().Unready != nil; s.pass(time.Second) {
		if s.now > end {
			fail("a rollout waits for ever on a node that is not ready", "%s: %v", m.name, m.node.Stats().Unready)
		}
	}
}

// shuffledPools returns the machines of each spot pool.
func (w *world) shuffledPools() (pools [][]*machine) {
	for _, pool := range w.rand.Perm(w.setup.pools) {
		pools = append(pools, w.machinesWhere(func(m *machine) bool { return m.facts.Pool == spotMachine(pool).Pool }))
	}
	return pools
}

// linkFor returns the rate of a link that carries a shard in some time.
func (*siegeScript) linkFor(copyTime time.Duration) int64 {
	return int64(shardBytes / copyTime.Seconds())
}

func (s *siegeScript) begin(linkRate int64, fill float64) {
	s.limitMachines(linkRate, fill)
	for _, m := range s.running() {
		s.mayHint(m)
	}
	s.watchRescues()
}

func (s *siegeScript) mayHint(m *machine) {
	if !m.facts.OnDemand && s.chance(s.hints) {
		s.hint(m)
	}
}

func (s *siegeScript) take(machines []*machine, notice time.Duration) {
	for _, m := range machines {
		s.evict(m, notice, s.takeAway)
		s.undoAfter(s.delay, func() { s.mayHint(s.replace(m)) })
	}
}

func (w *world) takeAway(m *machine) {
	w.note("fault: reclaimed at its deadline", "%s, with %d replicas", m.name, len(m.replicas))
	w.vanish(m)
}

// replace boots a machine like another.
func (w *world) replace(old *machine) *machine {
	facts := old.facts
	if !old.gone || !slices.Contains(w.seeds.fixed, facts.Addr) {
		facts.Addr = ""
	}
	w.addMachine(facts)
	m := w.machines[len(w.machines)-1]
	m.space, m.health.size = old.space, old.health.size
	return m
}

// hint gives a machine a rebalance recommendation until faults stop.
func (w *world) hint(m *machine) {
	w.note(hintedFleet, "%s", m.name)
	m.hinted = true
	w.notify(m)
	w.undoAfter(time.Hour, func() {
		m.hinted = false
		w.notify(m)
	})
}

// postpone gives a notice that is withdrawn when faults stop, long before it is due.
func (w *world) postpone(m *machine, notice time.Duration) {
	w.note(distantNotice, "%s", m.name)
	w.doom(m, notice)
	w.undoAfter(time.Hour, func() {
		m.deadline = 0
		w.notify(m)
	})
}

// limitMachines restarts the fleet with narrow links. Unless fill is zero, the fullest machine then has
// that share of its space taken, which is set by its disk or by its capacity.
func (w *world) limitMachines(rate int64, fill float64) {
	byCapacity := w.chance(0.5)
	var most int64
	for _, m := range w.running() {
		most = max(most, m.image.size())
	}
	for _, m := range w.running() {
		m.facts.LinkRate = rate
		if fill > 0 {
			m.space = int64(float64(most) / fill)
			w.note(tightDisks, "%s has %d bytes for replicas", m.name, m.space)
			if byCapacity {
				m.facts.Capacity = m.space
			} else { // a node also needs its reserve, and room to compact
				m.health.size = m.space + diskReserve + 2*shardBytes + m.space/disk.RowsPerGarbage
			}
		}
		w.kill(m)
		w.boot(m)
	}
	w.awaitHealth("before a siege", healTime)
}

// loadBallast fills every shard, and waits until the rows are on its disks.
func (w *world) loadBallast() {
	for _, shard := range w.shards() {
		tag := w.tagIn(shard)
		for i := range ballastValues {
			k := &key{name: fmt.Sprintf("{%s}%d", tag, i), shard: shard}
			w.mustServe("a healthy cluster refused a write", 2*hold, w.gateways[0], k, func() request { return request{verb: "SET", value: ballastOf(k)} })
			w.ballast = append(w.ballast, k)
		}
	}
	w.pass(time.Second)
}

func (w *world) tagIn(shard cluster.ShardID) string {
	for i := 0; ; i++ {
		if tag := fmt.Sprint("b", i); w.owners.ShardOf(cluster.Hash([]byte(tag))) == shard {
			return tag
		}
	}
}

func ballastOf(k *key) string { return k.name + strings.Repeat("b", ballastBytes-len(k.name)) }

// dropBallast reads the ballast back and deletes it, which leaves room and time to heal.
func (w *world) dropBallast() {
	// A parked shard takes no delete, and one link may have to carry two copies of each.
	link := site{rate: w.machines[0].facts.LinkRate}
	limit := healTime + link.timeFor(int64(2*w.setup.shards*shardBytes))
	for _, k := range w.ballast {
		w.mustServe("a shard stays away after a siege", healTime, w.gateways[0], k, func() request { return request{verb: "GET"} })
		if last := k.history[len(k.history)-1]; last.reply != ballastOf(k) {
			fail("a saved value is gone after a siege", "shard %d: %.100v", k.shard, last)
		}
		w.mustServe("a shard stays away after a siege", limit, w.gateways[0], k, func() request { return request{verb: "DEL"} })
	}
}
