package detsim

import (
	"slices"
	"time"

	hostweather "github.com/spotkv/spotkv/internal/lab/weather"
)

// unevenSeconds takes in one spell of very late packets.
const unevenSeconds = 20

// TailStorms play the weather of scenarios/uneven-calm.yaml in a busy cell. They are for measuring the tail, which no
// limit judges yet. The limit on a stall allows for the weather's longest pause.
var TailStorms = []Storm{
	{Name: "uneven", play: (*busyCell).serveOnUnevenHosts, calmWithin: 2 * time.Second, stall: 4 * time.Second},
	{Name: "uneven-loss", play: (*busyCell).loseOnUnevenHosts, calmWithin: 2 * time.Second, stall: 4 * time.Second},
}

func (c *busyCell) serveOnUnevenHosts() {
	c.event("the hosts become uneven")
	c.beginWeather(hostweather.Uneven, unevenSeconds*time.Second)
	c.serve(unevenSeconds)
	c.event("that ends")
}

func (c *busyCell) loseOnUnevenHosts() {
	c.after(unevenSeconds*time.Second/4, func() { c.losePool(0) })
	c.serveOnUnevenHosts()
}

// beginWeather gives each node a host of its own, and the gateways none, as a scenario does.
// The late senders are spot nodes outside the pool that storms lose.
func (w *world) beginWeather(kind hostweather.Weather, length time.Duration) {
	var mayBeLate []int
	for _, m := range w.machinesWhere(func(m *machine) bool { return !m.facts.OnDemand && m.facts.Pool != spotMachine(0).Pool }) {
		mayBeLate = append(mayBeLate, slices.Index(w.machines, m))
	}
	defer w.drawFrom(w.streamOf("weather")).end()
	for i, dealt := range kind.Deal(w.newRand(), len(w.machines), mayBeLate, length) {
		w.playWeather(&w.machines[i].host, dealt, length)
	}
}

func (w *world) playWeather(h *host, dealt hostweather.Host, length time.Duration) {
	s, start := &stalls{w: w, stolen: dealt.Stolen}, w.now
	h.stalls = s
	w.after(length, func() { h.stalls = nil })
	for _, spell := range dealt.Late {
		w.after(spell.From, func() { s.lag = spell.Delay })
		w.after(spell.Until, func() { s.lag = 0 })
	}
	stops := dealt.Stops()
	var awaitStop func()
	awaitStop = func() {
		stop := stops.Next()
		if stop.From >= length {
			return
		}
		w.after(start+stop.From-w.now, func() {
			s.wakes = start + min(stop.Until, length)
			awaitStop()
		})
	}
	if stops != nil {
		awaitStop()
	}
}
