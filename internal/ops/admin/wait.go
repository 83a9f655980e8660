package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Goal is what Await waits for, beside every shard being healthy.
type Goal struct {
	// Machine, a name, id or address, must answer and be staying.
	Machine string
	// Standbys wants every shard's standby ready.
	Standbys bool
	// Steady is how long all must hold. A status can be 2 s old.
	Steady time.Duration
}

// unmet says what keeps a status from the goal, or nothing.
func (g Goal) unmet(s *Status) string {
	back := func(m wire.MachineStatus) bool { return called(&m.Machine, g.Machine) && !m.Silent && !m.Leaving() }
	if g.Machine != "" && !slices.ContainsFunc(s.Machines, back) {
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

// Await returns once the goal is met, and tells waiting each time it is not.
func (c *Client) Await(ctx context.Context, goal Goal, waiting func(unmet string)) error {
	var since time.Time
	for unmet := "no answer yet"; ; {
		status, err := c.Status(ctx)
		if err == nil {
			unmet = goal.unmet(status)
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
