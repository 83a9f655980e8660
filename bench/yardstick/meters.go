//go:build linux

package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// process is a node or a gateway. Its exported fields are those of `sim machines`.
type process struct {
	PID              int
	Role, Addr, HTTP string
	counters         []int   // of system calls, one for each thread
	busy             float64 // as its metrics last said
}

// usage is what some processes have used. CPU is in microseconds. What cannot be counted is zero.
type usage struct{ CPU, Calls, Switches, Allocations float64 }

// reading is what a store has used. Bytes include the clients', and the counts of packets do not.
type reading struct {
	Nodes, Gateways usage
	Packets, Bytes  float64
	// Datagrams and Segments are the packets that went by UDP, and those of TCP that carried data.
	Datagrams, Segments float64
	// Load is the CPU of the clients, and Busy the seconds for which each node's one thread has worked.
	Load float64
	Busy []float64
}

func (u usage) minus(v usage) usage {
	return usage{u.CPU - v.CPU, u.Calls - v.Calls, u.Switches - v.Switches, u.Allocations - v.Allocations}
}

func (r reading) minus(q reading) reading {
	busy := slices.Clone(r.Busy)
	for i := range busy {
		busy[i] -= q.Busy[i]
	}
	return reading{
		r.Nodes.minus(q.Nodes), r.Gateways.minus(q.Gateways), r.Packets - q.Packets, r.Bytes - q.Bytes, r.Datagrams - q.Datagrams, r.Segments - q.Segments,
		r.Load - q.Load, busy,
	}
}

func (s *store) read() (r reading, err error) {
	devices, err := os.ReadFile("/proc/self/net/dev")
	if _, counts, ok := strings.Cut(string(devices), "lo:"); ok {
		_, err = fmt.Sscan(counts, &r.Bytes, &r.Packets)
	}
	r.Datagrams, r.Segments = netCounter("snmp", "OutDatagrams"), netCounter("netstat", "TCPOrigDataSent")
	var own usage
	err = errors.Join(err, (&process{PID: os.Getpid()}).addCPU(&own))
	r.Load = own.CPU
	r.leaveOutClients()
	// The quick readings come first, so that they are nearly of one moment.
	for _, add := range []func(*process, *usage) error{(*process).addCPU, (*process).addCalls, (*process).addSwitches, (*process).addMetrics} {
		for _, p := range s.nodes {
			err = errors.Join(err, add(p, &r.Nodes))
		}
		for _, p := range s.gateways {
			err = errors.Join(err, add(p, &r.Gateways))
		}
	}
	for _, p := range s.nodes {
		r.Busy = append(r.Busy, p.busy)
	}
	return r, err
}

// leaveOutClients subtracts the packets of this process's connections to gateways.
func (r *reading) leaveOutClients() {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		peer, _ := unix.Getpeername(fd)
		if at, ok := peer.(*unix.SockaddrInet4); !ok || at.Port < gatewayPort || at.Port >= httpPort {
			continue
		}
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			r.Packets -= float64(info.Segs_in + info.Segs_out)
			r.Segments -= float64(info.Data_segs_in + info.Data_segs_out)
		}
	}
}

// netCounter reads one from a file that has lines of names, each followed by a line of numbers.
func netCounter(file, name string) (number float64) {
	text, _ := os.ReadFile("/proc/self/net/" + file)
	for pair := range slices.Chunk(strings.Split(string(text), "\n"), 2) {
		if at := slices.Index(strings.Fields(pair[0]), name); at >= 0 {
			_, _ = fmt.Sscan(strings.Fields(pair[1])[at], &number)
			break
		}
	}
	return number
}

func (p *process) threads() (ids []int) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.PID)) // addCPU reports a process that has ended
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		ids = append(ids, id)
	}
	return ids
}

// countCalls needs root and a mounted tracefs, and otherwise does nothing. New threads inherit a counter.
func (p *process) countCalls() {
	text, _ := os.ReadFile("/sys/kernel/tracing/events/raw_syscalls/sys_enter/id")
	event, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return
	}
	attr := &unix.PerfEventAttr{Type: unix.PERF_TYPE_TRACEPOINT, Config: event, Bits: unix.PerfBitInherit}
	for _, thread := range p.threads() {
		if fd, err := unix.PerfEventOpen(attr, thread, -1, -1, unix.PERF_FLAG_FD_CLOEXEC); err == nil {
			p.counters = append(p.counters, fd)
		}
	}
}

func (p *process) addCalls(u *usage) error {
	for _, fd := range p.counters {
		var count [8]byte
		if _, err := unix.Read(fd, count[:]); err != nil {
			return err
		}
		u.Calls += float64(binary.NativeEndian.Uint64(count[:]))
	}
	return nil
}

func (p *process) addCPU(u *usage) error {
	var used unix.Timespec
	clock := int32(^p.PID<<3 | 2) // as clock_getcpuclockid makes it
	if err := unix.ClockGettime(clock, &used); err != nil {
		return fmt.Errorf("process %d has ended: %w", p.PID, err)
	}
	u.CPU += float64(used.Nano()) / 1e3
	return nil
}

// addSwitches counts only the times that a thread went to sleep. The others depend on the host's load.
func (p *process) addSwitches(u *usage) error {
	for _, thread := range p.threads() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/status", p.PID, thread))
		u.Switches += numberAfter(status, "\nvoluntary_ctxt_switches:")
	}
	return nil
}

func (p *process) addMetrics(u *usage) error {
	if p.HTTP == "" {
		return nil
	}
	page, err := p.get("/metrics")
	u.Allocations += numberAfter(page, "\ngo_memstats_mallocs_total ")
	p.busy = numberAfter(page, "\nspotkv_node_busy_seconds_total ")
	return err
}

// numberAfter returns zero if the label is missing.
func numberAfter(text []byte, label string) (number float64) {
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &number)
	return number
}

func (p *process) get(path string) ([]byte, error) {
	response, err := http.Get("http://" + p.HTTP + path)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (p *process) profile(path string, after, span time.Duration) {
	if p.HTTP == "" {
		return
	}
	time.Sleep(after)
	profile, err := p.get(fmt.Sprint("/debug/pprof/profile?seconds=", int(span.Seconds())-1))
	if err := errors.Join(err, os.WriteFile(path, profile, 0o600)); err != nil {
		fmt.Fprintln(os.Stderr, "take a profile:", err)
	}
}
