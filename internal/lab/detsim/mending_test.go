package detsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Every replica loses over a third of its rows. No patch from one source alone need be enough.
func TestAShardHealsWhileEachRowIsSoundSomewhere(t *testing.T) {
	t.Parallel()
	holes := 0
	for seed := range uint64(4) { // whether a patch has holes depends on the order of the mends
		holes += healFromScatteredRows(t, seed+1)
	}
	if holes == 0 {
		t.Error("the replicas were mended from 0 patches with holes")
	}
}

// healFromScatteredRows returns how many patches had holes.
func healFromScatteredRows(t *testing.T, seed uint64) (holes int) {
	inFleet(t, seed, 7, 1, 1, func(w *world) {
		w.setup.profile, w.setup.checkpointBytes, w.setup.copyTime = scripted, 256, w.setup.networkDelay*20
		w.foundAndSettle()
		w.startTraffic()
		for i := range 60 {
			k := &key{name: fmt.Sprint("row", i)}
			w.call(w.gateways[0], k, request{verb: "SET", value: "v"})
		}
		span := w.spec.FoundingMap().Span(0)
		keys := storedKeys(w.leader(0), span)
		for i, m := range w.members(0) {
			from := i * len(keys) / 8
			m.image.badBlocks[0] = &badBlock{span, rows.Span{Lo: keys[from], Hi: keys[from+len(keys)*3/8]}, w.now}
		}
		if !w.await(healTime, w.noBadBlocks) {
			t.Errorf("%d of five replicas were mended, from %d patches with holes", w.reached[badBlockMended], w.reached[patchLacking])
		}
		w.heal()
		w.useEveryKey()
		w.checkHistory()
		holes = w.reached[patchLacking]
	})
	return holes
}

// Four replicas lose the same rows, so each must ask the fifth, which has not applied the writes to them.
// The writes are enough for a checkpoint, and few enough for the log to keep them all.
func TestAMendWaitsForASourceThatIsBehind(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		inFleet(t, seed, 7, 1, 1, func(w *world) {
			release := w.spoilAllButALaggard(4<<10, 200)
			w.pass(time.Second)
			if w.reached[badBlockMended] > 0 || w.reached[patchLacking] == 0 {
				t.Errorf("with the source behind, %d replicas were mended, from %d patches with holes", w.reached[badBlockMended], w.reached[patchLacking])
			}
			release(true)
			if !w.await(healTime, w.noBadBlocks) || w.reached[badBlockMended] == 0 {
				t.Errorf("%d of four replicas were mended once the source could catch up", w.reached[badBlockMended])
			}
			w.heal()
			w.useEveryKey()
			w.checkHistory()
		})
	}
}

// More is written meanwhile than a snapshot would cost, but no replica can give one.
func TestDamagedReplicasKeepTheLogForTheOnlySoundOne(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 4; seed++ {
		inFleet(t, seed, 7, 1, 1, func(w *world) {
			release := w.spoilAllButALaggard(256, 1)
			for i := range 100 {
				w.submit(w.gateways[0], &key{name: fmt.Sprint("later", i%8)}, request{verb: "SET", value: strings.Repeat("v", 4000)}, func() {})
				w.pass(50 * time.Millisecond)
			}
			release(false)
			if !w.await(30*time.Second, w.noBadBlocks) {
				t.Fatal("the only sound replica never catches up")
			}
			w.heal()
			w.useEveryKey()
			w.checkHistory()
		})
	}
}

// The fifth is down while the log passes it, and only then do the blocks go bad.
func TestOpenBugAHoleInFourReplicasLosesWhatTheFifthMissed(t *testing.T) {
	t.Parallel()
	mended := false
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.profile, w.setup.checkpointBytes, w.setup.onDemand = scripted, 256, 0
		w.foundAndSettle()
		w.startTraffic()
		members := w.members(0)
		for i := range 8 {
			w.call(w.gateways[0], &key{name: fmt.Sprint("row", i)}, request{verb: "SET", value: "old"})
		}
		w.pass(time.Second)
		w.kill(members[4])
		for i := range 100 {
			w.call(w.gateways[0], &key{name: fmt.Sprint("row", i%8)}, request{verb: "SET", value: strings.Repeat("v", 4000)})
			w.pass(time.Second / 2)
		}
		span := w.spec.FoundingMap().Span(0)
		keys := storedKeys(w.leader(0), span)
		for _, m := range members[:4] {
			bad := &badBlock{span, rows.Span{Lo: keys[0], Hi: keys[len(keys)/2]}, w.now}
			m.image.badBlocks[0], m.drive.found[bad] = bad, true
		}
		w.boot(members[4])
		mended = w.await(healTime, w.noBadBlocks)
		s := &stage{world: w, near: w.gateways[0]}
		for i := range 8 {
			reply, err := s.awaitWrite(0, 0, []string{"GET", fmt.Sprint("row", i)})
			if err == nil && len(reply.Text) != 4000 {
				t.Errorf("row%d reads as %q", i, reply.Text)
			}
		}
	})
	if !mended {
		t.Skip("expected to fail (journal/bugs/shared-hole-and-a-laggard.md): the hole stays")
	}
	t.Error("the bug no longer shows: check that the rows are right, and make this an ordinary test")
}

func TestDamagedReplicasDoNotHandTheLeadRound(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 7, 1, 1, func(w *world) {
		w.spoilAllButALaggard(256, 1)
		before := len(w.ledger(0).leaders)
		if w.pass(3 * time.Second); len(w.ledger(0).leaders)-before > 3*4 {
			t.Errorf("the lead goes round: %d terms in 3 s", len(w.ledger(0).leaders)-before)
		}
	})
}

// spoilAllButALaggard founds a shard, keeps some writes from one voter, and gives all others the same hole in those.
func (w *world) spoilAllButALaggard(checkpointBytes, valueBytes int) (release func(deliver bool)) {
	w.setup.profile, w.setup.checkpointBytes, w.setup.copyTime = scripted, checkpointBytes, w.setup.networkDelay*20
	w.foundAndSettle()
	w.startTraffic()
	members := w.members(0)
	at := slices.IndexFunc(members, func(m *machine) bool { return m != w.leader(0) })
	behind := members[at]
	release = w.ensnare(func(_, to *host, f *wire.Frame) bool { return to == &behind.host && len(f.Shard) > 0 })
	for i := range 30 {
		w.call(w.gateways[0], &key{name: fmt.Sprint("row", i)}, request{verb: "SET", value: strings.Repeat("v", valueBytes)})
	}
	span := w.spec.FoundingMap().Span(0)
	keys := storedKeys(w.leader(0), span)
	for _, m := range slices.Delete(members, at, at+1) {
		bad := &badBlock{span, rows.Span{Lo: keys[0], Hi: keys[len(keys)/2]}, w.now}
		m.image.badBlocks[0], m.drive.found[bad] = bad, true
	}
	return release
}

func storedKeys(m *machine, span rows.Span) (keys [][]byte) {
	m.image.rows.Scan(span, func(key, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	return keys
}

func (w *world) noBadBlocks() bool {
	return !slices.ContainsFunc(w.running(), func(m *machine) bool { return len(m.image.badBlocks) > 0 })
}

// The hole is in both halves, and the patch is from after the split. The drive checks that a mend changes no row.
func TestAMendDoesNotSpanASplit(t *testing.T) {
	inCradle(t, func(c *cradle) {
		defer c.silencePlanner()(false)
		incr, m, span := "INCR "+c.keyIn(child, 0), c.followers[0], c.spec.FoundingMap().Span(parent)
		c.do(parent, incr)
		c.do(parent, "SET "+c.keyIn(parent, 0)+" "+strings.Repeat("v", 2*c.setup.checkpointBytes))
		c.pass(time.Second)
		release := c.starve(m)
		c.split()
		defer c.exclude(m)(false)
		for n := range 4 {
			c.do(child, "SET "+c.keyIn(child, n)+" "+strings.Repeat("w", c.setup.checkpointBytes))
			c.pass(100 * time.Millisecond)
		}
		m.image.badBlocks[parent] = &badBlock{span, span, c.now}
		m.replicas[parent].replica.Verify(func() {})
		c.pass(time.Second)
		release(true)
		c.pass(3 * time.Second)
	})
}
