package detsim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/spotkv/spotkv/internal/base/rows"
)

// Every replica loses over a third of its rows. No patch from one source alone need be enough.
func TestAShardHealsWhileEachRowIsSoundSomewhere(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.setup.profile, w.setup.checkpointBytes, w.setup.copyTime = scripted, 256, w.setup.networkDelay*20
		w.foundAndSettle()
		w.startTraffic()
		for i := range 60 {
			k := &key{name: fmt.Sprint("row", i)}
			w.call(w.gateways[0], k, request{verb: "SET", value: "v"})
		}
		span := w.spec.FoundingMap().Span(0)
		var keys [][]byte
		w.leader(0).image.rows.Scan(span, func(key, _ []byte) bool {
			keys = append(keys, key)
			return true
		})
		for i, m := range w.members(0) {
			from := i * len(keys) / 8
			m.image.badBlocks[0] = &badBlock{span, rows.Span{Lo: keys[from], Hi: keys[from+len(keys)*3/8]}, w.now}
		}
		if !w.await(healTime, func() bool {
			return !slices.ContainsFunc(w.running(), func(m *machine) bool { return len(m.image.badBlocks) > 0 })
		}) || w.reached[patchLacking] == 0 {
			t.Errorf("%d of five replicas were mended, from %d patches with holes", w.reached[badBlockMended], w.reached[patchLacking])
		}
		w.heal()
		w.useEveryKey()
		w.checkHistory()
	})
}
