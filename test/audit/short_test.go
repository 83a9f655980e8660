package audit

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// keepDoing repeats an action, with a random pause of up to gap before each.
func keepDoing(t *testing.T, gap time.Duration, action func()) (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for !stopped.Load() {
			time.Sleep(below(gap))
			action()
		}
	})
	stop = func() { stopped.Store(true); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// twitch keeps freezing single nodes and gateways for 1 to 300 ms, as a busy host does. It skips those that restart meanwhile.
func (c *spread) twitch() (stop func()) {
	var pids []int
	for _, m := range c.machines() {
		if m.State == "up" {
			pids = append(pids, m.PID)
		}
	}
	for _, g := range c.gateways {
		pids = append(pids, g.pid)
	}
	// A handle stays with its process, where its number could pass to another.
	var processes []*os.Process
	for _, pid := range pids {
		process, err := os.FindProcess(pid)
		must(c.t, err)
		processes = append(processes, process)
	}
	return keepDoing(c.t, 60*time.Millisecond, func() {
		process := processes[random.IntN(len(processes))]
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Pid))
		if strings.Contains(string(status), "(stopped)") {
			return // a longer fault has it
		}
		_ = process.Signal(syscall.SIGSTOP)
		time.Sleep(time.Millisecond + below([]time.Duration{5, 5, 20, 20, 60, 300}[random.IntN(6)]*time.Millisecond))
		_ = process.Signal(syscall.SIGCONT)
	})
}

// shortFaults each last up to three seconds. Each spot machine leads about a sixth of the shards.
func (c *spread) shortFaults() (faults []func()) {
	anyNodes := func(n int) []string {
		ids := c.ids("spot")
		random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		return ids[:n]
	}
	for _, fault := range [][2]string{{"pause", "resume"}, {"crash", "restart"}, {"cut-in", "heal"}, {"cut-out", "heal"}} {
		faults = append(faults, func() {
			victims := anyNodes(1 + random.IntN(2))
			c.do(fault[0], victims...)
			briefly()
			c.do(fault[1], victims...)
		})
	}
	return append(faults,
		func() {
			victims := anyNodes(3)
			for _, id := range victims {
				c.sim("slow", "--machine", id, "--delay", (time.Millisecond + below(20*time.Millisecond)).String())
			}
			briefly()
			c.do("slow", victims...)
		},
		func() {
			// With no majority, writes fail, and their keys stay locked.
			victims := anyNodes(3)
			c.do("pause", victims...)
			time.Sleep(3 * time.Second)
			c.do("resume", victims...)
		},
		func() {
			mend := c.sever(cmd(c.anyGateway().host), anyNodes(1+random.IntN(4)))
			briefly()
			mend()
		},
		func() {
			g := c.anyGateway()
			c.t.Logf("%5.1fs freeze the gateway on %s", c.now().Seconds(), g.host)
			must(c.t, syscall.Kill(g.pid, syscall.SIGSTOP))
			briefly()
			must(c.t, syscall.Kill(g.pid, syscall.SIGCONT))
		},
		func() {
			g := c.anyGateway()
			c.t.Logf("%5.1fs kill the gateway on %s", c.now().Seconds(), g.host)
			g.end(os.Kill)
			c.startGateway(g)
		})
}

func (c *spread) gatewayAddrs() []string {
	addrs := []string{c.addr}
	for _, g := range c.gateways {
		addrs = append(addrs, g.addr)
	}
	return addrs
}

// Short pipelines share a few keys through four gateways, while shards split, and nodes and gateways stall, die and are cut off.
// SPOTKV_AUDIT_ROUNDS asks for more rounds of the faults, and adds busier clients.
func TestShortPipelines(t *testing.T) {
	rooms := usualRooms
	if roundsOfFaults() > 1 {
		rooms = slices.Concat(usualRooms, busyRooms)
	}
	pipelinesAmidFaults(t, rooms)
}

// The same with pipelines of up to 200 commands, on a few hot keys and on many.
func TestDeepPipelines(t *testing.T) { pipelinesAmidFaults(t, deepRooms) }

// The same with pipelines on either side of the length at which they stop going in rounds.
func TestMiddlingPipelines(t *testing.T) { pipelinesAmidFaults(t, middlingRooms) }

func roundsOfFaults() int {
	rounds, _ := strconv.Atoi(os.Getenv("SPOTKV_AUDIT_ROUNDS"))
	return max(rounds, 1)
}

func pipelinesAmidFaults(t *testing.T, rooms []room) {
	const firstShards = 12
	c := startSmallSpread(t, "--shards", fmt.Sprint(firstShards), "--split-mb", "1")
	ordered := startPipelines(t, "impatient", c.gatewayAddrs(), rooms)
	patient := startPipelines(t, "patient", c.gatewayAddrs(), usualRooms[1:2])
	unordered := startPipelines(t, "impatient:unordered", c.gatewayAddrs(), usualRooms[:1])
	grow := func() { once(c.addr, "SET", "growth:"+c.unique(), filler()[:16<<10]) }
	stopGrowing := keepDoing(t, 40*time.Millisecond, grow)
	for range roundsOfFaults() {
		faults := c.shortFaults()
		random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		for _, fault := range faults {
			stop := c.twitch()
			time.Sleep(time.Second)
			fault()
			stop()
		}
	}
	await(t, "a split", 2*time.Minute, func() bool { return c.status().Total > firstShards })
	await(t, "enough commands to judge", 2*time.Minute, func() bool { return ordered.served() >= 10_000 })
	stopGrowing()
	ordered.stop()
	patient.stop()
	unordered.stop()
	c.judge()
	// A write whose connection was lost may land for about 3 s, and only at its own gateway does a read wait for it.
	time.Sleep(4 * time.Second)
	found := slices.Concat(ordered.judge(t), patient.judge(t))
	for _, finding := range found[:min(len(found), 10)] {
		t.Errorf("one of %d findings: %.20000s", len(found), finding)
	}
	// The check bites: connections that have given up their order break it, and nothing else.
	found = unordered.judge(t)
	t.Logf("%.2000s", found)
	if len(found) != 1 || !strings.HasPrefix(found[0], "no order explains") {
		t.Errorf("unordered connections gave %d findings, and should give one, of their order", len(found))
	}
}

// served counts the commands that have succeeded.
func (p *pipelines) served() (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(slices.DeleteFunc(slices.Clone(p.history), func(x *command) bool { return x.outcome != done }))
}

func TestDoctoredPipelinesFail(t *testing.T) {
	// One client writes a and then b, while another reads b and then a. A third's transaction got no answer, but applied.
	honest := func() ([]*command, map[string][]string) {
		return []*command{
			{connection: 1, pipeline: 1, call: 0, ret: 5, accesses: []access{{key: "{a}", item: "1", version: 1}}},
			{connection: 1, pipeline: 1, call: 0, ret: 5, accesses: []access{{key: "{b}", item: "2", version: 1}}},
			{connection: 2, pipeline: 2, call: 1, ret: 4, accesses: []access{{key: "{b}", version: 1, last: "2"}}},
			{connection: 2, pipeline: 2, call: 1, ret: 4, accesses: []access{{key: "{a}", version: 1}}},
			{connection: 3, pipeline: 3, call: 6, ret: 7, outcome: unknown, problem: "UNKNOWN", accesses: []access{{key: "{a}", item: "3"}, {key: "{b}", item: "4"}}},
			{connection: 3, pipeline: 3, call: 6, ret: 7, outcome: notApplied, problem: "NOTAPPLIED", accesses: []access{{key: "{a}", item: "5"}}},
			{connection: 4, pipeline: 4, call: 8, ret: 9, accesses: []access{{key: "{a}", version: 1}}},
		}, map[string][]string{"{a}": {"1", "3"}, "{b}": {"2", "4"}}
	}
	if found := checkOrder(honest()); len(found) > 0 {
		t.Fatalf("an honest history failed: %v", found)
	}
	for i, c := range []struct {
		finding string
		doctor  func(h []*command, contents map[string][]string)
	}{
		{"no order explains", func(h []*command, _ map[string][]string) { h[3].accesses[0].version = 0 }},
		{"no order explains", func(h []*command, _ map[string][]string) { h[6].accesses[0].version = 0 }},
		{"no order explains", func(h []*command, _ map[string][]string) { h[3].accesses[0].version = 2 }},
		{"no order explains", func(h []*command, _ map[string][]string) { h[6].connection = 3 }},
		{"a value was read and then lost", func(h []*command, _ map[string][]string) { h[2].accesses[0].last = "4" }},
		{"saved write lost", func(_ []*command, c map[string][]string) { c["{a}"] = cmd("3") }},
		{"applied twice", func(_ []*command, c map[string][]string) { c["{a}"] = cmd("1", "3", "3") }},
		{"refused write applied", func(_ []*command, c map[string][]string) { c["{a}"] = cmd("1", "3", "5") }},
		{"never written", func(_ []*command, c map[string][]string) { c["{a}"] = cmd("1", "3", "6") }},
		{"torn transaction", func(_ []*command, c map[string][]string) { c["{b}"] = cmd("2") }},
		{"a write ran behind", func(h []*command, _ map[string][]string) { h[5].outcome = done }},
		{"undocumented error", func(h []*command, _ map[string][]string) { h[6].outcome, h[6].problem = unknown, "UNKNOWN" }},
	} {
		history, contents := honest()
		c.doctor(history, contents)
		found := checkOrder(history, contents)
		if !slices.ContainsFunc(found, func(finding string) bool { return strings.HasPrefix(finding, c.finding) }) {
			t.Errorf("case %d: want %q, got %v", i, c.finding, found)
		}
	}
}
