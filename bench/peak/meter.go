package main

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spotkv/spotkv/internal/lab/bench"
)

// meter takes a reading at each end of one load.
type meter struct {
	servers *servers
	// profile is where perf records the time between the two, unless it is empty.
	profile  string
	perf     *exec.Cmd
	readings []reading
}

// reading has seconds of processor time: the nodes', the gateways', and what the host stole of the whole machine's.
type reading struct{ nodes, gateways, stolen, machine float64 }

// read is a bench.Bench's Meter. The figures that it keeps are finer than that one's.
func (m *meter) read() time.Duration {
	r := reading{nodes: processorTime(m.servers.nodes), gateways: processorTime(m.servers.gateways)}
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat() // without /proc all figures are zero
	all := stat.CPUTotal
	r.stolen = all.Steal
	r.machine = all.User + all.Nice + all.System + all.Idle + all.Iowait + all.IRQ + all.SoftIRQ + all.Steal
	m.readings = append(m.readings, r)
	if m.profile != "" {
		m.toggleProfile()
	}
	return 0
}

func (m *meter) toggleProfile() {
	if m.perf != nil {
		_ = m.perf.Process.Signal(os.Interrupt)
		_ = m.perf.Wait() // it was told to end
		return
	}
	var pids []string
	for _, pid := range append(m.servers.gateways, m.servers.nodes...) {
		pids = append(pids, strconv.Itoa(pid))
	}
	perf := exec.Command("perf", "record", "--quiet", "-g", "--freq", "1999", "--output", m.profile, "--pid", strings.Join(pids, ","))
	perf.Stderr = os.Stderr
	err := perf.Start()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return
	}
	m.perf = perf
}

func processorTime(pids []int) (seconds float64) {
	for _, pid := range pids {
		process, _ := procfs.NewProc(pid)
		stat, _ := process.Stat() // one that has ended shows as errors of the load
		seconds += stat.CPUTime()
	}
	return seconds
}

// describe gives thousands a second, the p99 in ms, and µs an operation on nodes + gateways.
func (m *meter) describe(r bench.Result) string {
	from, to := m.readings[0], m.readings[1]
	micros := 1e6 / (r.PerSecond * r.Load.Duration.Seconds())
	text := fmt.Sprintf("%.1fk p99 %.3g %.0f+%.0fµs stolen %.0f%%", r.PerSecond/1000, r.All.P99,
		(to.nodes-from.nodes)*micros, (to.gateways-from.gateways)*micros, 100*(to.stolen-from.stolen)/(to.machine-from.machine))
	if r.Problem != "" {
		text += fmt.Sprintf(" %d ERRORS %d WRONG %q", r.Errors, r.Wrong, r.Problem)
	}
	return text
}
