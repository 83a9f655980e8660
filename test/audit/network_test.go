package audit

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// guest is a process that the test runs in the network of one of the simulator's machines, and so behind that machine's link.
type guest struct {
	host       string
	addr, page string // of a gateway, on the box's own loopback
	pid        int
	end        func(os.Signal)
}

// spread is a cluster with a gateway in each zone beside the simulator's own. All four carry the recorded traffic and the hot keys.
type spread struct {
	*cluster
	gateways []*guest
	ips      map[string]string   // by machine
	networks map[string][]string // the flags with which nsenter enters each, even once its process has ended
}

func startSpread(t *testing.T, flags ...string) *spread {
	c := &spread{cluster: newCluster(t, flags...), ips: map[string]string{}, networks: map[string][]string{}}
	c.survey()
	named, addrs := map[string]string{"the simulator's": c.addr}, []string{c.addr}
	for _, zone := range []string{"zone-a", "zone-b", "zone-c"} {
		g := &guest{host: c.ids(zone + "-on-demand")[0], addr: nextAddr(), page: nextAddr()}
		c.startGateway(g)
		c.gateways, named[zone], addrs = append(c.gateways, g), g.addr, append(addrs, g.addr)
	}
	c.traffic = startTraffic(t, filepath.Dir(c.dir), addrs...)
	c.startHot(named)
	time.Sleep(3 * time.Second)
	return c
}

// survey notes the address and the network of each running machine.
func (c *spread) survey() {
	for _, m := range c.machines() {
		if c.networks[m.ID] != nil || m.State == "down" || m.State == "gone" {
			continue
		}
		spaces := []string{"net"}
		if os.Getuid() != 0 {
			spaces, c.networks[m.ID] = append(spaces, "user"), cmd("--preserve-credentials")
		}
		for _, space := range spaces {
			handle, err := os.Open(fmt.Sprintf("/proc/%d/ns/%s", m.PID, space))
			must(c.t, err)
			c.t.Cleanup(func() { handle.Close() })
			c.networks[m.ID] = append(c.networks[m.ID], fmt.Sprintf("--%s=/proc/%d/fd/%d", space, os.Getpid(), handle.Fd()))
		}
		out, err := c.inside(m.ID, "ip", "-4", "-oneline", "address", "show", "scope", "global").CombinedOutput()
		ip := regexp.MustCompile(`inet (10\.[0-9.]+)/32`).FindSubmatch(out)
		if err != nil || ip == nil {
			c.t.Fatalf("%s has no simulated network: %v: %s", m.ID, err, out)
		}
		c.ips[m.ID] = string(ip[1])
	}
}

func (c *spread) inside(id string, words ...string) *exec.Cmd {
	if c.networks[id] == nil {
		panic("no known network for " + id) // nsenter would stay in the box's own
	}
	return exec.Command("nsenter", slices.Concat(c.networks[id], words)...)
}

// launch starts spotkv as a guest, with the on-demand machines as its seeds.
func (c *spread) launch(g *guest, sockets []*os.File, args ...string) {
	var seeds []string
	for _, m := range c.machines() {
		if m.Role == "on-demand" {
			seeds = append(seeds, m.Addr)
		}
	}
	p := c.inside(g.host, slices.Concat(cmd(binary), args, cmd("--seed", strings.Join(seeds, ","), "--secret-file", filepath.Join(c.dir, "cluster.secret")))...)
	p.ExtraFiles = sockets
	pid, end := spawnCommand(c.t, fmt.Sprintf("%s-%s-on-%s-%d.log", c.dir, args[0], g.host, time.Now().UnixNano()), p)
	g.pid, g.end = pid, end
	c.t.Cleanup(func() { end(os.Kill) })
}

func (c *spread) startGateway(g *guest) {
	var sockets []*os.File
	for _, addr := range []string{g.addr, g.page} {
		l, err := net.Listen("tcp", addr)
		must(c.t, err)
		socket, err := l.(*net.TCPListener).File()
		must(c.t, err)
		l.Close()
		defer socket.Close()
		sockets = append(sockets, socket)
	}
	c.launch(g, sockets, "gateway", "--zone", c.machine(g.host).Zone, "--listen-fd", "3", "--http-fd", "4")
	await(c.t, "a gateway", time.Minute, func() bool { return once(g.addr, "GET", "any").ok() })
}

func (c *spread) anyGateway() *guest { return c.gateways[random.IntN(len(c.gateways))] }

// sever drops all packets between two groups of machines, and returns a way to end that.
func (c *spread) sever(some, others []string) (mend func()) {
	c.t.Logf("%5.1fs sever %v from %v", c.now().Seconds(), some, others)
	c.routes("add", some, others)
	return func() { c.routes("del", some, others); c.t.Logf("%5.1fs mended", c.now().Seconds()) }
}

// routes adds or deletes the black holes between two groups of machines.
func (c *spread) routes(verb string, some, others []string) {
	all := slices.Concat(some, others)
	each(len(all), func(i int) {
		far, lines := others, ""
		if i >= len(some) {
			far = some
		}
		for _, id := range far {
			lines += fmt.Sprintf("route %s blackhole %s\n", verb, c.ips[id])
		}
		p := c.inside(all[i], "ip", "-batch", "-")
		p.Stdin = strings.NewReader(lines)
		if out, err := p.CombinedOutput(); err != nil {
			c.t.Errorf("routes of %s: %v: %s", all[i], err, out)
		}
	})
}

// island severs the machines from all others.
func (c *spread) island(ids ...string) (mend func()) {
	c.survey()
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	return c.sever(ids, c.allBut(ids...))
}

// allBut lists the other machines that have been surveyed and are not gone.
func (c *spread) allBut(ids ...string) []string {
	return slices.DeleteFunc(without(c.ids("spot", "on-demand", "gateway"), ids...), func(id string) bool { return c.networks[id] == nil })
}

func without(ids []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(unwanted, id) })
}

// voters returns the leader of a hot key, and its followers in a random order. None shares a link with a gateway.
func (c *spread) voters() (leader string, followers []string) { return c.votersOf(c.hot.anyTag) }

func (c *spread) votersOf(tag func() int) (leader string, followers []string) {
	await(c.t, "a shard with five voters", time.Minute, func() bool {
		p := c.locate(tag())
		leader, followers = p.Leader, without(p.Voters, p.Leader)
		return len(followers) == 4 && !slices.ContainsFunc(c.gateways, func(g *guest) bool { return slices.Contains(p.Voters, g.host) })
	})
	random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	return leader, followers
}

func metrics(t *testing.T, addr string) string {
	page, err := http.Get("http://" + addr + "/metrics")
	must(t, err)
	defer page.Body.Close()
	text, _ := io.ReadAll(page.Body)
	return string(text)
}

// judge also makes sure that the gateways did decide reads by quorum.
func (c *spread) judge() {
	c.t.Helper()
	c.cluster.judge(nil)
	for _, g := range c.gateways {
		counts := regexp.MustCompile(`(?m)^spotkv_gateway_quorum_reads_total(.*)$`).FindAllStringSubmatch(metrics(c.t, g.page), -1)
		var all string
		for _, line := range counts {
			all += " " + line[1]
		}
		if c.t.Logf("quorum reads on %s:%s", g.host, all); !regexp.MustCompile(`"quorum"} [1-9]`).MatchString(all) {
			c.t.Errorf("unfinished: the gateway on %s settled no read by quorum", g.host)
		}
	}
}
