package usage

import (
	"math"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func near(got float32, want float64) bool { return math.Abs(float64(got)-want) <= want/1000 }

func TestReportsOutOfStepAddUpToASteadyRate(t *testing.T) {
	var h History
	for now := time.Hour; now < time.Hour+10*time.Minute; now += 100 * time.Millisecond {
		if now%(1900*time.Millisecond) == 0 {
			h.Add(1, &wire.Usage{Gateway: "busy", Span: 1900 * time.Millisecond, Reads: wire.CallTimes{3: 1862, 7: 38}}, now)
		}
		if now%interval == 0 {
			h.Add(2, &wire.Usage{Gateway: "failing", Span: interval, Writes: wire.CallTimes{14: 20}, Unknown: 20}, now)
		}
	}
	c := h.Clients(time.Hour + 10*time.Minute)
	if len(c.Moments) != kept-2 || c.Gateways != 2 || c.Notable[0].Name != "failing" {
		t.Fatalf("%d moments, and the gateways %+v", len(c.Moments), c.Notable)
	}
	for _, m := range c.Moments {
		if !near(m.Reads.Rate, 1000) || !near(m.Reads.P99, .035) || !near(m.Unknown, 10) || m.Writes.P50 != 4 {
			t.Fatalf("a moment is %+v", m)
		}
	}
	if c = h.Clients(3 * time.Hour); c.Gateways != 0 || c.Moments[0] != (wire.Moment{}) {
		t.Errorf("hours later there are %d gateways, and %+v", c.Gateways, c.Moments[0])
	}
}
