package report

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// waveWithStandbys loses half of them from 20 s until 80 s.
func waveWithStandbys() *Report {
	r := wave()
	r.LostReplicas, r.LostBytes, r.Moved = 100, 1000, wire.Received{Bytes: 1100, FromOtherZones: 55}
	for i, s := range r.Samples {
		if s.Shards.Standbys = 4000; i >= 20 && i < 80 {
			s.Shards.Standbys = 2000
		}
		if i > 20 {
			r.Samples[i].Links.BetweenZones++
		}
	}
	return r
}

func TestStandbyFigures(t *testing.T) {
	r := waveWithStandbys()
	r.Judge(Limits{})
	if h := r.Headline; *h.StandbysSeconds != 60 || *h.MovedOverLost != 1.1 || *h.MovedBetweenZones != 0.05 {
		t.Errorf("got %v s, %v and %v", *h.StandbysSeconds, *h.MovedOverLost, *h.MovedBetweenZones)
	}
	var page strings.Builder
	if err := r.WriteHTML(&page); err != nil || !strings.Contains(page.String(), "by standby") || !strings.Contains(page.String(), "1.1 kB moved") {
		t.Errorf("the page lacks the standbys: %v", err)
	}
	if text := r.Text(); !strings.Contains(text, "standby was back: 60 s\nmoved 1.1 times the bytes lost, 5% of them between zones") {
		t.Error(text)
	}
}

func TestEachLimitOnStandbysCanFail(t *testing.T) {
	const back, moved, zones = "Time until every standby is back", "Bytes moved over those lost", "Share of them between zones"
	for name, c := range map[string]struct {
		spoil func(*Report)
		want  string
	}{
		"as it is":         {func(*Report) {}, ""},
		"one goes again":   {func(r *Report) { r.Samples[90].Shards.Standbys-- }, back},
		"one never comes":  {func(r *Report) { r.Samples[99].Shards.Standbys-- }, back},
		"moved twice":      {func(r *Report) { r.Moved.Bytes = 2000 }, moved},
		"nothing was lost": {func(r *Report) { r.LostBytes = 0 }, moved},
		"from afar":        {func(r *Report) { r.Moved.FromOtherZones = 111 }, zones},
	} {
		r := waveWithStandbys()
		c.spoil(r)
		r.Judge(Limits{Standbys: time.Minute, MovedOverLost: 1.2, MovedBetweenZones: 0.1})
		broken := ""
		for _, v := range r.Verdicts {
			if !v.Held {
				broken += v.Name
			}
		}
		if broken != c.want {
			t.Errorf("%s: want %q broken, got:\n%s", name, c.want, r.Text())
		}
	}
}

func TestMovesArePricedOnlyOnceTheStandbysAreBack(t *testing.T) {
	with, without := waveWithStandbys(), waveWithStandbys()
	for _, s := range without.Samples {
		s.Shards.Standbys = 0
	}
	with.Judge(Limits{})
	without.Judge(Limits{})
	if more := with.Cost.Monthly.Moves / without.Cost.Monthly.Moves; !(math.Abs(more-1.2) < 1e-9) || strings.Contains(without.Text(), "standby") {
		t.Errorf("standbys make moves cost %v times as much, and without them:\n%s", more, without.Text())
	}
	with.Samples[99].Shards.Standbys = 3000
	if with.Judge(Limits{}); with.Cost.PerByteMoved != nil || with.Cost.CPUMillisPerMove != nil || !strings.Contains(with.Text(), "back: 75% by the end") {
		t.Errorf("with a quarter of them still to move:\n%s", with.Text())
	}
}
