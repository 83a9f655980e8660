package audit

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// datagramsTaken counts those that the added gateways and their hosts have received.
func (c *spread) datagramsTaken() (n int) {
	for _, g := range c.gateways {
		text, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/snmp", g.pid))
		must(c.t, err)
		taken, _ := strconv.Atoi(string(regexp.MustCompile(`(?m)^Udp: (\d+)`).FindSubmatch(text)[1]))
		n += taken
	}
	return n
}

func (c *spread) awaitDatagrams() {
	c.t.Helper()
	before := c.datagramsTaken()
	await(c.t, "polls to go by UDP", 2*time.Minute, func() bool { return c.datagramsTaken() > before+500 })
}

// configure runs lines of ip or tc in the networks of some machines.
func (c *spread) configure(ids []string, program string, lines ...string) {
	each(len(ids), func(i int) {
		p := c.inside(ids[i], program, "-batch", "-")
		p.Stdin = strings.NewReader(strings.Join(lines, "\n") + "\n")
		if out, err := p.CombinedOutput(); err != nil {
			c.t.Errorf("%s on %s: %v: %s", program, ids[i], err, out)
		}
	})
}

// hinderUDP sends the machines' datagrams through a thin link with a queue of so many, and leaves TCP alone.
func (c *spread) hinderUDP(ids []string, rate string, queue int) (undo func()) {
	c.t.Logf("%5.1fs the datagrams of %v get %s and a queue of %d", c.now().Seconds(), ids, rate, queue)
	c.configure(ids, "tc", "qdisc add dev eth0 root handle 1: htb", "class add dev eth0 parent 1: classid 1:1 htb burst 1 cburst 1 quantum 1500 rate "+rate,
		fmt.Sprint("qdisc add dev eth0 parent 1:1 pfifo limit ", queue), "filter add dev eth0 parent 1: protocol ip u32 match ip protocol 17 0xff flowid 1:1")
	return func() { c.configure(ids, "tc", "qdisc del dev eth0 root") }
}

// Polls and their answers are lost or come long after TCP has repeated them. Then only they get through.
func TestPollsByUDP(t *testing.T) {
	c := startSmallSpread(t)
	spots, hosts := c.ids("spot"), append(c.ids("gateway"), c.ids("on-demand")...)
	began := c.now()
	for _, hinder := range []func() func(){
		func() func() { return c.hinderUDP(spots, "1gbit", 0) },
		func() func() { return c.hinderUDP(hosts, "1gbit", 0) },
		func() func() { return c.hinderUDP(spots, "50kbit", 1) },
		func() func() { return c.hinderUDP(spots, "4kbit", 100) },
		func() func() { return c.hinderUDP(hosts, "4kbit", 100) },
	} {
		c.awaitDatagrams()
		undo := hinder()
		time.Sleep(3 * time.Second)
		undo()
	}
	c.served(began, replyTimeout)

	for round := range 6 {
		c.awaitDatagrams()
		leader, followers := c.voters()
		victims := []string{leader, followers[0]}
		switch round % 3 {
		case 0: // A deposed leader and its follower still answer polls.
			t.Logf("%5.1fs only UDP leaves %v", c.now().Seconds(), victims)
			c.configure(victims, "ip", "rule add ipproto tcp blackhole")
			briefly()
			c.configure(victims, "ip", "rule del ipproto tcp blackhole")
		case 1: // Old answers reach a gateway that has slept.
			g, undo := c.anyGateway(), c.hinderUDP(spots, "4kbit", 100)
			must(t, syscall.Kill(g.pid, syscall.SIGSTOP))
			c.do("pause", victims...)
			briefly()
			c.do("resume", victims...)
			must(t, syscall.Kill(g.pid, syscall.SIGCONT))
			time.Sleep(time.Second)
			undo()
		default: // Old polls reach a new process.
			undo := c.hinderUDP(hosts, "4kbit", 100)
			time.Sleep(500 * time.Millisecond)
			c.bounce(0, victims...)
			briefly()
			undo()
		}
		c.heal()
	}
	c.awaitDatagrams()
	t.Logf("the gateways took %d datagrams", c.datagramsTaken())
	c.judge()
}

func TestGarbageDatagrams(t *testing.T) {
	t.Parallel()
	c := startOpenCluster(t)
	each(len(c.nodes), func(i int) {
		socket, err := net.Dial("udp", c.nodes[i])
		if err != nil {
			t.Error(err)
			return
		}
		defer socket.Close()
		for range 5000 {
			if _, err := socket.Write(noise(random.IntN([]int{4, 64, 1500, 65_000}[random.IntN(4)]))); err != nil {
				t.Errorf("%s takes no datagrams: %v", c.nodes[i], err)
				return
			}
			time.Sleep(2 * time.Millisecond)
		}
		_ = socket.SetDeadline(time.Now().Add(time.Second))
		if n, err := socket.Read(make([]byte, 2000)); !os.IsTimeout(err) {
			t.Errorf("%s answered noise with %d bytes: %v", c.nodes[i], n, err)
		}
	})
	c.judge()
}
