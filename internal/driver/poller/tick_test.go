package poller

import (
	"math/rand/v2"
	"testing"
	"time"
)

const us = time.Microsecond

// listener plays a process, on a clock of its own.
type listener struct {
	pacer
	now    time.Duration
	random *rand.Rand
	path   Path
	// fast is how much the sender's clock gains in a second.
	fast time.Duration
}

func newListener(node bool, policy Policy) *listener {
	l := &listener{now: time.Second, random: rand.New(rand.NewPCG(1, 2))}
	l.long.Store(node)
	l.policy.Store(int32(policy))
	return l
}

// weather is the mean time between events, and the most that each look waits for a processor and for its paused host,
// and that each event waits in the network.
type weather struct{ gap, processor, pause, network time.Duration }

func (l *listener) upTo(most time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(most) + 1))
}

func (l *listener) pass(length time.Duration, w weather) (tick time.Duration) {
	arrives := l.now
	for end := l.now + length; l.now < end; {
		if tick > 0 {
			l.now += tick
		} else {
			l.now = max(l.now, arrives)
		}
		events := 0
		for l.now += l.upTo(w.processor) + l.upTo(w.pause); arrives <= l.now; events++ {
			sent := arrives - l.upTo(w.network)
			l.delays.add(l.path.delay(time.Hour+sent+sent/time.Millisecond*l.fast/1000, arrives))
			arrives += l.upTo(2 * w.gap)
		}
		if tick = l.look(l.now, events, func() time.Duration { return w.processor / 2 }); events == 0 {
			tick = 0
		}
	}
	return time.Duration(l.tick.Load())
}

func TestAProcessTicksOnlyWhileItIsShort(t *testing.T) {
	quiet := weather{gap: 500 * us, processor: 50 * us, network: 50 * us}
	for name, c := range map[string]struct {
		weather
		length, fast time.Duration
		policy       Policy
		ticks        bool
	}{
		"quiet":                        {weather: quiet},
		"quiet, beside a fast clock":   {weather: quiet, fast: 500 * us},
		"quiet, beside a slow clock":   {weather: quiet, fast: -500 * us},
		"a busy network":               {weather: weather{500 * us, 0, 0, 1600 * us}, ticks: true},
		"a host that pauses":           {weather: weather{500 * us, 50 * us, 10_000 * us, 0}},
		"busy processors":              {weather: weather{500 * us, 1600 * us, 0, 0}, ticks: true},
		"a hiccup":                     {weather: weather{500 * us, 20_000 * us, 0, 0}, length: 200 * time.Millisecond},
		"busy, with nothing to gather": {weather: weather{20_000 * us, 4000 * us, 0, 0}},
		"busy, with full batches":      {weather: weather{10 * us, 1600 * us, 0, 0}},
		"busy, but told never to":      {weather: weather{500 * us, 1600 * us, 0, 0}, policy: Never},
	} {
		l := newListener(true, c.policy)
		l.fast = c.fast
		if l.pass(time.Second, quiet); c.length == 0 {
			c.length = 20 * time.Second
		}
		if tick := l.pass(c.length, c.weather); (tick > 0) != c.ticks {
			t.Errorf("%s: the tick is %v, at a wait of %v", name, tick, time.Duration(l.wait.Load()))
		}
		if tick := l.pass(3*time.Second, quiet); tick != 0 {
			t.Errorf("%s: a tick of %v has outlived its reason", name, tick)
		}
	}
}

func TestOnlyANodesTickFollowsItsWaits(t *testing.T) {
	tickAt := func(processor time.Duration, node bool) time.Duration {
		return newListener(node, WhenShort).pass(8*time.Second, weather{gap: 500 * us, processor: processor})
	}
	busy, jammed, gateway := tickAt(1600*us, true), tickAt(40_000*us, true), tickAt(40_000*us, false)
	if busy <= shortestTick || busy > tickWaits*800*us || jammed != longestTick || gateway != shortestTick {
		t.Errorf("a node's tick is %v when busy and %v when jammed, and a gateway's %v", busy, jammed, gateway)
	}
}

func TestTheNetworksQueuesMakeShorterTicks(t *testing.T) {
	network := newListener(true, WhenShort).pass(8*time.Second, weather{gap: 500 * us, network: 3200 * us})
	processor := newListener(true, WhenShort).pass(8*time.Second, weather{gap: 500 * us, processor: 3200 * us})
	if network <= shortestTick || network > processor/3 {
		t.Errorf("equal waits make a tick of %v in the network, and of %v for a processor", network, processor)
	}
}

func TestADelayThatNeverEndsIsForgotten(t *testing.T) {
	var path Path
	var delay time.Duration
	for at := time.Second; at < 2*time.Minute; at += 100 * time.Millisecond {
		step := min(at/(2*time.Second), 1) * time.Second
		if delay = path.delay(at-step, at); at == 2*time.Second && delay < step/2 {
			t.Errorf("a new delay of %v counts for %v", step, delay)
		}
	}
	if delay != 0 {
		t.Errorf("it still counts for %v", delay)
	}
}
