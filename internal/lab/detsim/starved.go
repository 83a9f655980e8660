package detsim

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/lab/report"
)

// A busy host stops a whole virtual machine at random: its nodes, its gateways and its packets.

// The checks of a cell beside starved machines.
const (
	feltStarved   = "requests waited for starved machines"
	refusedInRoom = "a cell with room refused requests"
	starvedAsDead = "starved machines were taken for dead"
)

const (
	// hostGroups is how many virtual machines the storms divide a cell into.
	hostGroups = 16
	// A cell has onsetSeconds to find starved machines, and to move their leaders.
	starvedSeconds, onsetSeconds = 10, 2
)

// stalls is the stops that some hosts share. The nil value has none.
type stalls struct {
	w *world
	// mean is the length of a stop, and stolen their share of the time. lag delays each packet that the hosts send.
	mean, lag time.Duration
	stolen    float64
	wakes     time.Duration
}

// left returns what remains of the present stop.
func (s *stalls) left() time.Duration {
	if s == nil {
		return 0
	}
	return max(s.wakes-s.w.now, 0)
}

// delay returns how late a packet is that is sent now.
func (s *stalls) delay() time.Duration {
	if s == nil {
		return 0
	}
	return s.left() + s.lag
}

// starves reports whether the stops take most of the time.
func (s *stalls) starves() bool { return s != nil && s.stolen > 0.5 }

// stallFor has some hosts stop together, again and again. No stop is over six times the mean.
func (w *world) stallFor(length time.Duration, s stalls, hosts ...*host) {
	s.w = w
	end := w.now + length
	var stop func()
	stop = func() {
		if w.now < end {
			s.wakes = w.now + time.Duration(min(w.rand.ExpFloat64(), 6)*float64(s.mean))
			w.after(s.left()+time.Duration(w.rand.ExpFloat64()*float64(s.mean)*(1-s.stolen)/s.stolen), stop)
		}
	}
	stop()
	for _, h := range hosts {
		h.stalls = &s
		w.after(length, func() { h.stalls = nil })
	}
}

// stepAfter is for a process that may not run yet. It takes one step then, however often it was woken.
func (p *process) stepAfter(wait time.Duration) {
	if at := p.w.now + wait; p.host.stalls == nil || p.task.resumes != at {
		p.task.resumes = at
		p.w.after(wait, p.step)
	}
}

func (p *process) processorTime() time.Duration {
	if p.host.overworked {
		return p.w.now
	}
	return p.task.used
}

func (m *machine) countVoters(voters map[cluster.ShardID]int) {
	for _, r := range m.node.Replicas() {
		if config := r.Config(); votes(config.Member(r.ID())) {
			voters[r.Shard()]++
		}
	}
}

// hostGroup returns the nodes and gateways of one virtual machine.
func (c *busyCell) hostGroup(group int) (hosts []*host) {
	for i := group; i < len(c.machines); i += hostGroups {
		hosts = append(hosts, &c.machines[i].host)
	}
	for i := group; i < len(c.gateways); i += hostGroups {
		hosts = append(hosts, &c.gateways[i].host)
	}
	return hosts
}

// starvePools stops two pools for half of the time. Every shard keeps three voters that are well.
func (c *busyCell) starvePools() {
	starved := c.machinesWhere(func(m *machine) bool {
		return m.facts.Pool == spotMachine(3).Pool || m.facts.Pool == spotMachine(4).Pool
	})
	c.event("%d machines are starved", len(starved))
	c.stallFor(starvedSeconds*time.Second, stalls{mean: 60 * time.Millisecond, stolen: 0.5}, hostsOf(starved)...)
	c.passOver()
}

// passOver requires that starved machines are soon neither waited for nor taken for dead.
func (c *busyCell) passOver() {
	c.endure(0)
	verdicts := 0.0
	for _, sent := range c.report.Sent[calmSeconds+onsetSeconds:] {
		verdicts += sent.Total(report.FalseVerdicts)
	}
	c.require(verdicts <= float64(len(c.gateways)/4), starvedAsDead, "%.0f times", verdicts)
	calm, _ := c.span(0, calmSeconds-1)
	after, _ := c.span(calmSeconds+onsetSeconds, calmSeconds+starvedSeconds)
	c.require(after.Reads.Quantile(0.99) <= 3*calm.Reads.Quantile(0.99) && after.Writes.Quantile(0.99) <= 3*calm.Writes.Quantile(0.99), feltStarved,
		"p99 is %v for reads and %v for writes, against %v and %v", after.Reads.Quantile(0.99), after.Writes.Quantile(0.99), calm.Reads.Quantile(0.99), calm.Writes.Quantile(0.99))
}

// starveBoxes takes over half of the time from two virtual machines.
func (c *busyCell) starveBoxes() {
	c.event("two boxes of %d are starved", hostGroups)
	for _, group := range c.rand.Perm(hostGroups)[:2] {
		c.stallFor(starvedSeconds*time.Second, stalls{mean: 100 * time.Millisecond, stolen: 0.58, lag: 10 * time.Millisecond}, c.hostGroup(group)...)
	}
	for _, m := range c.machinesWhere(func(m *machine) bool { return m.stalls != nil }) {
		m.countVoters(c.starvedVoters)
	}
	c.passOver()
}

// loseOnBusyHosts takes about a fifth of the time from every virtual machine, and more from one. Then a pool vanishes.
func (c *busyCell) loseOnBusyHosts() {
	c.event("every box is starved")
	for i, group := range c.rand.Perm(hostGroups) {
		s := stalls{mean: c.between(3*time.Millisecond, 30*time.Millisecond), stolen: 0.1 + 0.14*c.rand.Float64()}
		if i == 0 {
			s = stalls{mean: 100 * time.Millisecond, stolen: 0.58, lag: 10 * time.Millisecond}
		}
		c.stallFor(starvedSeconds*time.Second, s, c.hostGroup(group)...)
	}
	c.after(starvedSeconds*time.Second/2, func() { c.losePool(0) })
	c.endure(0)
}

// loseWhileShort loses a pool while each process keeps waiting for a processor, as when all share too few.
func (c *busyCell) loseWhileShort() {
	c.event("every process is starved")
	for group := range hostGroups {
		for _, h := range c.hostGroup(group) {
			c.stallFor(starvedSeconds*time.Second, stalls{mean: c.between(20*time.Millisecond, 100*time.Millisecond), stolen: 0.5}, h)
		}
	}
	c.after(starvedSeconds*time.Second/2, func() { c.losePool(0) })
	c.endure(0.05)
}

// loseAtPeak loses a pool at 2.2 times the rate, with networks to match. That is 90,000 a second in the full cell.
func (c *busyCell) loseAtPeak() {
	const times = 2.2
	c.event("%g times the rate", times)
	for _, b := range c.boxes {
		b.idle += (c.size.Cores*3 + 4) / 5 // eight in the full cell
		b.queue.packetTime = time.Duration(float64(c.size.PacketTime) / times)
	}
	c.times = times
	c.after(starvedSeconds*time.Second/2, func() { c.losePool(0) })
	c.endure(0.001)
	c.times = 1
}

// endure serves through the trouble, in which only a share of the requests may be refused.
func (c *busyCell) endure(refused float64) {
	c.serve(starvedSeconds)
	c.event("that ends")
	sum, _ := c.span(calmSeconds, calmSeconds+starvedSeconds)
	c.require(float64(sum.Refused.Total) <= refused*float64(sum.Completed), refusedInRoom, "%d, and served %d", sum.Refused.Total, sum.Completed)
}
