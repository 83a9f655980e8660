package scenarios

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

const allShards = 16

// statusOnce returns the first status in which every shard is healthy and something holds.
func (s *simulation) statusOnce(what string, holds func(*admin.Status) bool) (status *admin.Status) {
	s.Helper()
	s.until(what, func() bool {
		status = query[*admin.Status](s, "status")
		return provider.Healthy(status) && holds(status)
	})
	return status
}

func allStandbys(status *admin.Status) bool { return status.Shards.Standbys == allShards }

func noStandbys(status *admin.Status) bool {
	return !slices.ContainsFunc(status.Machines, func(m wire.MachineStatus) bool { return m.Standbys > 0 })
}

// metric adds up all the series of one metric on the spot nodes that are up.
func (s *simulation) metric(name string) (sum float64) {
	s.Helper()
	for _, m := range s.machines(func(m provider.Machine) bool { return m.Role == provider.Spot && m.State == provider.Up }) {
		response, err := http.Get("http://" + m.HTTP + "/metrics")
		if err != nil {
			s.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		for _, series := range regexp.MustCompile(`(?m)^`+name+`(?:\{.*\})? (\S+)$`).FindAllSubmatch(body, -1) {
			value, _ := strconv.ParseFloat(string(series[1]), 64)
			sum += value
		}
	}
	return sum
}

// With anchors, five pools are enough for standbys, and with so little data the planner awaits no replacement.
// So a second pool goes too. The standbys can then come back only on the replacements.
func TestStandbysTakeOverAndReplacementsTakeTheStandbys(t *testing.T) {
	s := up(t, workDir(t), "--nodes", "12", "--replace-after", "1s")
	for n := range 50 {
		s.shop(n)
	}
	before := s.statusOnce("every shard has a standby", allStandbys)
	received := func(status *admin.Status) (bytes int64) {
		for _, m := range status.Machines {
			bytes += m.Received.Bytes
		}
		return bytes
	}

	s.do("reclaim", "--pool", "pool-1", "--notice", "10m")
	after := s.statusOnce("the standbys have taken over", func(status *admin.Status) bool { return status.Pools[0].Staying == 0 })
	if after.StandbysWanted != allShards || !after.StandbysOn {
		t.Errorf("five voters are back after %d bytes moved, and %s", received(after)-received(before), after.StandbysText())
	}

	s.do("reclaim", "--pool", "pool-2", "--notice", "10m")
	s.statusOnce("four pools are left", func(status *admin.Status) bool { return status.Pools[1].Staying == 0 })
	s.do("reclaim", "--pool", "pool-1", "--notice", "0s")
	s.do("reclaim", "--pool", "pool-2", "--notice", "0s")
	s.statusOnce("the standbys are back, and the replacements have their share", func(rebuilt *admin.Status) bool {
		replicas := 0
		for _, m := range rebuilt.Machines {
			if !slices.ContainsFunc(before.Machines, func(old wire.MachineStatus) bool { return old.ID == m.ID }) {
				replicas += m.Replicas
			}
		}
		return allStandbys(rebuilt) && replicas >= allShards/4
	})
	s.until("the nodes' metrics agree", func() bool {
		return s.metric("spotkv_node_standbys") == allShards && s.metric("spotkv_node_snapshot_received_bytes_total") > 0
	})
	s.checkCarts(50)
}

func TestStandbysStayOffOrOn(t *testing.T) {
	long(t)
	dir := workDir(t)
	s := up(t, dir, "--no-namespaces", "--no-standbys")
	s.shop(0)
	expectOff := func(status *admin.Status) {
		t.Helper()
		if status.StandbysOn || !noStandbys(status) {
			t.Fatalf("standbys should be off: %s", status.StandbysText())
		}
	}
	expectOff(query[*admin.Status](s, "status"))
	s.ends(s.operate("standbys", "on"), 0, "Standbys are on")
	s.ends(s.operate("wait", "--standbys", "--steady", "0s", "--timeout", patience.String()), 0, "Every shard is healthy")

	s.ends(s.operate("standbys", "off"), 0, "Standbys are off")
	status := s.statusOnce("the standbys are dropped", noStandbys)
	planner := status.Machines[slices.IndexFunc(status.Machines, func(m wire.MachineStatus) bool { return m.ID == status.Cells[0].Planner })]
	s.do("crash", "--machine", planner.Name)
	expectOff(s.statusOnce("another node plans", func(status *admin.Status) bool { return status.Cells[0].Planner != planner.ID }))

	s.stop(syscall.SIGTERM)
	s = up(t, dir, "--no-namespaces")
	expectOff(query[*admin.Status](s, "status"))

	s.ends(s.operate("standbys", "on"), 0, "Standbys are on")
	s.statusOnce("the standbys are built again", allStandbys)
	s.stop(syscall.SIGTERM)
	s = up(t, dir, "--no-namespaces", "--no-standbys")
	s.statusOnce("they are on after a restart", func(status *admin.Status) bool { return status.StandbysOn && allStandbys(status) })
	s.checkCarts(1)
}
