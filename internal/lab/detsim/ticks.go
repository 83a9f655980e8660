package detsim

import "time"

const (
	// A process that ticks does so for two of every three tickSpans, so that all mixtures occur.
	tickLength, tickSpan = 4 * time.Millisecond, 2 * time.Second

	pollCarried = "state: a poll is carried"
)

// tick returns how long a process leaves its input waiting, as a real one does that is short of processors.
func (p *process) tick() time.Duration {
	if !p.w.setup.ticks || (p.w.now-p.origin)/tickSpan%3 == 0 {
		return 0
	}
	return tickLength
}

// untilTick returns how long it is until a process next looks at its input.
func (p *process) untilTick() time.Duration {
	return p.tick() - (p.w.now-p.origin)%max(p.tick(), 1)
}
