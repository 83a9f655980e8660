package planner

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestTheLogTellsWhatHappenedToMachinesAndShards(t *testing.T) {
	m := newModel(t, layout{pools: []int{2, 2, 2, 2, 2, 2, 2}, shards: 40, bytes: 4 * mb, linkRate: 100 * mbit})
	for i, h := range m.hosts {
		h.Name = string(rune('a' + i))
	}
	m.changed()
	m.settle(2 * time.Minute)
	var events EventLog
	expect := func(patterns ...string) {
		t.Helper()
		var text strings.Builder
		for range 40 {
			m.run(wire.ReportInterval)
			events.Note(m.planner, slog.New(slog.NewTextHandler(&text, nil)))
		}
		if !regexp.MustCompile(`(?s)`+strings.Join(patterns, ".*")).MatchString(text.String()) || (len(patterns) == 0 && text.Len() > 0) {
			t.Fatalf("want %q, got:\n%s", patterns, &text)
		}
	}
	const whole = `healthy=40 degraded=0 parked=0 unavailable=0\n`
	expect(`^[^\n]*` + whole + `$`)
	expect()

	m.reclaim(15*time.Second, m.hosts[0])
	expect(`machine=a .*state="up, doomed" was=up .*notice_left=14`, `state="up, doomed, empty"`, `state="silent, doomed, empty"`)
	m.reclaim(0, m.hosts[2])
	expect(`level=WARN [^\n]*machine=c [^\n]*state=silent was=up`, `degraded=[1-9]`, whole)
	m.hosts[4].Draining = true
	m.changed()
	expect(`machine=e .*state="up, draining"`, `state="up, draining, empty"`)
	m.restart(m.hosts[6])
	expect(`a machine restarted" machine=g`)
	m.join(0, 1)
	expect(`a machine joined" [^\n]*pool=pool0`)

	events = EventLog{}
	expect(`machine=c [^\n]*state=silent was=unknown`)
}
