package scenarios

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/ops/admin"
)

var drought = flag.Duration("drought", 20*time.Second, "how long the autoscaler's pools stay dry")

// A third of the pools are reclaimed and stay dry, under two autoscalers of which one is killed.
func TestAnAutoscalerRidesOutADrought(t *testing.T) {
	long(t)
	s := up(t, workDir(t), "--no-namespaces", "--nodes", "6", "--pools", "6")
	onDemand := func(m provider.Machine) bool { return m.Role == provider.OnDemand && m.State != provider.Gone }
	seeds := s.machines(onDemand)
	var autoscalers []*exec.Cmd
	for range 2 {
		args := []string{"autoscale", "--secret-file", filepath.Join(s.dir, "cluster.secret"), "--exec", fmt.Sprintf("%s sim cloud --dir %s", binary, s.dir),
			"--every", "500ms", "--dry-after", "8s", "--shrink-after", "10s"}
		for _, seed := range seeds {
			args = append(args, "--seed", seed.Addr)
		}
		autoscaler := exec.CommandContext(t.Context(), binary, args...)
		autoscaler.Stderr = t.Output()
		if err := autoscaler.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = autoscaler.Wait() })
		autoscalers = append(autoscalers, autoscaler)
	}
	// Every wait writes to all the carts' shards, and fails at any error.
	items := 0
	shopUntil := func(what string, done func() bool) {
		t.Helper()
		s.until(what, func() bool {
			for range 10 {
				s.shop(items)
				items++
			}
			return done()
		})
	}
	spot := s.machines(func(m provider.Machine) bool { return m.Role == provider.Spot })
	dry := []string{spot[0].Pool, spot[1].Pool}
	for _, pool := range dry {
		s.do("cloud", "dry", pool)
		s.do("reclaim", "--pool", pool, "--notice", "10s")
	}
	shopUntil("on-demand machines stand in", func() bool { return len(s.machines(onDemand)) > len(seeds) })
	_ = autoscalers[0].Process.Kill()
	for end := time.Now().Add(*drought); time.Now().Before(end); {
		shopUntil("the drought ends", func() bool { return true })
	}
	if len(s.machines(onDemand)) == len(seeds) {
		t.Error("the on-demand machines were given back during the drought")
	}
	for _, pool := range dry {
		s.do("cloud", "refill", pool)
	}
	shopUntil("the fleet is as it was", func() bool {
		now, status := s.machines(onDemand), query[admin.Status](s, "status")
		back := s.machines(func(m provider.Machine) bool { return slices.Contains(dry, m.Pool) && m.State == provider.Up })
		return len(now) == len(seeds) && len(back) >= len(dry) && provider.Healthy(&status)
	})
	for _, seed := range seeds {
		s.expect(seed.ID, provider.Up)
	}
	s.checkCarts(items)
}
