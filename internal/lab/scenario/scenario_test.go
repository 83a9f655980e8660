package scenario

import (
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/weather"
)

const shipped = "../../../scenarios"

const base = `fleet:
  pools:
    - {name: a, zone: zone-a, nodes: 4}
    - {name: b, zone: zone-b, nodes: 1}
    - {name: c, zone: zone-c, nodes: 1}
    - {name: d, zone: zone-a, nodes: 1}
    - {name: e, zone: zone-b, nodes: 1}
traffic: {rate: 100}
duration: 60s
`

func planOf(t *testing.T, s *Scenario, err error, seed uint64) *Plan {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	plan, err := s.Plan(seed)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func story(plan *Plan) (lines []string) {
	for _, step := range plan.Steps {
		lines = append(lines, step.At.String()+" "+string(step.Do)+" "+strings.Repeat("m", len(step.Machines)))
	}
	return lines
}

func TestTrafficIsPipelinedUnlessAScenarioOrItsBaseSaysOtherwise(t *testing.T) {
	for path, want := range map[string][2]float64{"quiet-calm.yaml": {4, 0.05}, "small/calm.yaml": {1, 0}} {
		s, err := Load("../../../scenarios/"+path, Overrides{})
		if err != nil {
			t.Fatal(err)
		}
		if got := [2]float64{float64(s.Traffic.Pipeline), s.Traffic.Transactions}; got != want {
			t.Errorf("%s has a pipeline and transactions of %v", path, got)
		}
	}
}

func TestWeatherMeetsEveryNodeAndLeavesTheTimetableAlone(t *testing.T) {
	s, err := Load("../../../scenarios/uneven-notice.yaml", Overrides{})
	if err != nil || s.Weather != weather.Uneven {
		t.Fatalf("%v, with the weather %v", err, s.Weather)
	}
	uneven, _ := s.Plan(1)
	s.Weather = weather.Weather{}
	quiet, _ := s.Plan(1)
	if len(quiet.Hosts) > 0 || !reflect.DeepEqual(quiet.Steps, uneven.Steps) {
		t.Errorf("quiet hosts have the weather %v, and the steps %v against %v", quiet.Hosts, quiet.Steps, uneven.Steps)
	}
	for _, m := range uneven.Machines {
		host := uneven.Hosts[m.ID]
		if (host.Stolen > 0) == (m.Role == provider.Gateway) || (len(host.Late) > 0 && (m.Role != provider.Spot || m.Pool == "m6gd.a")) {
			t.Errorf("%s in %s has %v", m.ID, m.Pool, host)
		}
	}
}

func TestShippedScenariosDependOnlyOnTheSeed(t *testing.T) {
	full, _ := filepath.Glob(shipped + "/*.yaml")
	full = slices.DeleteFunc(full, func(path string) bool { return filepath.Base(path) == "short.yaml" }) // only laid over others
	small, _ := filepath.Glob(shipped + "/small/[a-z]*.yaml")
	counted, _ := filepath.Glob(shipped + "/counted/*.yaml")
	if len(full) == 0 || len(small) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, path := range slices.Concat(full, small, counted) {
		s, err := Load(path, Overrides{Trace: shipped + "/small/made-up-trace.csv"})
		for seed := range uint64(50) {
			if !reflect.DeepEqual(planOf(t, s, err, seed), planOf(t, s, err, seed)) {
				t.Errorf("%s: seed %d gave two plans", path, seed)
			}
		}
	}
}

func TestFactsSayWhatANodeHolds(t *testing.T) {
	for want, change := range map[string]func(*Scenario){
		"five voters and a standby; 600; 300 MB; 60% full of voters, and 72% if every standby fits": func(*Scenario) {},
		"five voters; 500; 250 MB; 60% full": func(s *Scenario) { s.Fleet.NoStandbys = true },
	} {
		s, err := Load(shipped+"/drought.yaml", Overrides{})
		plan, facts := planOf(t, s, err, 1), map[string]string{}
		change(s)
		for _, fact := range s.Facts(plan) {
			facts[fact.Name] = fact.Value
		}
		if got := strings.Join([]string{facts["Copies of a shard"], facts["Replicas a node"], facts["Data a node"], facts["Disks at the start"]}, "; "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestWaveKeepsTheProblemHard(t *testing.T) {
	s, err := Load(shipped+"/wave.yaml", Overrides{})
	plan := planOf(t, s, err, 1)
	want := map[string]string{"Replicas a node": "600", "That over the longest notice": "1.33", "Spot nodes": "40"}
	for _, fact := range s.Facts(plan) {
		if want[fact.Name] == fact.Value {
			delete(want, fact.Name)
		}
	}
	if len(want) > 0 {
		t.Errorf("missing from the facts: %v", want)
	}
	held := map[string]int64{}
	for _, m := range plan.Machines {
		held[m.ID] = 150e6
	}
	// Ten machines' 1,500 MB, into thirty links of 6.25 MB/s.
	if bound := plan.CopyBound(held); bound != 8*time.Second {
		t.Errorf("the links' bound is %s", bound)
	}
}

func TestBoxScenariosHaveAMachineForEachBox(t *testing.T) {
	for name, boxes := range map[string]int{"thousand-boxes": 1000, "hundred-boxes": 100} {
		s, err := Load(shipped+"/"+name+".yaml", Overrides{Boxes: boxes})
		dealt := provider.Boxes{Addrs: make([]netip.Addr, boxes), Roster: planOf(t, s, err, 1).Roster}
		if len(dealt.Roster) != boxes || len(dealt.WithGateways()) != s.Fleet.GatewaysInAll {
			t.Errorf("%s has %d machines, and gateways on boxes %v", name, len(dealt.Roster), dealt.WithGateways())
		}
	}
}

func TestTimetable(t *testing.T) {
	s, err := Parse("x.yaml", []byte(base+`speed: 2
replacements: {after: 20s}
events:
  - {at: 10s, do: reclaim, pool: a, share: 0.5, notice: 30s, kill_after: 4s, over: 2s}
  - {at: 40s, do: crash, role: new, disk: old, for: 2s}
  - {at: 50s, do: pause, pool: a, for: 20s}
`))
	want := []string{
		"5s notice m", "6s notice m", "7s destroy m", "8s destroy m", "17s arrive m", "18s arrive m",
		"18s save-disk mm", "20s restore-disk mm", "21s restart mm", "25s pause mmmm",
	}
	for seed := range uint64(10) {
		if got := story(planOf(t, s, err, seed)); !slices.Equal(got, want) {
			t.Fatalf("got %q", got)
		}
	}
}

func TestAftermathHasAsLongACalm(t *testing.T) {
	s, err := Parse("x.yaml", []byte(base+"aftermath: 1m\nevents: [{at: 5s, do: reclaim, pool: a, notice: 30s}]"))
	plan := planOf(t, s, err, 1)
	if got := story(plan); !slices.Equal(got, []string{"1m30s notice mmmm", "2m0s destroy mmmm"}) || plan.Duration != 3*time.Minute {
		t.Errorf("got %q in %s", got, plan.Duration)
	}
}

func TestMistakesNameTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"linx: {}":                                              `x.yaml:10: unknown field "linx"`,
		"heal_within: 30":                                       "x.yaml:10: `30` is not a duration",
		"links: {node_mbit: -1}":                                "x.yaml:10: links.node_mbit must be from 0",
		"links: {node_mbit: 1G}":                                "x.yaml:10: `1G` is not a plain number",
		"duration: 1s":                                          `x.yaml:10: mapping key "duration" already defined`,
		"---\nduration: 1s":                                     "x.yaml: the file holds more than one",
		"events:\n- {at: 1s, do: reclaim, pool: a}":             "x.yaml:11: reclaim needs a notice",
		"events:\n- at: 1s\n  do: pause\n  pool: z":             `x.yaml:13: pool is "z", but must be one of: a, b`,
		"events:\n- at: 1s\n  do: pause\n  notice: 3s":          "x.yaml:13: notice does not go with pause",
		"events:\n- {at: 1s, do: slow, loss: 5}":                "x.yaml:11: loss and cpu are shares",
		"events:\n- {at: 1s, do: slow}":                         "x.yaml:11: slow needs delay",
		"events:\n- {at: 2m, do: pause}":                        "x.yaml:11: the event at 2m0s is not before the end",
		"events:\n- {at: 1s, do: pause, machine: spot-99}":      "x.yaml:11: no machine is left",
		"events:\n- {at: 9s, do: pause}\n- {at: 1s, do: pause}": "x.yaml:12: events must be in order",
	} {
		s, err := Parse("x.yaml", []byte(base+text))
		if err == nil {
			_, err = s.Plan(1)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func write(t *testing.T, dir, name, text string) string {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestExtendsMergesSectionsButReplacesLimits(t *testing.T) {
	dir := t.TempDir()
	write(t, dir, "base.yaml", "\uFEFF"+strings.ReplaceAll(base+"links: {node_mbit: 5}\nlimits: {p99: 1ms}\n", "\n", "\r\n"))
	s, err := Load(write(t, dir, "top.yaml", "extends: [base.yaml]\nlinks: {zone_mbit: 7}\nlimits: {stall: 1s}"), Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	if s.Links != (Links{NodeMbit: 5, ZoneMbit: 7}) || s.Limits.P99 != 0 || s.Limits.Stall != time.Second {
		t.Errorf("got %+v and %+v", s.Links, s.Limits)
	}
	if _, err := Load(write(t, dir, "loop.yaml", "extends: [loop.yaml]"), Overrides{}); err == nil {
		t.Error("a file extended itself")
	}
}

func TestEveryTraceFormatTellsTheSameStory(t *testing.T) {
	dir := t.TempDir()
	path := write(t, dir, "x.yaml", base+"events: [{at: 1s, do: replay, pool: a, speed: 10}]")
	for _, trace := range []string{
		"0,add,x\n0,add,y\n60000,remove,x\n120000,add,z\n",
		"\uFEFF2020-01-01, 10:00:00, 2\r\n2020-01-01, 10:01:00, 1\r\n\r\n2020-01-01, 10:02:00, 2\r\n",
		"zone,type,from,to,why\nz,t,100,160,preempted\nz,t,100,300,stopped\nz,t,220,90000,preempted\n",
		"z,t,100,160,PREEMPTED\nz,t,100,300,Stopped\nz,t,220,90000,Preempted\n",
	} {
		s, err := Load(path, Overrides{Trace: write(t, dir, "trace", trace)})
		if got := story(planOf(t, s, err, 1)); !slices.Equal(got, []string{"7s destroy mm", "13s arrive m", "13s arrive m"}) {
			t.Errorf("%q: got %q", trace, got)
		}
	}
	for _, row := range []string{"soon,add,y", "z,t,100,160,prempted", "z,t,100,160,", "z,t,160,100,preempted"} {
		if _, err := Load(path, Overrides{Trace: write(t, dir, "trace", "0,add,x\n"+row)}); err == nil || !strings.Contains(err.Error(), "trace:2:") {
			t.Errorf("the row %q gave %v", row, err)
		}
	}
}

func TestChaosStaysWithinThePromise(t *testing.T) {
	s, err := Load(shipped+"/chaos.yaml", Overrides{Duration: 30 * time.Minute})
	destroying := []provider.Verb{provider.Destroy, provider.WipeDisk, provider.RestoreDisk, provider.FlipBits, provider.Truncate}
	undoes := map[provider.Verb]bool{provider.Restart: true, provider.Resume: true, provider.Heal: true, provider.Withdraw: true, provider.Destroy: true, provider.Arrive: true}
	seen := map[provider.Verb]bool{}
	for seed := range uint64(20) {
		plan := planOf(t, s, err, seed)
		last := map[string]provider.Verb{}
		var pool string
		var at time.Duration
		for _, step := range plan.Steps {
			seen[step.Do] = true
			for _, id := range step.Machines {
				last[id] = step.Do
				if slices.Contains(destroying, step.Do) {
					if pool != "" && plan.pools[id] != pool && step.At-at < 30*time.Second {
						t.Fatalf("seed %d: data in %s and %s is destroyed within %s", seed, pool, plan.pools[id], step.At-at)
					}
					pool, at = plan.pools[id], step.At
				}
			}
		}
		for id, verb := range last {
			if !undoes[verb] {
				t.Errorf("seed %d: %s is left after %s", seed, id, verb)
			}
		}
	}
	for _, verb := range append(destroying, provider.Crash, provider.Pause, provider.CutBoth, provider.CutIn, provider.CutOut, provider.Partition, provider.Notice) {
		if !seen[verb] {
			t.Errorf("%s never happens", verb)
		}
	}
}

func TestRateChangesAndWholeBoxes(t *testing.T) {
	path := write(t, t.TempDir(), "x.yaml", base+`events:
  - {at: 5s, do: rate, times: 3, for: 10s}
  - {at: 20s, do: pause, machine: spot-1, whole_box: true}
`)
	s, err := Load(path, Overrides{Boxes: 4})
	plan := planOf(t, s, err, 1)
	if got, want := plan.RateChanges(), []loadgen.RateChange{{At: 5 * time.Second, Times: 3}, {At: 15 * time.Second, Times: 1}}; !slices.Equal(got, want) {
		t.Errorf("the rate changes are %v, not %v", got, want)
	}
	box := provider.Boxes{Addrs: make([]netip.Addr, 4), Index: 1, Roster: plan.Roster}.Local()
	if got := slices.Sorted(slices.Values(plan.Steps[2].Machines)); !box["spot-1"] || !slices.Equal(got, slices.Sorted(maps.Keys(box))) {
		t.Errorf("%v froze, but the box has %v", got, box)
	}
}

func TestGatewaysCanHaveBoxesOfTheirOwn(t *testing.T) {
	cell, err := filepath.Abs(shipped + "/cell-short.yaml")
	if err != nil {
		t.Fatal(err)
	}
	path := write(t, t.TempDir(), "x.yaml", "extends: ["+cell+"]\nfleet: {gateway_boxes: 2, gateways: 3}\n")
	s, err := Load(path, Overrides{Boxes: 7})
	var nodes, gateways [7]int
	for _, m := range planOf(t, s, err, 1).Machines {
		if m.Role == provider.Gateway {
			gateways[m.Box]++
		} else {
			nodes[m.Box]++
		}
	}
	if nodes != [7]int{26, 26, 26, 26, 26} || gateways != [7]int{5: 3, 6: 3} {
		t.Errorf("the boxes have %v nodes and %v gateways", nodes, gateways)
	}
	_, err = Load(path, Overrides{Boxes: 2})
	if err == nil || !strings.Contains(err.Error(), "must leave a box for the nodes") {
		t.Errorf("with no box for the nodes: %v", err)
	}
}
