package threads

import (
	"testing"
	"time"
)

type process struct {
	demand
	now, used time.Duration
}

// run uses a share of a processor for a time, and reports whether it then has many.
func (p *process) run(share float64, length time.Duration) bool {
	for end := p.now + length; p.now < end; {
		p.now, p.used = p.now+sampleTime, p.used+time.Duration(share*float64(sampleTime))
		p.sample(p.now, p.used)
	}
	return p.wide
}

func TestLoadWidensAtOnceAndCalmNarrowsLater(t *testing.T) {
	var p process
	for i, step := range []struct {
		share  float64
		length time.Duration
		wide   bool
	}{
		{0.5, time.Minute, false},
		{1, sampleTime, true},
		{0, calmTime / 2, true},
		{3, time.Minute, true},
		{0.5, 2 * calmTime, false},
	} {
		if got := p.run(step.share, step.length); got != step.wide {
			t.Fatalf("step %d: wide is %t", i, got)
		}
	}
}

func TestAnnouncedWorkWidensAnIdleProcess(t *testing.T) {
	var p process
	p.run(0, time.Minute)
	for range 5 {
		if p.need(p.now); !p.run(0, calmTime/2) {
			t.Fatal("narrowed while work was being announced")
		}
	}
	if p.run(0, calmTime) {
		t.Fatal("stayed wide after the work")
	}
}

func TestALoadJustTooLargeForOneProcessorIsSeldomTriedOnIt(t *testing.T) {
	var p process
	tries := 0
	for p.now < time.Minute {
		if !p.run(1, sampleTime) {
			tries++
		}
	}
	if tries < 2 || tries > maxDoublings+int(time.Minute/(calmTime<<maxDoublings)) {
		t.Fatalf("%d tries in a minute", tries)
	}
	if p.run(0.3, time.Minute) || !p.run(1, sampleTime) || p.run(0.3, calmTime) {
		t.Fatal("a later burst was still held against it")
	}
}
