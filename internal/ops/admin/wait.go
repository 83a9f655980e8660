package admin

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Goal is what Await waits for, beside every shard being healthy.
type Goal struct {
	// Machine, a name, id, address or host, must answer and be staying.
	Machine string
	// Standbys wants every shard's standby ready.
	Standbys bool
	// Steady is how long all must hold. A status can be 2 s old.
	Steady time.Duration
}

// unmet says what keeps a status from the goal, or nothing.
func (g Goal) unmet(s *Status) string {
	if g.Machine != "" && !s.isBack(g.Machine) {
		return fmt.Sprintf("machine %q is silent, leaving or unknown", g.Machine)
	}
	var why string
	if len(s.Troubles) > 0 {
		why = fmt.Sprintf("; %s: %s", ShardLabel(s.Troubles[0].Shard), Printable(s.Troubles[0].Why))
	}
	if s.Shards.Healthy < s.Shards.Total {
		return fmt.Sprintf("%d of %d shards are healthy%s", s.Shards.Healthy, s.Shards.Total, why)
	}
	if g.Standbys && s.Shards.Standbys < s.Shards.Total {
		return s.StandbysText()
	}
	return ""
}

// isBack reports whether the machine that a word names answers and is staying. If the word is a host, that
// must hold at each of its ports. A machine that came back with an empty disk stands for its past self.
func (s *Status) isBack(word string) bool {
	byPort := map[string]bool{}
	for i := range s.Machines {
		if m := &s.Machines[i]; called(&m.Machine, word) && m.Health() != cluster.Gone {
			host, port, _ := net.SplitHostPort(m.Addr)
			if host != strings.TrimSpace(word) {
				port = ""
			}
			byPort[port] = byPort[port] || (!m.Silent && !m.Leaving())
		}
	}
	return len(byPort) > 0 && !slices.Contains(slices.Collect(maps.Values(byPort)), false)
}

// boots returns the runs of the machines that a word names and that answer. A restart can fit between two statuses.
func (s *Status) boots(word string) map[cluster.NodeID]cluster.BootID {
	boots := map[cluster.NodeID]cluster.BootID{}
	for i := range s.Machines {
		if m := &s.Machines[i]; called(&m.Machine, word) && !m.Silent {
			boots[m.ID] = m.Boot
		}
	}
	return boots
}

// Await returns once the goal is met, and tells waiting each time it is not.
func (c *Client) Await(ctx context.Context, goal Goal, waiting func(unmet string)) error {
	var since time.Time
	var boots map[cluster.NodeID]cluster.BootID
	for unmet := "no answer yet"; ; {
		status, err := c.Status(ctx)
		if err == nil {
			before := boots
			if unmet, boots = goal.unmet(status), status.boots(goal.Machine); unmet == "" && !since.IsZero() && !maps.Equal(boots, before) {
				unmet = fmt.Sprintf("machine %q has restarted", goal.Machine)
			}
		} else if ctx.Err() == nil {
			unmet = err.Error()
		}
		if err == nil && unmet == "" {
			if since.IsZero() {
				since = time.Now()
			}
			if time.Since(since) >= goal.Steady {
				return nil
			}
			unmet = fmt.Sprintf("healthy, but not yet for %v", goal.Steady)
		} else {
			since = time.Time{}
			waiting(unmet)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", unmet, ctx.Err())
		case <-time.After(wire.ReportInterval):
		}
	}
}
