package planner

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// countEvery is how often an EventLog counts the shards while some are not healthy.
const countEvery = 2 * time.Second

// EventLog tells an operator what happened in a cell, since a lost machine's own log goes
// with it. It only looks at a planner, and logs what has changed since it last did.
type EventLog struct {
	machines map[cluster.NodeID]loggedMachine
	shards   [healthy + 1]int
	// recount says that the shards' states may have changed. A calm cell's are not counted.
	recount bool
	countAt time.Duration
}

type loggedMachine struct {
	boot  cluster.BootID
	state string
}

// Note logs the changes. The first call also names the machines that are not well, such as the last planner.
func (e *EventLog) Note(p *Planner, log *slog.Logger) {
	first := e.machines == nil
	if first {
		e.machines, e.recount = map[cluster.NodeID]loggedMachine{}, true
	}
	maps.DeleteFunc(e.machines, func(id cluster.NodeID, _ loggedMachine) bool { return p.fleet.byID[id] == nil })
	for _, m := range p.fleet.machines {
		if m.listed {
			e.noteMachine(p, m, first, log)
		}
	}
	if e.recount && p.now >= e.countAt && p.Informed() {
		e.countShards(p, log)
	}
}

func (e *EventLog) noteMachine(p *Planner, m *machine, first bool, log *slog.Logger) {
	words := m.Conditions(m.silent())
	if m.Leaving() && m.replicas == 0 && p.known == len(p.shards) {
		words = append(words, "empty")
	}
	was, known := e.machines[m.ID]
	is := loggedMachine{m.Boot, strings.Join(words, ", ")}
	e.machines[m.ID] = is
	if is == was || (first && is.state == "up") {
		return
	}
	event := "a machine changed"
	if !known && !first {
		event = "a machine joined"
	} else if known && was.boot != is.boot {
		event = "a machine restarted"
	}
	details := []any{"machine", m.name(), "addr", m.Addr, "pool", m.Pool, "zone", m.Zone, "state", is.state, "was", cmp.Or(was.state, "unknown"), "replicas", m.replicas}
	if m.Doomed() && m.Deadline > p.agreed {
		details = append(details, "notice_left", m.Deadline.Sub(p.agreed))
	}
	log.Log(context.Background(), warnIf(m.silent() && !m.Leaving()), event, details...)
	e.recount = true
}

func (e *EventLog) countShards(p *Planner, log *slog.Logger) {
	var counts [healthy + 1]int
	for i := range p.shards {
		counts[p.examine(p.shards[i]).state]++
	}
	if counts != e.shards {
		log.Log(context.Background(), warnIf(counts[parked]+counts[unavailable] > 0), "the cell's shards",
			"healthy", counts[healthy], "degraded", counts[degraded], "parked", counts[parked], "unavailable", counts[unavailable])
	}
	e.shards, e.recount, e.countAt = counts, counts[healthy] < len(p.shards), p.now+countEvery
}

func warnIf(bad bool) slog.Level {
	if bad {
		return slog.LevelWarn
	}
	return slog.LevelInfo
}
