package detsim

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/disk"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
)

// fault strikes at or around a running machine, and arranges its own end. It
// does nothing if it would go past the promise.
type fault func(w *world, m *machine)

func allFaults() []fault {
	return []fault{
		(*world).restart, (*world).blackout, (*world).restartPlanner, (*world).restartOnDemand, (*world).restartGateway,
		(*world).swapAddresses,
		(*world).loseSilently, (*world).emptyDisk, (*world).oldDisk, (*world).copyDisk, (*world).damageLog, (*world).damageStore, (*world).spoilBlocks, (*world).ailDisk,
		(*world).isolate, (*world).partition, (*world).cutLink, (*world).badWeather,
		(*world).slowDown, (*world).pause, (*world).pauseGateway, (*world).jumpClock, (*world).hastenClocks, (*world).leapCounter, (*world).stopTimeDaemons,
		(*world).notice, (*world).wave, (*world).warn, (*world).drain,
		(*world).killProcess, (*world).stopGracefully, (*world).startTwin,
		(*world).misorder, (*world).swapStandby, (*world).toggleStandbys, (*world).readEverywhere,
	}
}

// outage draws how long a fault lasts: too short to be noticed, about as long
// as the timeouts, or well past them.
func (w *world) outage() time.Duration {
	return w.between(time.Millisecond, pick(w, 200*time.Millisecond, 2*time.Second, 4*time.Second, 10*time.Second))
}

func (w *world) powerOff(what string, machines ...*machine) {
	if len(machines) == 0 || !w.withinPromise(harm{restarted: machines}) {
		return
	}
	w.note(what, "%v", machines)
	shared := w.outage()
	for _, m := range machines {
		w.crash(m)
		w.undoAfter(pick(w, shared, shared, w.outage()), func() { w.boot(m) })
	}
}

func (w *world) restart(m *machine) { w.powerOff("fault: power loss", m) }
func (w *world) blackout(*machine)  { w.powerOff("fault: power loss everywhere", w.running()...) }

// restartThree takes two more members of one of the machine's shards down with it.
func (w *world) restartThree(m *machine) {
	three := []*machine{m}
	if shard, ok := w.shardOn(m); ok {
		others := slices.DeleteFunc(w.voters(shard), func(other *machine) bool { return other == m })
		three = append(three, others[:min(len(others), 2)]...)
	}
	w.powerOff("fault: power loss on three members", three...)
}

func (w *world) restartOnDemand(*machine) {
	w.powerOff("fault: all on-demand machines killed", w.machinesWhere(func(m *machine) bool { return m.up() && m.facts.OnDemand })...)
}

func (w *world) restartPlanner(m *machine) {
	if d, ok := ask[*wire.Description](w, m, &wire.Describe{}); ok && w.homes[d.Planner] != nil && w.homes[d.Planner].up() {
		w.powerOff("fault: planner killed", w.homes[d.Planner])
	}
}

func (w *world) restartGateway(*machine) {
	g := pick(w, w.gateways...)
	w.note("fault: gateway killed", "%s", g.name)
	w.bootGateway(g)
}

func (w *world) mayLose(m *machine) bool { return w.withinPromise(harm{lost: []*machine{m}}) }

func (w *world) loseSilently(m *machine) {
	if w.mayLose(m) {
		w.note("fault: silent loss", "%s", m.name)
		w.destroy(m)
	}
}

func (w *world) emptyDisk(m *machine) {
	if w.mayLose(m) {
		w.note("fault: empty disk", "%s", m.name)
		w.crash(m)
		w.wipe(m)
		w.undoAfter(w.outage(), func() { w.boot(m) })
	}
}

// damageStore has the store find harm, while running or in the identity at the next start.
func (w *world) damageStore(m *machine) {
	if m.image.Identity == nil || !w.mayLose(m) {
		return
	}
	w.note("fault: damaged store", "%s", m.name)
	w.crash(m)
	m.image.harmed = true
	if w.chance(0.5) {
		w.nodeStopped(m, disk.ErrDamaged)
		return
	}
	m.image.Identity = m.image.Identity[:len(m.image.Identity)/2]
	w.boot(m)
	if m.up() {
		fail("a node started on a truncated identity", "%s", m.name)
	}
}

// restartSpoilt restarts a machine on a disk that has forgotten something, if the promise allows.
func (w *world) restartSpoilt(what string, m *machine, spoil func()) (done bool) {
	if !w.mayRollBack() || !w.mayLose(m) {
		return false
	}
	w.note(what, "%s", m.name)
	w.nemesis.everRolledBack = append(w.nemesis.everRolledBack, m)
	pick(w, w.crash, w.kill)(m)
	spoil()
	w.boot(m)
	return true
}

// rollBack half the time has others restart with the spoilt machine, so that its vote is needed.
func (w *world) rollBack(what string, m *machine, spoil func()) {
	if !w.restartSpoilt(what, m, spoil) {
		return
	}
	if other := w.victim(); other != nil && w.chance(0.5) {
		pick(w, (*world).blackout, (*world).restart, (*world).isolate)(w, other)
	}
}

func (w *world) oldDisk(m *machine) {
	if len(m.backups) > 0 {
		w.rollBack("fault: old disk", m, func() { m.image = pick(w, m.backups...).clone() })
	} else if m.image.Identity != nil {
		m.backups = append(m.backups, m.image.clone())
		w.pass(w.between(0, time.Second))
		if m.up() && len(m.backups) > 0 {
			w.oldDisk(m)
		}
	}
}

func (w *world) damageLog(m *machine) {
	if len(m.image.Log) > 0 {
		w.rollBack("fault: damaged log", m, func() {
			m.image.Log, m.image.LogDamaged = m.image.Log[:w.rand.IntN(len(m.image.Log))], true
		})
	}
}

func (w *world) ailDisk(m *machine) {
	ailments := []struct {
		name string
		flag *bool
	}{{"slow", &m.health.slow}, {"hung", &m.health.hung}, {"tight", &m.health.tight}, {"full", &m.health.full}, {"inodeless", &m.health.noInodes}}
	a, length := pick(w, ailments...), w.outage()
	w.note("fault: "+a.name+" disk", "%s for %v", m.name, length)
	*a.flag = true
	w.undoAfter(length, func() { *a.flag = false })
}

func (w *world) addCut(what string, c *cut) {
	c.in, c.out = true, true
	if w.chance(0.35) {
		c.in = w.chance(0.5)
		c.out = !c.in
		what += ", one way"
	}
	length := w.outage()
	w.note(what, "%v from %v for %v (inbound %t, outbound %t)", c.inside, c.outside, length, c.in, c.out)
	w.network.cuts = append(w.network.cuts, c)
	w.undoAfter(length, func() {
		w.mend(c)
	})
}

func (w *world) mend(c *cut) {
	w.note("partition heals", "%v", c.inside)
	if len(w.gateways[0].pending)+len(w.gateways[1].pending) > 0 {
		w.reached[healedUnderLoad]++
	}
	w.network.cuts = slices.DeleteFunc(w.network.cuts, func(other *cut) bool { return other == c })
}

// isolate mostly leaves the machine one gateway, which goes on asking a deposed
// leader while the other writes through its successor.
func (w *world) isolate(m *machine) {
	c := &cut{inside: []*host{&m.host}}
	if w.chance(0.7) {
		c.inside = append(c.inside, &pick(w, w.gateways...).host)
	}
	w.addCut("fault: machine cut off", c)
}

func (w *world) partition(m *machine) {
	c := &cut{inside: []*host{&m.host, &pick(w, w.gateways...).host}}
	for _, other := range w.machinesWhere(func(other *machine) bool { return other != m && w.chance(0.35) }) {
		c.inside = append(c.inside, &other.host)
	}
	w.addCut("fault: partition", c)
}

func (w *world) cutLink(m *machine) {
	peer := pick(w, &w.victim().host, &w.victim().host, &pick(w, w.gateways...).host)
	w.addCut("fault: one link cut", &cut{inside: []*host{&m.host}, outside: []*host{peer}})
}

func (w *world) badWeather(*machine) {
	w.network.weather = weather{
		loss: pick(w, 0, 0.02, 0.2), replyLoss: pick(w, 0, 0.5), late: pick(w, 0, 0.05, 0.4), repeat: pick(w, 0, 0.05, 0.3),
		lateBy: pick(w, 30*time.Millisecond, time.Second, 8*time.Second),
	}
	length := w.outage()
	w.note("fault: lost, late and repeated frames", "%+v for %v", w.network.weather, length)
	w.undoAfter(length, func() { w.network.weather = weather{} })
}

func (w *world) pause(m *machine)      { w.pauseHost(&m.host) }
func (w *world) pauseGateway(*machine) { w.pauseHost(&pick(w, w.gateways...).host) }

func (w *world) pauseHost(h *host) {
	if !h.process.paused {
		length, hibernate := w.outage(), w.chance(0.5)
		w.note("fault: pause", "%s for %v (Mono stands still: %t)", h.name, length, hibernate)
		w.undoAfter(length, h.process.pause(hibernate))
	}
}

// jumpClock sets one clock back, or a gateway's either way.
func (w *world) jumpClock(m *machine) {
	h, jump := &m.host, -w.drawJump()
	if w.chance(0.5) {
		h, jump = &pick(w, w.gateways...).host, pick(w, jump, -jump)
	}
	if len(w.machinesWhere(func(m *machine) bool { return m.jump < 0 })) < 2 {
		w.setClock(h, jump, w.outage())
	}
}

func (w *world) drawJump() time.Duration {
	return w.between(0, pick(w, time.Second, time.Minute, 48*time.Hour))
}

func (w *world) setClock(h *host, jump, length time.Duration) {
	w.note("fault: clock jump", "%s by %v for %v", h.name, jump, length)
	h.jump = jump
	w.undoAfter(length, func() { h.jump = 0 })
}

// believedLead is how far a wrong clock may be ahead of a right one and still count, by docs/guarantees.md.
const believedLead = 50 * time.Millisecond

// hastenClocks puts any minority of a cell's clocks ahead, those of one shard's members first.
func (w *world) hastenClocks(m *machine) {
	candidates := w.running()
	w.rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if shard, ok := w.shardOn(m); ok {
		candidates = append(w.voters(shard), candidates...)
	}
	jump, length := w.drawJump(), 2*w.outage()
	if jump < 2*maxSkew+believedLead {
		w.earlyBy = believedLead
	}
	for _, c := range candidates[:pick(w, 1, len(candidates))] {
		if c.jump == 0 && w.mayBeFast(c) {
			w.setClock(&c.host, jump, length)
		}
	}
}

// mayBeFast adds a machine to the fast clocks, unless they would then be half of those that stay in its cell.
func (w *world) mayBeFast(m *machine) bool {
	if m.node.Spec().ID == 0 {
		return false
	}
	n, cell := &w.nemesis, w.inCell(m.node.Self().Cell)
	if slices.Contains(n.fastClocks, m.id) {
		return true
	}
	right := slices.DeleteFunc(cell, func(o *machine) bool {
		return o == m || o.deadline != 0 || o.twinned() || slices.Contains(n.fastClocks, o.id)
	})
	if len(right) <= len(n.fastClocks)+1 {
		return false
	}
	n.fastClocks = append(n.fastClocks, m.id)
	return true
}

func (w *world) doom(m *machine, notice time.Duration) {
	w.note("fault: notice", "%s in %s has %v", m.name, m.facts.Pool, notice)
	m.deadline = w.now + notice
	w.notify(m)
}

func (w *world) reclaim(m *machine) {
	w.note("fault: reclaimed at its deadline", "%s, with %d replicas", m.name, len(m.replicas))
	w.destroy(m)
}

func (w *world) notice(m *machine) {
	w.fickleNotice(m, w.between(0, pick(w, time.Second, 6*time.Second, 15*time.Second)))
}

func (w *world) wave(*machine) {
	notice := w.between(time.Second, 12*time.Second)
	for _, m := range w.inPools(1 + w.rand.IntN(4)) {
		w.fickleNotice(m, notice)
	}
}

// fickleNotice may be repeated, withdrawn or outlived. The machine also
// outlives it if its loss would go past the promise.
func (w *world) fickleNotice(m *machine, notice time.Duration) {
	if m.deadline != 0 {
		w.note("fault: notice repeated", "%s", m.name)
		w.notify(m)
		return
	}
	w.doom(m, notice)
	withdraw := func() {
		if !m.gone {
			w.note("fault: notice withdrawn", "%s", m.name)
			m.deadline = 0
			w.notify(m)
		}
	}
	if w.chance(0.15) {
		w.undoAfter(w.between(0, notice), withdraw)
		return
	}
	w.undoAfter(notice, func() {
		switch {
		case m.gone:
		case w.now < m.deadline:
			withdraw()
		case w.chance(0.85) && w.mayLose(m):
			w.reclaim(m)
		default:
			w.note("fault: deadline outlived", "%s", m.name)
			w.undoAfter(2*w.outage(), withdraw)
		}
	})
}

func (w *world) warn(m *machine) {
	if m.deadline == 0 {
		w.note("fault: at risk", "%s", m.name)
		m.process.post(func() {
			m.node.Notify(node.Notice{AtRisk: m.deadline == 0, Doomed: m.deadline != 0, Reclaimed: m.deadline != 0, Left: max(m.deadline-w.now, 0)})
		})
		w.undoAfter(w.outage(), func() { w.notify(m) })
	}
}

func (w *world) drain(m *machine) {
	w.note("fault: drain", "%s", m.name)
	w.operator.send(m, &wire.Drain{})
	w.undoAfter(2*w.outage(), func() { w.operator.send(m, &wire.Drain{Cancel: true}) })
}

// misorder gives a replica an order such as a stale or second planner might.
func (w *world) misorder(m *machine) {
	if shard, ok := w.shardOn(m); ok {
		config := m.replicas[shard].replica.Config()
		action := pick(w, wire.AddReplica, wire.AddReplica, wire.AddReplica, wire.DropReplica, wire.MoveLeader, wire.Promote)
		w.deliverOrder(m, &wire.Order{
			Action: action, Shard: shard, Node: pick(w, w.running()...).id, Replica: pick(w, pick(w, config.Members...).ID, pick(w, config.Members...).ID, 0),
			Standby: action == wire.AddReplica && w.chance(0.35),
		})
	}
}

// dropLearner calls off the moves to a machine.
func (w *world) dropLearner(m *machine) {
	for _, shard := range w.shards() {
		if member, leader := w.ledger(shard).newest().On(m.id), w.leader(shard); member != nil && !votes(member) && leader != nil {
			w.sendOrder(leader, shard, wire.DropReplica, m.id, member.ID)
		}
	}
}

func (w *world) sendOrder(to *machine, shard cluster.ShardID, action wire.Action, node cluster.NodeID, replica cluster.ReplicaID) {
	w.deliverOrder(to, &wire.Order{Action: action, Shard: shard, Node: node, Replica: replica})
}

// deliverOrder sends an order for the configuration that its receiver has.
func (w *world) deliverOrder(to *machine, order *wire.Order) {
	if s := to.replicas[order.Shard]; s != nil {
		order.Version = s.version
		w.note("fault: order from a second planner", "%s: %+v", to.name, order)
		w.operator.send(to, order)
	}
}

// readEverywhere asks every machine for a key, as gateways with old maps might.
func (w *world) readEverywhere(*machine) {
	shard := pick(w, w.shards()...)
	w.note("fault: a read sent to every machine", "shard %s", shardName(shard))
	for _, m := range w.running() {
		w.readDirectly(m, shard)
	}
}

// shardOn picks a shard of which a machine has a replica.
func (w *world) shardOn(m *machine) (shard cluster.ShardID, ok bool) {
	shards := slices.DeleteFunc(w.shards(), func(shard cluster.ShardID) bool { return m.replicas[shard] == nil })
	return pick(w, shards...), len(shards) > 0
}

// voters is members without the standby. It includes the learners that are to become voters.
func (w *world) voters(shard cluster.ShardID) []*machine {
	return slices.DeleteFunc(w.members(shard), func(m *machine) bool { return m == w.standby(shard) })
}

// members returns the running machines in a shard's newest configuration, in random order.
func (w *world) members(shard cluster.ShardID) []*machine {
	members := w.machinesWhere(func(m *machine) bool { return m.up() && w.ledger(shard).newest().On(m.id) != nil })
	w.newRand().Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}
