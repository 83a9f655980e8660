package detsim

import (
	"math"
	"testing"
	"time"

	hostweather "github.com/spotkv/spotkv/internal/lab/weather"
)

func TestTheWeatherStopsAndDelaysNodesUntilItEnds(t *testing.T) {
	const length = 16 * time.Second
	size := CellSize{Pools: []int{2, 2, 2, 2, 2, 2}, Shards: 24, Gateways: 2, Boxes: 1, Cores: 8, Rate: 50}
	c := newBusyCell(newWorld(1, Options{}), size)
	c.warmUp()
	c.beginWeather(hostweather.Uneven, length)
	stopped, samples, lags := 0, 0, map[time.Duration]bool{}
	for end := c.now + length - time.Millisecond; c.now < end; c.pass(time.Millisecond) {
		for _, m := range c.machines {
			samples++
			lags[m.stalls.lag] = true
			if c.untilRunning(&m.host) > 0 {
				stopped++
			}
		}
	}
	if share := float64(stopped) / float64(samples); math.Abs(share-hostweather.Uneven.Stolen) > 0.05 {
		t.Errorf("the nodes were stopped for %.2f of the time", share)
	}
	if !lags[15*time.Millisecond] || !lags[900*time.Millisecond] {
		t.Errorf("packets were late by %v", lags)
	}
	c.pass(time.Second)
	if left := c.machinesWhere(func(m *machine) bool { return m.stalls != nil }); len(left) > 0 {
		t.Errorf("%v still have weather", left)
	}
	c.finish()
}
