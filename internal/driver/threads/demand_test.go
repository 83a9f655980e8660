package threads

import (
	"testing"
	"time"
)

// process plays one whose host withholds a share of each processor's time.
type process struct {
	demand
	now      reading
	withheld float64
	backlog  time.Duration
}

// run offers work for so many processors for a time, and reports whether the process then has many.
func (p *process) run(offered float64, length time.Duration) bool {
	for end := p.now.at + length; p.now.at < end; {
		capacity := 1 - p.withheld
		if p.wide {
			capacity *= 4
		}
		p.backlog += time.Duration(offered * float64(sampleTime))
		done := min(p.backlog, time.Duration(capacity*float64(sampleTime)))
		if p.backlog -= done; p.backlog == 0 {
			p.catchUp()
		}
		p.now = reading{p.now.at + sampleTime, p.now.used + done}
		p.sample(p.now)
	}
	return p.wide
}

// pause stops the process, while work keeps coming.
func (p *process) pause(offered float64, length time.Duration) {
	p.now.at += length
	p.backlog += time.Duration(offered * float64(length))
}

// noticed is the most processor time that it takes to find one processor too few.
const noticed = busyTime + 2*spanTime

func TestLastingLoadWidensAndCalmNarrowsLater(t *testing.T) {
	var p process
	for i, step := range []struct {
		share  float64
		length time.Duration
		wide   bool
	}{
		{0.5, time.Minute, false},
		{0.9, noticed, true},
		{0, calmTime / 2, true},
		{3, time.Minute, true},
		{0.5, 2 * calmTime, false},
	} {
		if got := p.run(step.share, step.length); got != step.wide {
			t.Fatalf("step %d: wide is %t", i, got)
		}
	}
}

func TestAStarvedProcessWidensOnceWorkWaits(t *testing.T) {
	p := process{withheld: 0.5}
	if p.run(0.45, time.Minute) {
		t.Fatal("widened, though it keeps up")
	}
	if !p.run(0.55, 2*noticed) {
		t.Fatal("stayed on half of a processor, with more work than that")
	}
	for end := p.now.at + longestCalm/2; p.now.at < end; {
		if !p.run(1, sampleTime) {
			t.Fatal("tried one processor for twice the work that it had given")
		}
	}
	if p.run(0.3, 2*calmTime) {
		t.Fatal("stayed wide after the load")
	}
}

func TestTheBacklogAfterAPauseDoesNotWiden(t *testing.T) {
	var p process
	for range 100 {
		p.pause(0.3, 100*time.Millisecond)
		for range 30 {
			if p.run(0.3, sampleTime) {
				t.Fatal("widened")
			}
		}
	}
}

func TestALongJobKeepsTheProcessWide(t *testing.T) {
	var p process
	p.held++
	if p.need(0); !p.run(1, time.Minute) || !p.run(0, time.Minute) {
		t.Fatal("narrowed during the job")
	}
	if p.held--; p.run(0, calmTime) {
		t.Fatal("stayed wide after it")
	}
}

func TestAnnouncedWorkWidensAnIdleProcess(t *testing.T) {
	var p process
	p.run(0, time.Minute)
	for range 5 {
		if p.need(p.now.at); !p.run(0, calmTime/2) {
			t.Fatal("narrowed while work was being announced")
		}
	}
	if p.run(0, calmTime) {
		t.Fatal("stayed wide after the work")
	}
}

func TestALoadJustTooLargeForOneProcessorIsSeldomTriedOnIt(t *testing.T) {
	var p process
	tries, narrow := 0, time.Duration(0)
	for p.now.at < time.Minute {
		if was := p.wide; !p.run(1, sampleTime) && was {
			tries++
		}
		if !p.wide {
			narrow += sampleTime
		}
	}
	if narrow > time.Minute/50 {
		t.Errorf("it had one processor for %v of a minute", narrow)
	}
	if tries < 2 || tries > maxDoublings+int(time.Minute/(calmTime<<maxDoublings)) {
		t.Fatalf("%d tries in a minute", tries)
	}
	if p.run(0.3, time.Minute) || !p.run(1, noticed) || p.run(0.3, calmTime) {
		t.Fatal("a later burst was still held against it")
	}
}
