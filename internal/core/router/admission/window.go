// Package admission decides how much work a gateway has in flight, and when it refuses work that waits.
// Its types are state machines that do no I/O and read no clock:
//
//   - A [Window] bounds the calls in flight to one cell, and its [Bulk] their bytes. Both go by measured times.
//   - A [Queue] follows work that waits, and says when that is an overload.
//
// journal/one-admission-control.md has the options and their figures.
package admission

import (
	"math"
	"slices"
	"time"
)

const (
	// TargetQueueing is how much delay the calls in flight may add to a round trip.
	// It is enough to keep a cell busy and fill its frames, and too little to lose packets.
	TargetQueueing = 40 * time.Millisecond
	// LongestRound is the longest time between two adjustments of a window that is in use.
	LongestRound = 100 * time.Millisecond
	// A delay that has lasted for standingRounds is a queue.
	standingRounds = 3

	// LeastCalls may always be in flight. A lone gateway may have callsPerNode for each node.
	LeastCalls   = 8
	callsPerNode = 64
	// A gateway takes itself for one of firstGateways at first, and comes down to a lower count within a few countLife.
	firstGateways = 256
	countLife     = 500 * time.Millisecond
	// It may also have as many as the cell answered promptly in each promptSpan of about the last promptMemory.
	// So a hiccup of the host slows the usual traffic, but keeps none of it waiting.
	promptSpan, promptMemory = 150 * time.Millisecond, 4 * time.Second
	// A window grows to headroom times its floor, or times the most calls that were in flight within about peakMemory.
	headroom   = 2
	peakMemory = time.Second

	// Once no call has waited for calmAfter, the base delay follows the measured one within about calmMemory.
	// While calls wait, late rounds fade it within about baseLife, so that a smaller window is tried again.
	calmMemory, calmAfter = 2 * time.Second, 500 * time.Millisecond
	baseLife              = 30 * time.Second
	// mostBase is the longest base delay. Beyond it, a write's round trips no longer fit its hold.
	mostBase = 400 * time.Millisecond

	// A trial takes the first trialTime of a trialPeriod on the cell's clock. It follows trialAfter rounds near the floor.
	trialAfter             = 10
	trialPeriod, trialTime = 4 * time.Second, time.Second
	// It has trialGrowth times the floor at least. A delay that then rises by less than trialRise is not from the window.
	trialGrowth, trialRise = 1.5, 1.2
	// The window then grows by trialReward at once, before a refusal makes it strict again.
	trialReward = 4

	// The mean time of a call is over about the last timedCalls.
	timedCalls = 16
)

// Window is how many calls a gateway may have in flight to one cell. It shrinks while round trips are late, and grows while they are prompt.
//
// But a late round trip may come from a queue, which a smaller window shortens, or from a host that withholds time, which no window mends.
// So only a delay that lasts counts as a queue, and only beyond a base delay: what is there while no call waits, up to TargetQueueing.
//
// In a true overload a gateway that allowed for more than the others would take their share. So one that refuses calls is strict: it
// allows for nothing. If its window then stays at the floor, it makes a trial: it opens the window by half, at the same time as all the
// cell's other gateways. A delay that does not rise then was not shortened by the smaller window either, and becomes the base.
type Window struct {
	size, floor float64
	mode        mode
	// gateways is how many share the cell, as of counted.
	gateways float64
	counted  time.Duration

	// delays are those of the last rounds, the latest first. That one ended at adjusted.
	delays   [standingRounds]time.Duration
	adjusted time.Duration
	base     time.Duration
	// These are when a call last had to wait for a place, and was last refused.
	waited, refused time.Duration
	// peak is the most calls that were in flight, and prompt counts those that were answered promptly. Both fade.
	peak, prompt float64
	// roundPeak is the most that were in flight in this round.
	roundPeak int
	// callTime is the mean time for which a call keeps its place.
	callTime time.Duration

	// period is the number of the trialPeriod in which the last round ended.
	period int64
	// These are the delays of the latest rounds in a row that a strict window has spent near its floor, and of the trial's rounds.
	atFloor, onTrial mean
}

// mean is that of some durations.
type mean struct {
	sum   time.Duration
	count int
}

func (m *mean) add(d time.Duration) {
	m.sum += d
	m.count++
}

func (m *mean) value() time.Duration { return m.sum / time.Duration(max(m.count, 1)) }

type mode uint8

const (
	// tolerant allows for the base delay. A refusal makes it strict.
	tolerant mode = iota
	// strict allows for none, and shrinks at any late round. It lasts until a trial succeeds, or the overload ends.
	strict
	// trying is strict with a higher floor. It lasts for trialTime.
	trying
)

// NewWindow returns the window of a gateway that knows nothing of its cell yet. The floor holds until the first Share.
func NewWindow(floor float64) Window {
	return Window{gateways: firstGateways, floor: floor, size: headroom * floor}
}

// Size returns how many calls may be in flight.
func (w *Window) Size() float64 { return w.size }

// Floor returns the least size.
func (w *Window) Floor() float64 { return w.floor }

// Target returns the delay beyond which the window shrinks.
func (w *Window) Target() time.Duration {
	if w.mode != tolerant {
		return TargetQueueing
	}
	return TargetQueueing + w.base
}

// Congested reports whether the cell has a queue that the window is to shorten.
func (w *Window) Congested() bool { return w.standing() > w.Target() }

// standing returns the delay that has lasted. A strict window takes any delay for that.
func (w *Window) standing() time.Duration {
	if w.mode != tolerant {
		return w.delays[0]
	}
	return slices.Min(w.delays[:])
}

// Rate returns the calls a second that pass the window while it is full.
func (w *Window) Rate() float64 { return w.size / max(w.callTime, time.Microsecond).Seconds() }

// Share sets the floor, by the cell's nodes and gateways. All the gateways' floors together
// are less the more gateways there are, since their calls then share no frames, and so cost more.
func (w *Window) Share(nodes, gateways int, now time.Duration) {
	// After a pause, a node's count takes a moment to find all the gateways again.
	w.gateways = max(float64(gateways), Fade(w.gateways, min(now-w.counted, LongestRound), countLife))
	w.floor = max(LeastCalls, callsPerNode*float64(nodes)/(w.gateways*math.Sqrt(w.gateways)))
	w.counted = now
}

// Enter takes in that a call has got a place, so that some number are now in flight.
func (w *Window) Enter(inFlight int) {
	w.peak = max(w.peak, float64(inFlight))
	w.roundPeak = max(w.roundPeak, inFlight)
}

// Leave takes in for how long a call has kept its place.
func (w *Window) Leave(took time.Duration) { w.callTime += (took - w.callTime) / timedCalls }

// AnswerPromptly takes in a call that has succeeded while the cell had no queue.
func (w *Window) AnswerPromptly() { w.prompt++ }

// Wait takes in that a call has no place.
func (w *Window) Wait(now time.Duration) { w.waited = now }

// Refuse takes in that a call was refused because too many waited.
func (w *Window) Refuse(now time.Duration) {
	w.refused = now
	if w.mode == tolerant {
		w.mode, w.atFloor = strict, mean{}
	}
}

// Round is what a gateway has measured since it last adjusted its window.
type Round struct {
	// Delay is how much longer than their least the late round trips took.
	Delay time.Duration
	// Silenced means that half of its round trips or more were spent in a silence of all nodes, which is no sign of a queue.
	Silenced bool
	InFlight int
	// CellTime is on a clock that all the cell's gateways share.
	CellTime time.Duration
}

// Adjust moves the size half of the way, as a ratio, to where the delay would be at its target.
// The one call that it adds evens out the gateways' windows.
func (w *Window) Adjust(round Round, now time.Duration) {
	w.changeMode(round, now)
	if !round.Silenced {
		copy(w.delays[1:], w.delays[:])
		w.delays[0] = round.Delay
		w.followBase(round.Delay, now)
	}
	switch {
	case round.Delay <= w.Target():
		w.size = w.size*min(w.ratio(round.Delay), 2) + 1
	case w.Congested() && !round.Silenced:
		w.size = min(w.size, w.used())*max(w.ratio(w.standing()), 0.5) + 1
	}
	w.prompt = Fade(w.prompt, now-w.adjusted, promptMemory)
	usual := w.prompt * float64(promptSpan) / float64(promptMemory)
	w.size = max(min(w.size, headroom*max(w.floor, w.peak)), w.floor, usual)
	if w.mode == trying {
		w.size = max(w.size, trialGrowth*w.floor)
	}
	w.peak = max(Fade(w.peak, now-w.adjusted, peakMemory), float64(round.InFlight))
	w.roundPeak, w.adjusted = round.InFlight, now
}

// used returns how many calls have caused the delay.
func (w *Window) used() float64 {
	if w.mode == tolerant {
		return w.peak
	}
	return float64(w.roundPeak)
}

func (w *Window) ratio(delay time.Duration) float64 {
	return math.Sqrt(float64(w.Target()) / float64(delay+1))
}

// changeMode ends strictness, or begins or ends a trial, and counts a round's delay for that.
func (w *Window) changeMode(round Round, now time.Duration) {
	period := int64(round.CellTime / trialPeriod)
	isNewPeriod := period != w.period
	w.period = period
	switch {
	case w.mode == tolerant:
	case w.mode == trying && (isNewPeriod || round.CellTime%trialPeriod >= trialTime):
		w.judgeTrial()
	case w.mode == trying:
		w.onTrial.add(round.Delay)
	case now-w.refused >= OverloadMemory:
		w.mode = tolerant
	case isNewPeriod && w.atFloor.count >= trialAfter:
		w.mode, w.onTrial = trying, mean{}
	case w.size < trialGrowth*w.floor:
		w.atFloor.add(round.Delay)
	default:
		w.atFloor = mean{}
	}
}

// judgeTrial keeps the smaller window if the larger one has raised the delay. Otherwise that delay becomes the base.
func (w *Window) judgeTrial() {
	before, during := w.atFloor.value(), w.onTrial.value()
	w.mode, w.atFloor = strict, mean{}
	if w.onTrial.count < standingRounds || float64(during) > trialRise*float64(before) {
		w.base = min(w.base, TargetQueueing)
		return
	}
	w.mode = tolerant
	w.base = min(before, during, mostBase)
	w.size *= trialReward
	w.peak = w.size
}

// followBase takes in the delay of a round.
func (w *Window) followBase(delay, now time.Duration) {
	passed := min(now-w.adjusted, LongestRound)
	switch {
	case now-w.waited >= calmAfter:
		// This gateway may have all it wants only because others yield, so only a trial raises the base far.
		w.base = min(w.base+(delay-w.base)*passed/calmMemory, max(w.base, TargetQueueing))
	case delay > w.Target():
		w.base = time.Duration(Fade(float64(w.base), passed, baseLife))
	}
}

// Fade returns what is left of a sum after some time, if its parts last for about a given life.
func Fade(sum float64, passed, life time.Duration) float64 {
	return sum / (1 + float64(passed)/float64(life))
}
