package poller

import (
	"math/rand/v2"
	"testing"
	"time"
)

const us = time.Microsecond

// listener plays a process with one sender, on a clock of its own.
type listener struct {
	pacer
	path   Path
	now    time.Duration
	random *rand.Rand
	// fast is how much the sender's clock gains in a second.
	fast time.Duration
}

// weather is the mean time between frames, and the most that each waits in the network and that each look waits for a processor.
type weather struct{ gap, network, processor time.Duration }

func (l *listener) upTo(most time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(most) + 1))
}

func (l *listener) pass(length time.Duration, w weather) (tick time.Duration) {
	sent, arrives := l.now, l.now
	for end := l.now + length; l.now < end; {
		if tick > 0 {
			l.napFrom.Store(int64(l.now))
			l.napUntil.Store(int64(l.now + tick))
			l.now += tick
		} else {
			l.now = max(l.now, arrives)
		}
		events := 0
		for l.now += l.upTo(w.processor); arrives <= l.now; events++ {
			l.path.arrived(&l.pacer, sent+time.Hour+sent/time.Millisecond*l.fast/1000, l.now)
			sent += l.upTo(2 * w.gap)
			arrives = max(arrives, sent+l.upTo(w.network))
		}
		if tick = l.look(l.now, events); events == 0 {
			tick = 0
		}
	}
	return time.Duration(l.tick.Load())
}

func TestAProcessTicksOnlyWhileItIsShort(t *testing.T) {
	quiet := weather{500 * us, 50 * us, 50 * us}
	for name, c := range map[string]struct {
		weather
		length, fast time.Duration
		policy       Policy
		ticks        bool
	}{
		"quiet":                        {weather: quiet},
		"quiet, beside a fast clock":   {weather: quiet, fast: 500 * us},
		"quiet, beside a slow clock":   {weather: quiet, fast: -500 * us},
		"busy processors":              {weather: weather{500 * us, 0, 1600 * us}, ticks: true},
		"a busy network":               {weather: weather{500 * us, 1600 * us, 0}, ticks: true},
		"a hiccup":                     {weather: weather{500 * us, 0, 20_000 * us}, length: 200 * time.Millisecond},
		"busy, with nothing to gather": {weather: weather{20_000 * us, 0, 8000 * us}},
		"busy, with full batches":      {weather: weather{10 * us, 0, 1600 * us}},
		"busy, but told never to":      {weather: weather{500 * us, 0, 1600 * us}, policy: Never},
	} {
		l := &listener{now: time.Second, random: rand.New(rand.NewPCG(1, 2)), fast: c.fast}
		l.long.Store(true)
		l.policy.Store(int32(c.policy))
		if l.pass(time.Second, quiet); c.length == 0 {
			c.length = 20 * time.Second
		}
		if tick := l.pass(c.length, c.weather); (tick > 0) != c.ticks {
			t.Errorf("%s: the tick is %v, at a lateness of %v", name, tick, time.Duration(l.lateness.Load()))
		}
		if tick := l.pass(3*time.Second, quiet); tick != 0 {
			t.Errorf("%s: a tick of %v has outlived its reason", name, tick)
		}
	}
}

func TestOnlyANodesTickStretchesWithTheLateness(t *testing.T) {
	tickAt := func(network time.Duration, node bool) time.Duration {
		l := &listener{now: time.Second, random: rand.New(rand.NewPCG(1, 2))}
		l.long.Store(node)
		l.pass(time.Second, weather{500 * us, 50 * us, 50 * us})
		return l.pass(4*time.Second, weather{500 * us, network, 0})
	}
	busy, jammed, gateway := tickAt(1600*us, true), tickAt(40_000*us, true), tickAt(40_000*us, false)
	if busy <= usualTick || busy > 2*usualTick || jammed != longestTick || gateway != shortestTick {
		t.Errorf("a node's tick is %v when busy and %v when jammed, and a gateway's %v", busy, jammed, gateway)
	}
}

func TestRareFramesDoNotPassForPromptOnes(t *testing.T) {
	var pace pacer
	var path Path
	for i := range time.Duration(10) {
		path.arrived(&pace, i*time.Second, (i+1)*time.Second+i%2*800*us)
	}
	if n := pace.frames.Load(); n != 0 {
		t.Errorf("%d frames counted, with a lateness of %v in all", n, time.Duration(pace.late.Load()))
	}
}
