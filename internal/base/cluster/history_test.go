package cluster

import (
	"math/rand/v2"
	"testing"
)

// goOn returns the stages of a history of some changes. One that is not zero is a revival at that date.
func goOn(c Config, changes ...Millis) (stages []Config) {
	for _, date := range changes {
		if c = c.Next(); date != 0 {
			c.Revive(Revival{At: date})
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
			if a.History().Parted(b.History()) || keptBefore(a).Parted(b.History()) {
				t.Fatalf("%+v has parted from %+v", a.History(), b.History())
			}
		}
	}
}

// keptBefore returns a history as release 0.9 would have listed it.
func keptBefore(c Config) History {
	h := c.History()
	h.Revivals = h.Revivals[max(len(h.Revivals)-revivalsKeptBefore, 0):]
	return h
}

func TestAFormerSelfStraysHoweverFarItHasCome(t *testing.T) {
	often := make([]Millis, 100)
	for i := range often {
		often[i] = Millis(100 + i)
	}
	for name, c := range map[string]struct{ shard, former []Millis }{
		"it has changed more often":       {[]Millis{0}, []Millis{50, 0, 0, 0}},
		"both have restarted since":       {[]Millis{0, 60, 0}, []Millis{50, 0, 70, 0, 80}},
		"its clocks are behind":           {[]Millis{0, 60, 0}, []Millis{5, 0, 0, 0}},
		"both went on from the same stop": {[]Millis{10, 0}, []Millis{50, 0, 0}},
		"the shard has restarted often":   {often, []Millis{50, 0, 0, 0, 0, 0, 0, 0}},
		"it has restarted often":          {[]Millis{0, 0}, often},
	} {
		for _, shard := range goOn(Config{Version: 7}, c.shard...) {
			for _, former := range goOn(Config{Version: 7}, c.former...) {
				if !former.History().StraysFrom(shard.History()) {
					t.Errorf("%s: %+v does not stray from %+v", name, former.History(), shard.History())
				}
				former.Skipped = IDRanges{{6, RecoveryLeap}}
				if former.History().Parted(shard.History()) {
					t.Errorf("%s: they are compared across a recovery", name)
				}
			}
		}
	}
}
