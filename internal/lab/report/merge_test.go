package report

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func parts(n int) (parts []*Part) {
	for box := range n {
		p := &Part{Box: box, Boxes: n, Report: wave(), Limits: Limits{MajorityKept: true}}
		p.Report.Version = Version
		for i := range p.Report.Samples {
			p.Report.Samples[i].Links.Nodes = 40
		}
		parts = append(parts, p)
	}
	return parts
}

func TestMergeAddsBoxesAndKeepsTheWorst(t *testing.T) {
	all := parts(3)
	all[2].Report.Traffic.Violations = 1
	// A box that was too busy to take some samples still counts in each.
	all[1].Report.Samples = append(all[1].Report.Samples[:10], all[1].Report.Samples[15:]...)
	for i, p := range all {
		path := filepath.Join(t.TempDir(), "part")
		err := p.Save(path)
		if err == nil {
			all[i], err = LoadPart(path)
		}
		if err != nil {
			t.Fatal(err)
		}
		if info, _ := os.Stat(path); info.Size() > 256<<10 {
			t.Errorf("a part of 100 s takes %d bytes", info.Size())
		}
	}
	r, err := Merge([]*Part{all[2], all[0], all[1]})
	if err != nil {
		t.Fatal(err)
	}
	if r.Passed || r.Traffic.Violations != 1 || r.Headline.Operations != 3*100_000 {
		t.Errorf("passed %v with %d violations in %d operations", r.Passed, r.Traffic.Violations, r.Headline.Operations)
	}
	for _, s := range r.Samples[:20] {
		if s.Machines["up"] != 120 || math.Abs(s.Links.BetweenZones-3e6) > 1 || s.Links.Mean != 2e5 || s.Shards.Healthy != 4000 {
			t.Fatalf("merged into %+v", s)
		}
	}
}

func TestMergeRefusesPartsThatAreNotOneRun(t *testing.T) {
	for want, spoil := range map[string]func([]*Part) []*Part{
		"box 1 is missing":    func(p []*Part) []*Part { return []*Part{p[0], p[2]} },
		"there are 2 parts":   func(p []*Part) []*Part { return p[:2] },
		"two parts of box 0":  func(p []*Part) []*Part { return []*Part{p[0], p[0], p[2]} },
		"different runs":      func(p []*Part) []*Part { p[1].Report.Seed++; return p },
		"different scenarios": func(p []*Part) []*Part { p[2].Limits.P99 = time.Hour; return p },
	} {
		if _, err := Merge(spoil(parts(3))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestCostSeparatesIdleOperationsAndMoves(t *testing.T) {
	r := wave() // 40 nodes, and 1,000 operations a second
	r.LostReplicas, r.LostBytes = 100, 20e6
	for i := range r.Samples {
		r.Samples[i].Use = Use{Packets: 9000, NodeCores: 0.375, GatewayCores: 0.125, Written: 2e6}
		switch links := &r.Samples[i].Links; {
		case i == 0:
			links.BetweenZones = 4000
		case i > 20 && i <= 30:
			links.BetweenZones = 4000 + 2e6 + 1e6
			r.Samples[i].Use.add(Use{NodeCores: 0.25, Written: 3e6}, 1)
		default:
			links.BetweenZones = 4000 + 2e6
		}
	}
	r.Judge(Limits{})
	c := r.Cost
	if c.IdlePerNode != 100 || c.PerOperation != 2000 || *c.PerMove != 1e5 || *c.PerByteMoved != 0.5 {
		t.Errorf("got %v", c.Lines())
	}
	if c.PacketsPerOperation != 9 || c.CPUMicrosPerOperation != 500 || math.Round(*c.CPUMillisPerMove) != 25 ||
		math.Round(*c.CPUMillisPerMBMoved) != 125 || math.Round(*c.WrittenPerMove) != 3e5 {
		t.Errorf("got %v", c.Lines())
	}
	r.Cores = 1
	for _, limits := range []Limits{
		{BytesPerOperation: 1999}, {PacketsPerOperation: 8}, {CPUPerOperation: 499 * time.Microsecond}, {BytesPerByteMoved: 0.4},
		{CPUPerMove: 24 * time.Millisecond}, {CPUPerMBMoved: 124 * time.Millisecond}, {WrittenPerByteMoved: 1.4}, {CalmIdle: 0.6},
	} {
		if r.Judge(limits); r.Passed {
			t.Errorf("%+v held", limits)
		}
	}
	// 600 MB a second for 730 hours, at $0.02 a GB.
	if math.Abs(c.Monthly.Operations-31536) > 1 {
		t.Errorf("operations cost $%v", c.Monthly.Operations)
	}
	r.Shaped = false
	if r.Judge(Limits{}); r.Cost != nil {
		t.Error("links that were not counted have a cost")
	}
}

func TestUrgentShardsMustComeFirst(t *testing.T) {
	for until, passes := range map[int]bool{30: true, 58: false, 0: false} {
		r := wave()
		for i := 25; i < until; i++ {
			safe := &r.Samples[i].Shards.BySafeCopies
			safe[3], safe[4] = 1, safe[4]-1
		}
		if r.Judge(Limits{UrgentFirst: 0.5}); r.Passed != passes {
			t.Errorf("with a shard urgent until %d s:\n%s", until, r.Text())
		}
	}
}

// A machine has gone, and starved hosts leave some shards unavailable in the last status. The count of their voters has found no majority lost.
func TestShardsThatAreUnavailableAtTheEndFailUnderTheirOwnName(t *testing.T) {
	all := parts(1)
	all[0].Limits = Limits{MajorityKept: true}
	samples := all[0].Report.Samples
	last := &samples[len(samples)-1]
	last.Machines["gone"] = 1
	last.Shards.Unavailable = 218
	last.Shards.Unreported = 200
	r, err := Merge(all)
	if err != nil {
		t.Fatal(err)
	}
	if h := r.Headline; *h.MajorityLost != 218 || *h.MajorityLostByVoters != 0 || h.AtEnd != (Unhealthy{Unreported: 200, Stopped: 18}) {
		t.Errorf("%v count as lost, %v by their voters, and the end is %+v", *h.MajorityLost, *h.MajorityLostByVoters, h.AtEnd)
	}
	for _, v := range r.Verdicts {
		if v.Held == (v.Name == "Other shards that stayed unavailable") {
			t.Errorf("the verdict is %+v", v)
		}
	}
	if r.Passed {
		t.Error("the run has passed")
	}
}
