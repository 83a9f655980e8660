package scenarios

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

func numberAfter(text []byte, label string) (number float64) {
	_, rest, _ := strings.Cut(string(text), label)
	_, _ = fmt.Sscan(rest, &number)
	return number
}

// monitorSleeps sums how often the monitor threads of some processes have slept. Go starts that thread first,
// and the kernel lists threads in the order in which they started.
func monitorSleeps(t *testing.T, machines []provider.Machine) (sleeps float64) {
	for _, m := range machines {
		dir, err := os.Open(fmt.Sprintf("/proc/%d/task", m.PID))
		if err != nil {
			t.Fatal(err)
		}
		threads, _ := dir.Readdirnames(2)
		dir.Close()
		status, err := os.ReadFile(dir.Name() + "/" + threads[1] + "/status")
		if err != nil {
			t.Fatal(err)
		}
		sleeps += numberAfter(status, "\nvoluntary_ctxt_switches:")
	}
	return sleeps
}

func blockingLogWrites(t *testing.T, nodes []provider.Machine) (writes float64) {
	for _, m := range nodes {
		response, err := http.Get("http://" + m.HTTP + "/metrics")
		if err != nil {
			t.Fatal(err)
		}
		page, _ := io.ReadAll(response.Body)
		response.Body.Close()
		writes += numberAfter(page, "\nspotkv_node_log_blocking_writes_total ")
	}
	return writes
}

// An ordinary system call or a Go timer wakes the runtime's monitor thread, which then sleeps twice at least.
// One such call on a request's way costs a tenth of its CPU: see journal/waking-threads.md.
func TestRequestsWakeNoMonitorThread(t *testing.T) {
	const requests, valueBytes = 500, 1 << 10
	s := up(t, workDir(t), "--nodes", "5", "--pools", "5", "--shards", "1", "--no-namespaces")
	nodes := s.machines(func(m provider.Machine) bool { return m.Role == "spot" })
	gateways := s.machines(func(m provider.Machine) bool { return m.Role == "gateway" })
	during := func(work func()) (ofNodes, ofGateways float64) {
		ofNodes, ofGateways = monitorSleeps(t, nodes), monitorSleeps(t, gateways)
		work()
		return monitorSleeps(t, nodes) - ofNodes, monitorSleeps(t, gateways) - ofGateways
	}
	began := time.Now()
	ofNodes, ofGateways := during(func() {
		for range requests {
			if err := s.client.Set(t.Context(), "k", strings.Repeat("v", valueBytes), 0).Err(); err != nil || len(s.client.Get(t.Context(), "k").Val()) != valueBytes {
				t.Fatal("a write or its reading failed:", err)
			}
			s.client.Echo(t.Context(), strings.Repeat("v", resp.BufferBytes)) // a full buffer has the gateway ask the kernel for more
			time.Sleep(time.Millisecond)
		}
	})
	idleNodes, idleGateways := during(func() { time.Sleep(time.Since(began)) })
	ofNodes, ofGateways = (ofNodes-idleNodes)/requests, (ofGateways-idleGateways)/requests
	t.Logf("for a write and a read, the nodes' monitors sleep %.2f times, and the gateway's %.2f", ofNodes, ofGateways)
	if ofGateways > 1 {
		t.Error("requests wake the gateway's monitor")
	}
	if ofNodes > 3 && blockingLogWrites(t, nodes) < requests/2 { // some file systems leave no other way
		t.Error("requests wake the nodes' monitors")
	}
}
