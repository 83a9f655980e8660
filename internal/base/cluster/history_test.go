package cluster

import (
	"math/rand/v2"
	"testing"
)

// goOn returns the stages of a history of some changes. One that is not zero is a revival at that date.
func goOn(c Config, changes ...Millis) (stages []Config) {
	for _, date := range changes {
		if c = c.Next(); date != 0 {
			c.Revive(Revival{At: date, First: true})
		}
		stages = append(stages, c)
	}
	return stages
}

func TestNoStageOfOneHistoryStraysFromAnotherWhateverTheClocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	changes := make([]Millis, 200)
	for i := range changes {
		changes[i] = Millis(random.IntN(2) * random.IntN(1000))
	}
	stages := goOn(Config{Version: 1}, changes...)
	for _, a := range stages {
		for _, b := range stages {
			if a.History().Yields(b.History()) || a.History().Disputes(b.History()) {
				t.Fatalf("%+v yields to %+v", a.History(), b.History())
			}
		}
	}
}

func TestAFormerSelfYieldsHoweverFarItHasCome(t *testing.T) {
	for name, c := range map[string]struct{ shard, former []Millis }{
		"it has changed more often":           {[]Millis{0}, []Millis{50, 0, 0, 0}},
		"both have restarted since":           {[]Millis{0, 60, 0}, []Millis{50, 0, 70, 0, 80}},
		"its clocks are behind":               {[]Millis{0, 60, 0}, []Millis{5, 0, 0, 0}},
		"both went on from the same stop":     {[]Millis{10, 0}, []Millis{50, 0, 0}},
		"the shard has restarted again often": {[]Millis{10, 11, 12, 13, 14, 15}, []Millis{50, 0, 0, 0, 0, 0, 0, 0}},
	} {
		for _, shard := range goOn(Config{Version: 7}, c.shard...) {
			for _, former := range goOn(Config{Version: 7}, c.former...) {
				if !former.History().Yields(shard.History()) || shard.History().Yields(former.History()) {
					t.Errorf("%s: %+v does not yield to %+v", name, former.History(), shard.History())
				}
				if former.Skipped = (IDRanges{{6, RecoveryLeap}}); former.History().Yields(shard.History()) {
					t.Errorf("%s: it yields across a recovery", name)
				}
			}
		}
	}
}

func TestHistoriesThatPartedUnlistedAreOnlyDisputed(t *testing.T) {
	upgraded := Config{Version: 8}
	upgraded.Revive(Revival{At: 10})
	often := goOn(Config{Version: 20}, 61, 62, 63, 64, 65, 66, 67, 68, 69)[MaxRevivals]
	split := goOn(Config{Version: 7, Depth: 1}, 50)[0]
	for name, pair := range map[string][2]Config{"under an earlier release": {upgraded, {Version: 12}}, "too many revivals ago": {often, split}} {
		if a, b := pair[0].History(), pair[1].History(); a.Yields(b) || b.Yields(a) || !a.Disputes(b) || !b.Disputes(a) {
			t.Errorf("%s: %+v and %+v are judged", name, a, b)
		}
	}
}

func TestAHistoryThatHasForgottenWhereItCameFromSucceedsNobody(t *testing.T) {
	shard, stages := History{Version: 9}, goOn(Config{Version: 7}, 50, 0, 0, 51, 52, 53, 54, 55, 56, 57, 58, 59)
	for _, former := range stages {
		if h := former.History(); h.Yields(shard) == h.Undecided(shard) {
			t.Errorf("%+v passes for a later stage", h)
		}
	}
}

func TestOfTwoStartsFromOneVersionTheOneWithLaterWritesNeverYields(t *testing.T) {
	for _, unanimous := range []bool{true, false} {
		first, second := Config{Version: 8}, Config{Version: 8}
		first.Revive(Revival{At: 50, Written: 10, First: true, Unanimous: unanimous})
		second.Revive(Revival{At: 60, Written: 20, First: true})
		if a, b := first.History(), second.History(); b.Yields(a) || a.Yields(b) != unanimous || a.Disputes(b) == unanimous {
			t.Errorf("%+v and %+v are misjudged", a, b)
		}
	}
}
