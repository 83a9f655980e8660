package report

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/traffic"
)

var strict = Limits{
	ClientErrors: new(0), Stall: 100 * time.Millisecond, P99: 10 * time.Millisecond, P999: 50 * time.Millisecond,
	P99OverCalm: 2, FiveCopies: time.Minute, FiveCopiesOverBound: 1.5, HealthyAtEnd: true, MajorityKept: true,
	BytesOverMean: 1.15, LoadOverMean: 1.5, DiskUse: 0.9,
	CalmP99: 8 * time.Millisecond, ReadWait: 20 * time.Millisecond, WriteWait: 250 * time.Millisecond, RefusedShardSeconds: new(10.0),
}

// wave is a made-up run that holds the strict limits: notices from 20 s, and five copies again at 60 s.
func wave() *Report {
	rng := rand.New(rand.NewPCG(1, 1))
	r := &Report{
		Scenario: "wave", Description: "A quarter of the fleet is reclaimed with 30 s of notice.", Seed: 7, Shaped: true,
		Start: time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC), CopyBound: 30 * time.Second,
		Setup:    []Fact{{"Spot machines", "40", "2,000", 0.02}, {"Data a node", "500 MB", "20 GB", 0.025}, {Name: "Pools", Value: "8"}},
		Machines: []Machine{{Pool: "a", Bytes: 100, Load: 5}, {Pool: "a", Bytes: 110, Load: 6}, {Pool: "b", Bytes: 500, Load: 5}, {Pool: "a", OnDemand: true}},
		Traffic:  &traffic.Result{Checked: 1000, ReadBack: 100, Seconds: make([]traffic.Second, 100), Stall: traffic.Stall{Length: 20 * time.Millisecond}},
	}
	for i := range 10 {
		at := time.Duration(20+i) * time.Second
		r.Events = append(r.Events, Event{at, Notice, fmt.Sprint("notice to ", i)}, Event{at + 30*time.Second, Loss, "taken"}, Event{at + time.Minute, Arrival, "came"})
	}
	for i := range r.Traffic.Seconds {
		short, s := 0, &r.Traffic.Seconds[i]
		if i >= 20 && i < 60 {
			short = min(i-19, (62-i)/3) * 300
		}
		for range 500 {
			wait := time.Duration((500 + rng.ExpFloat64()*float64(300+short/20)) * 1000)
			s.Reads.Add(wait)
			s.Writes.Add(2 * wait)
		}
		s.Stall, s.ReadWait, s.WriteWait = s.Writes.Max, s.Reads.Max, s.Writes.Max
		noticed, taken, came := min(max(i-19, 0), 10), min(max(i-49, 0), 10), min(max(i-79, 0), 10)
		r.Samples = append(r.Samples, Sample{
			At: time.Duration(i) * time.Second, Fullest: 0.5,
			Machines: map[string]int{"up": 40 - noticed + came, "doomed": noticed - taken, "gone": taken},
			Shards:   &Shards{Healthy: 4000 - short, Degraded: short, BySafeCopies: [6]int{4: short, 5: 4000 - short}},
			Links:    Links{Limit: 4e6, Mean: 2e5 + float64(short)*700, MaxIn: 4e5 + float64(short)*900, MaxOut: 5e5 + float64(short)*800, BetweenZones: 1e6},
		})
	}
	return r
}

func slow(r *Report, second, n int, wait time.Duration) {
	for range n {
		r.Traffic.Seconds[second].Writes.Add(wait)
	}
}

func TestEachLimitCanFail(t *testing.T) {
	for want, spoil := range map[string]func(*Report){
		"":                              func(*Report) {},
		"Keys with a violation":         func(r *Report) { r.Traffic.Violations = 1 },
		"Keys with a lost write":        func(r *Report) { r.Traffic.Lost = 1 },
		"Keys not read back":            func(r *Report) { r.Traffic.Unread = 1 },
		"Keys with an unfinished check": func(r *Report) { r.Traffic.Inconclusive = 1 },
		"Client errors":                 func(r *Report) { r.Traffic.Errors = map[traffic.ErrorKind]int{traffic.Unknown: 1} },
		"Longest stall of any shard":    func(r *Report) { r.Traffic.Stall.Length = 101 * time.Millisecond },
		// Only a sliding window holds both seconds.
		"Worst 10 s p99, writes; Worst 10 s p99 over the calm's, writes": func(r *Report) {
			slow(r, 75, 30, 20*time.Millisecond)
			slow(r, 84, 30, 20*time.Millisecond)
		},
		"Longest wait of a read with no write pending": func(r *Report) { r.Traffic.Seconds[25].ReadWait = 21 * time.Millisecond },
		"The calm's worst 10 s p99, writes":            func(r *Report) { slow(r, 5, 100, 9*time.Millisecond) },
		"Longest wait of a write":                      func(r *Report) { r.Traffic.Seconds[25].WriteWait = 251 * time.Millisecond },
		"Shard-seconds without writes": func(r *Report) {
			r.Samples[30].Shards.Parked, r.Samples[30].Shards.Degraded = 11, r.Samples[30].Shards.Degraded-11
		},
		"Worst 10 s p99.9, writes":                       func(r *Report) { slow(r, 75, 8, 60*time.Millisecond) },
		"Worst 10 s p99 over the calm's, writes":         func(r *Report) { slow(r, 75, 100, 9*time.Millisecond) },
		"Time back to five copies over the links' bound": func(r *Report) { r.Samples[70].Shards.BySafeCopies[5]-- },
		"Time back to five copies; Time back to five copies over the links' bound": func(r *Report) {
			r.Samples[99].Shards.BySafeCopies[5]--
		},
		"Shards not healthy at the end":             func(r *Report) { r.Samples[99].Shards = nil },
		"Shards that lost their majority":           func(r *Report) { r.Samples[30].Shards.MajorityLost = 1 },
		"Most bytes on a node over its pool's mean": func(r *Report) { r.Machines[0].Bytes = 160 },
		"Most load on a node over the mean":         func(r *Report) { r.Machines[0].Load = 12 },
		"Fullest disk":                              func(r *Report) { r.Samples[50].Fullest = 0.95 },
	} {
		r := wave()
		spoil(r)
		r.Judge(strict)
		var broken []string
		for _, v := range r.Verdicts {
			if !v.Held {
				broken = append(broken, v.Name)
			}
		}
		if got := strings.Join(broken, "; "); got != want || r.Passed != (want == "") {
			t.Errorf("want %q broken, got:\n%s", want, r.Text())
		}
	}
}

func TestFigures(t *testing.T) {
	r := wave()
	r.Samples[30].Shards.Parked, r.Samples[31].Shards.Unavailable = 7, 2
	r.Judge(strict)
	if h := r.Headline; *h.FiveCopiesSeconds != 40 || h.RefusedShardSeconds != 9 || h.BytesBetweenZones != 99e6 || h.Operations != 100_000 {
		t.Errorf("got %+v", h)
	}
}

func TestSummaryTellsRepairsApartAndExplainsItsPrice(t *testing.T) {
	r := wave()
	if r.Judge(strict); !strings.Contains(r.Text(), "for good: 40 s\n") {
		t.Errorf("with one repair:\n%s", r.Text())
	}
	for _, s := range r.Samples[70:75] {
		s.Shards.BySafeCopies[5]--
	}
	r.Judge(strict)
	for _, want := range []string{"55 s (2 separate repairs, the longest of 40 s)", "fleet of 2,060 nodes", "a node-hour"} {
		if !strings.Contains(r.Text(), want) {
			t.Errorf("with two repairs, want %q in:\n%s", want, r.Text())
		}
	}
}

func TestCalmIsAsLongAsTheDisturbance(t *testing.T) {
	for _, c := range []struct {
		name   string
		slow   []int // seconds with slow writes, around a fault at 70 s of 100
		grace  time.Duration
		passes bool
	}{
		{"the wave's first second counts", []int{70}, 0, false},
		{"its last second counts", []int{99}, 0, false},
		{"grace forgives the first second", []int{70}, time.Second, true},
		{"but not the next", []int{71}, time.Second, false},
		{"the calm was as bad", []int{40, 80}, 0, true},
		{"but too long before", []int{39, 80}, 0, false},
	} {
		r := wave()
		r.Events = []Event{{At: 70 * time.Second, Kind: Work}}
		for _, second := range c.slow {
			slow(r, second, 100, time.Second)
		}
		if r.Judge(Limits{P99OverCalm: 1.5, Grace: c.grace}); r.Passed != c.passes {
			t.Errorf("%s:\n%s", c.name, r.Text())
		}
	}
}

func TestFiveCopiesAreDueInTheNoticeWhereLinksAllow(t *testing.T) {
	// The wave takes 40 s.
	for _, c := range []struct {
		notice, bound time.Duration
		passes        bool
	}{{61, 5, true}, {59, 5, false}, {59, 39, false}, {30, 27, true}, {30, 26, false}, {0, 26, false}} {
		r := wave()
		r.Notice, r.CopyBound = c.notice*time.Second, c.bound*time.Second
		if r.Judge(Limits{FiveCopiesInNotice: 2.0 / 3, FiveCopiesOverBound: 1.5}); r.Passed != c.passes {
			t.Errorf("with %s of notice and a bound of %s:\n%s", r.Notice, r.CopyBound, r.Text())
		}
	}
}

func TestStatusLag(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(r *Report, s *Sample)
		want  float64
	}{
		"right":                         {func(*Report, *Sample) {}, 0.25},
		"slow":                          {func(_ *Report, s *Sample) { s.Answered += time.Second / 2 }, 0.75},
		"missing":                       {func(_ *Report, s *Sample) { s.Shards = nil }, 2.25},
		"blind to a notice":             {func(r *Report, s *Sample) { s.Staying++; r.Events[0].At = 9500 * time.Millisecond }, 2.75},
		"unavailable while all is well": {func(_ *Report, s *Sample) { s.Shards.Unavailable = 1 }, 2.25},
		"unavailable indeed":            {func(r *Report, s *Sample) { s.Shards.Unavailable, r.Traffic.Seconds[10].Errors = 1, 1 }, 0.25},
	} {
		r := wave()
		for i := range r.Samples {
			s := &r.Samples[i]
			if s.Answered, s.Staying = s.At+time.Second/4, s.Machines["up"]; i >= 10 && i <= 12 {
				c.spoil(r, s)
			}
		}
		if r.Judge(Limits{StatusLag: 2 * time.Second}); *r.Headline.StatusLagSeconds != c.want || r.Passed != (c.want < 2) {
			t.Errorf("%s: want a lag of %v s, got:\n%s", name, c.want, r.Text())
		}
	}
}

func TestEmptyRunFails(t *testing.T) {
	var r Report
	r.Judge(Limits{})
	if _, err := r.Save(filepath.Join(t.TempDir(), "r")); err != nil || r.Passed || !strings.Contains(r.Text(), unshapedNote) {
		t.Errorf("error %v, summary:\n%s", err, r.Text())
	}
}

func TestSaveAndLoad(t *testing.T) {
	r := wave()
	r.Judge(strict)
	path := filepath.Join(t.ArtifactDir(), "wave.json")
	if _, err := r.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, r) {
		t.Errorf("the report changed, or failed to load: %v", err)
	}
	if err := os.WriteFile(path, []byte(`{"version": 2}`), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil {
		t.Error("loaded an unknown version")
	}
}

func TestTextStaysText(t *testing.T) {
	const text = "\"></title><script>\x1b[2J"
	r := wave()
	r.Scenario, r.Description, r.Notes, r.Setup[0].Name = text, text, []string{text}, text
	r.Events[0].Text, r.Events[1].Kind, r.Samples[0].Machines[text] = text, text, 1
	r.Traffic.Findings = []traffic.Finding{{Key: text, Detail: text}}
	r.Judge(strict)
	var page strings.Builder
	if err := r.WriteHTML(&page); err != nil {
		t.Fatal(err)
	}
	for _, unwanted := range []string{"<script", "ZgotmplZ", "NaN", "http://", "https://"} {
		if strings.Contains(page.String(), unwanted) {
			t.Errorf("the page has %q", unwanted)
		}
	}
	if strings.Contains(r.Text(), "\x1b") {
		t.Error("the summary has an escape sequence")
	}
}
