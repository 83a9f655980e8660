// Package weather models uneven hosts: neighbours steal a drifting share of each machine's time, and some
// machines' packets leave late. It only makes timetables, from a seed. The simulated provider plays them
// on real processes, and the deterministic simulation on its own.
//
// journal/uneven-hosts.md says where the figures come from, and which are guesses.
package weather

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxStolen = 0.5
	// The worst host loses worstOverMean times the mean share, but no more than maxShare.
	worstOverMean, maxShare = 74.0 / 19, 0.9

	// Some hosts always send steadyDelay late.
	steadySenders, steadyDelay = 2, 15 * time.Millisecond
	// From firstSpell on, and every spellEvery, another sends spellDelay late for spellLength.
	firstSpell, spellEvery  = 12 * time.Second, 15 * time.Second
	spellDelay, spellLength = 900 * time.Millisecond, 3 * time.Second
)

// Weather is how uneven a fleet's hosts are. The zero value is quiet hosts.
type Weather struct {
	// Stolen is the mean share of the time for which a host is stopped.
	Stolen float64 `yaml:"stolen" json:"stolen"`
	// InPauses is the part of that time which comes in pauses of 20 ms to 3 s. The rest comes in slices of about 5 ms.
	InPauses float64 `yaml:"in_pauses" json:"in_pauses"`
	// LateSenders makes some hosts' packets late.
	LateSenders bool `yaml:"late_senders" json:"late_senders"`
}

// Uneven is the weather in which the main job's tail is judged. scenarios/uneven-calm.yaml has the same.
var Uneven = Weather{Stolen: 0.19, InPauses: 0.3, LateSenders: true}

// Validate says what is wrong with a weather.
func (w Weather) Validate() error {
	switch {
	case !(w.Stolen >= 0 && w.Stolen <= maxStolen):
		return fmt.Errorf("stolen is a share, from 0 to %g", maxStolen)
	case !(w.InPauses >= 0 && w.InPauses <= 1):
		return errors.New("in_pauses is a share, from 0 to 1")
	}
	return nil
}

func (w Weather) String() string {
	text := fmt.Sprintf("%.3g%% of the nodes' time is stolen, %.3g%% of that in long pauses", 100*w.Stolen, 100*w.InPauses)
	if w.LateSenders {
		text += fmt.Sprintf("; %d nodes send %v late, and every %v another %v late", steadySenders, steadyDelay, spellEvery, spellDelay)
	}
	return text
}

// Host is one machine's weather. Its times count from the weather's start.
type Host struct {
	// Stolen is the share around which its own drifts, and InPauses is the Weather's.
	Stolen, InPauses float64
	// Seed decides its stops.
	Seed uint64
	// Late is in order of time, and no two overlap.
	Late []Spell
}

// Spell is a time in which a host's packets leave late.
type Spell struct{ From, Until, Delay time.Duration }

// Deal returns the weather of some hosts, for some length of time. Late senders are drawn from mayBeLate, which are indexes of hosts.
func (w Weather) Deal(rng *rand.Rand, count int, mayBeLate []int, length time.Duration) []Host {
	hosts := make([]Host, count)
	for rank, i := range rng.Perm(count) {
		hosts[i] = Host{Stolen: w.shareOf(rank, count), InPauses: w.InPauses, Seed: rng.Uint64()}
	}
	if !w.LateSenders {
		return hosts
	}
	senders := slices.Clone(mayBeLate)
	rng.Shuffle(len(senders), func(i, j int) { senders[i], senders[j] = senders[j], senders[i] })
	steady := min(steadySenders, len(senders))
	for _, i := range senders[:steady] {
		hosts[i].Late = []Spell{{Until: length, Delay: steadyDelay}}
	}
	others := senders[steady:]
	for turn, from := 0, firstSpell; len(others) > 0 && from+spellLength < length; turn, from = turn+1, from+spellEvery {
		host := &hosts[others[turn%len(others)]]
		host.Late = append(host.Late, Spell{From: from, Until: from + spellLength, Delay: spellDelay})
	}
	return hosts
}

// shareOf returns the stolen share of a host, by its rank from the best. The shares are quantiles of a gamma distribution
// of shape 2. With a mean of 19% that is the spread of a real fleet: a tenth under 5%, a tenth over 35%, and the worst 74%.
func (w Weather) shareOf(rank, count int) float64 {
	if rank == count-1 {
		return min(w.Stolen*worstOverMean, maxShare)
	}
	const step, gammaMean = 0.002, 2
	quantile := (float64(rank) + 0.5) / float64(count)
	x := 0.0
	for 1-math.Exp(-x)*(1+x) < quantile {
		x += step
	}
	return w.Stolen * min(x/gammaMean, worstOverMean)
}
