package report

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// burst is a made-up run that is overloaded from 3 s to 6 s, and calm again at 7 s.
func burst() *Report {
	r := &Report{
		Events:  []Event{{3 * time.Second, Work, "more"}, {6 * time.Second, Arrival, "less"}},
		Traffic: &traffic.Result{Checked: 1, ReadBack: 1, Seconds: make([]traffic.Second, 10)},
	}
	for i := range r.Traffic.Seconds {
		s, wait, frames := &r.Traffic.Seconds[i], time.Millisecond, 300.0
		if i >= 3 && i < 7 {
			wait, frames = 100*time.Millisecond, 450
			s.Refused.Add(200 * time.Millisecond)
		}
		for s.Completed = 0; s.Completed < 100; s.Completed++ {
			s.Writes.Add(wait)
			s.Served.Add(wait)
			s.InFlight.Add(wait)
		}
		r.SentIn(i).Add(Sent{"node.frames.append": frames, "gateway.frames.write": 100, "node.messages.append": 2 * frames}, 1)
	}
	return r
}

func TestEachLimitOnOverloadCanFail(t *testing.T) {
	for want, spoil := range map[string]func(*Report, *Limits){
		"":                              func(*Report, *Limits) {},
		"Requests refused for overload": func(_ *Report, l *Limits) { l.RefusedShare = 0 },
		"Longest time until a refusal":  func(r *Report, _ *Limits) { r.Traffic.Seconds[4].Refused.Add(2 * time.Second) },
		"Worst 10 s p99 of the served, from sending":   func(_ *Report, l *Limits) { l.InFlightP99 = 90 * time.Millisecond },
		"Time from the last event until it is calm":    func(r *Report, _ *Limits) { slow(r, 8, 200, 3*time.Millisecond) },
		"Frames in the busiest second over the calm's": func(r *Report, _ *Limits) { r.Sent[8]["gateway.frames.ping"] = 201 },
		"Frames for an operation served":               func(r *Report, _ *Limits) { r.Sent[0]["node.frames.pong"] = 500 },
		"Live machines taken for dead":                 func(r *Report, _ *Limits) { r.Sent[5]["gateway.false_verdicts"] = 1 },
	} {
		r, limits := burst(), Limits{
			ClientErrors: new(0), RefusedShare: 0.01, RefusedWithin: time.Second, InFlightP99: 500 * time.Millisecond,
			CalmWithin: time.Second, FramesOverCalm: 1.5, FramesPerServed: 5, FalseVerdicts: new(0),
		}
		spoil(r, &limits)
		r.Judge(limits)
		var failed []string
		for _, v := range r.Verdicts {
			if !v.Held {
				failed = append(failed, v.Name)
			}
		}
		if got := strings.Join(failed, "; "); got != want {
			t.Errorf("%q failed, not %q", got, want)
		}
	}
}

func TestTablesAddUpTheBoxes(t *testing.T) {
	second := burst()
	second.Events = nil
	r, err := Merge([]*Part{{Boxes: 2, Report: burst()}, {Box: 1, Boxes: 2, Report: second}})
	if err != nil {
		t.Fatal(err)
	}
	row := func(table string, i int) string {
		return strings.Join(strings.Fields(strings.Split(table, "\n")[i]), " ")
	}
	if got, want := row(r.SecondsTable(), 4), "3 200 2 0 0 100.0 100 100 0 200 0 0.0 1100 0 0 0 0 * more"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got, want := row(r.KindsTable(regexp.MustCompile("node"), false), 5), "3 1800"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
