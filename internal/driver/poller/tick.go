// Package poller is the one place where a process waits for its requests' sockets, its log and its timers.
// So it can also choose not to: a process that is short of processors or of network looks at them only once
// in a tick, and nothing wakes it in between. One wake-up, one sync and one frame to each peer then serve all that came.
//
// Like Go's own poller it belongs to the whole process. journal/ticks.md has the figures.
package poller

import (
	"sync/atomic"
	"time"
)

const (
	// A tick under shortestTick gathers too little to pay for its own wake-up.
	shortestTick = time.Millisecond
	// A node's is usualTick and stretch times the lateness, up to longestTick. The stretch costs a frame as much as it waits anyway.
	usualTick, stretch, longestTick = 3 * time.Millisecond, 2, 10 * time.Millisecond
	// Ticks begin above busyLateness. They relieve the machine, so they end only below calmLateness.
	// That is more than a quiet virtual machine takes to wake from a tick.
	busyLateness, calmLateness = 500 * time.Microsecond, 300 * time.Microsecond
	// mostLateness is all that one frame counts for. More is a pause or a lost packet.
	mostLateness = 5 * time.Millisecond

	// Each weighing takes in one part in memory of the lateness since the last.
	weighInterval, memory = 50 * time.Millisecond, 16
	// That is a mean over leastFrames or more, and counts for at most mostRise more than the lateness so far. So no single hiccup starts ticks, and they end soon after a rush.
	leastFrames, mostRise = 16, 1500 * time.Microsecond
	// A usualTick gathers about fullBatch bytes at most, in which each event counts for eventBytes. More would save
	// next to nothing, and hold up a large message, or clients that wait for their replies before they send.
	fullBatch, eventBytes = 48 << 10, 1 << 10
)

// Policy says when a process ticks.
type Policy int32

// The policies.
const (
	WhenShort Policy = iota
	Always
	Never
)

var (
	started = time.Now()
	pace    pacer
)

// Now is the clock of this package. It is above zero.
func Now() time.Duration { return time.Since(started) + 1 }

// SetPolicy replaces WhenShort.
func SetPolicy(p Policy) { pace.policy.Store(int32(p)) }

// AllowLongTicks is for a node. Any other process holds up a request twice and gathers less, so it keeps to the shortest.
func AllowLongTicks() { pace.long.Store(true) }

// Tick returns the length of the process's tick, or zero if it looks at its sockets at once.
func Tick() time.Duration { return time.Duration(pace.tick.Load()) }

// Lateness returns the signal that the tick follows.
func Lateness() time.Duration { return time.Duration(pace.lateness.Load()) }

// pacer chooses the tick. It reads no clock.
type pacer struct {
	policy         atomic.Int32
	long           atomic.Bool
	tick, lateness atomic.Int64
	// The latest tick that has ended was to last from napFrom to napUntil.
	napFrom, napUntil atomic.Int64
	// These count since the last weighing, but the bytes that were read or written since the last look.
	frames, late, bytes atomic.Int64

	// The rest is for whoever calls look.
	weighed time.Duration
	events  int
	work    int64
	short   bool
}

// look takes in that some events were found, and returns for how long not to look again.
func (p *pacer) look(now time.Duration, events int) time.Duration {
	bytes := p.bytes.Swap(0)
	if p.events, p.work = p.events+events, p.work+bytes+eventBytes*int64(events); now-p.weighed >= weighInterval {
		p.tick.Store(int64(p.weigh(now - p.weighed)))
		p.weighed, p.events, p.work = now, 0, 0
	}
	if bytes >= fullBatch {
		return 0
	}
	return time.Duration(p.tick.Load())
}

func (p *pacer) weigh(passed time.Duration) (tick time.Duration) {
	lateness, frames := time.Duration(p.lateness.Load()), p.frames.Swap(0)
	latest := min(time.Duration(p.late.Swap(0)/max(frames, leastFrames)), lateness+mostRise)
	lateness += latest/memory - lateness*min(passed/weighInterval, memory)/memory
	p.lateness.Store(int64(lateness))
	p.short = lateness > busyLateness || (p.short && lateness > calmLateness)
	if policy := Policy(p.policy.Load()); policy == Always || (policy == WhenShort && p.short) {
		tick = usualTick
	}
	if !p.long.Load() {
		tick = min(tick, shortestTick)
	}
	tick = min(tick, passed/time.Duration(max(p.work/fullBatch, 1)))
	if tick < shortestTick || time.Duration(max(int64(p.events), frames))*tick < passed { // such ticks would wake it more often than its events do
		return 0
	}
	if p.long.Load() {
		tick = tick * min(usualTick+stretch*lateness, longestTick) / usualTick
	}
	return tick
}

// Path follows how late one sender's frames are: by how much they took longer than at best, to be read here.
// That is their wait in the network's queues, and then for a processor. It is for one goroutine at a time.
type Path struct {
	// least is the shortest time that one took, plus the difference of the two clocks, as of at.
	least, at time.Duration
}

// pathDrift allows for clocks whose rates differ by one part in so many.
const pathDrift = 1000

// After sparseGap that allowance hides as much lateness as matters, so a frame that seems on time shows nothing.
const sparseGap = 100 * time.Millisecond

// Arrived takes in a small frame that was sent at some time, by its sender's Now.
func (p *Path) Arrived(sent time.Duration) { p.arrived(&pace, sent, Now()) }

func (p *Path) arrived(pace *pacer, sent, now time.Duration) {
	gap := now - p.at
	best := p.at == 0 || now-sent < p.least+gap/pathDrift
	if p.least, p.at = p.least+gap/pathDrift, now; best {
		p.least = now - sent
	}
	if best && gap > sparseGap {
		return
	}
	due := sent + p.least
	if until := time.Duration(pace.napUntil.Load()); due >= time.Duration(pace.napFrom.Load()) {
		due = max(due, until) // a tick must not be its own reason
	}
	pace.frames.Add(1)
	pace.late.Add(int64(min(max(now-due, 0), mostLateness)))
}

// Alarm calls a function once, some time after it was last reset. A *time.Timer is one.
type Alarm interface {
	Reset(time.Duration) bool
	Stop() bool
}

// GoAlarm returns one of Go's timers. Each wakes the process twice, and the runtime's monitor thread too.
func GoAlarm(ring func()) Alarm { return time.AfterFunc(time.Hour, ring) }
