package txn

import (
	"bytes"
	"errors"
	"flag"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
)

func TestAFailedStepOfATrainLeavesAllOrNothing(t *testing.T) {
	for name, c := range map[string]struct {
		steps   []wire.StepKind
		err     error
		lands   bool
		outcome error
		keys    string
	}{
		"a refused try":                {[]wire.StepKind{wire.Try}, errRefused, false, router.ErrNotApplied, "0"},
		"a lost answer, then a recall": {[]wire.StepKind{wire.Try}, errLost, true, router.ErrNotApplied, "0"},
		"a lost answer and no recall":  {[]wire.StepKind{wire.Try, wire.Recall}, errLost, true, router.ErrUnknown, "3"},
		"a lost try and no recall":     {[]wire.StepKind{wire.Try, wire.Recall}, errLost, false, router.ErrUnknown, "0"},
		"no step after the tries":      {[]wire.StepKind{wire.Decide, wire.Show}, errLost, false, router.ErrUnknown, "3"},
		"no decision":                  {[]wire.StepKind{wire.Decide}, errRefused, false, router.ErrUnknown, "3"},
		"no commit":                    {[]wire.StepKind{wire.Commit}, errLost, false, nil, "3"},
		"no forgetting":                {[]wire.StepKind{wire.Forget}, errRefused, false, nil, "3"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newTimedWorld(t, 8)
				k := w.keysApart(3)
				w.fault = func(call router.Call, step *wire.Step) (bool, error) {
					if step != nil && slices.Contains(c.steps, step.Kind) && (step.Kind != wire.Try || w.cluster.ShardOf(call) == w.shardOf(k[2])) {
						return c.lands && step.Kind == wire.Try, c.err
					}
					return false, nil
				}
				if err := w.pipeline(one("mset", k[0], "v", k[1], "v", k[2], "v"))[0].Err; !errors.Is(err, c.outcome) {
					t.Errorf("got %v, want %v", err, c.outcome)
				}
				w.want(one("exists", k[0], k[1], k[2]), c.keys)
				w.atRest()
			})
		})
	}
}

// readsAndWrites returns a pipeline that is too long for rounds. It reads most keys, and then counts in the last few.
func readsAndWrites(keys []string) (requests []Request) {
	for i, key := range keys {
		if i < len(keys)-mostRounds {
			requests = append(requests, one("get", key))
		} else {
			requests = append(requests, one("incr", key))
		}
	}
	return requests
}

// changeATrainsRead has its first key change by its check, while the gateway stands still for some time.
func changeATrainsRead(t *testing.T, pause time.Duration) (*world, []string, []Result) {
	w := newTimedWorld(t, 64)
	w.options.After = func(d time.Duration, do func()) { time.AfterFunc(d+pause, do) }
	k := w.keysApart(2 * fewReads)
	var changed atomic.Bool
	w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
		if w.cluster.ShardOf(call) == w.shardOf(k[0]) && bytes.Contains(call.Body, []byte("_peek")) && !changed.Swap(true) {
			time.Sleep(pause)
			w.value(one("set", k[0], "new"))
		}
		return false, nil
	}
	return w, k, w.pipeline(readsAndWrites(k)...)
}

func TestOpenBugAPauseOfItsGatewayFailsAPipelinesRead(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		w, _, results := changeATrainsRead(t, time.Second)
		err = results[0].Err
		w.atRest()
	})
	if errors.Is(err, router.ErrNotApplied) {
		t.Skip("expected to fail: the read got NOTAPPLIED")
	}
	t.Error("the bug no longer shows: make this an ordinary test")
}

// A prompt gateway runs the train again. One that has stood still finds it committed.
func TestATrainWhoseReadHasChangedAppliesOnce(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w, k, results := changeATrainsRead(t, pause)
			if read := results[0]; (pause == 0) != (string(read.Reply) == "$3\r\nnew\r\n") || (pause > 0) != errors.Is(read.Err, router.ErrNotApplied) {
				t.Errorf("after %v the read got %q, %v", pause, read.Reply, read.Err)
			}
			if write := results[len(k)-1]; string(write.Reply) != ":1\r\n" {
				t.Errorf("after %v the write got %q, %v", pause, write.Reply, write.Err)
			}
			w.want(one("get", k[len(k)-1]), `$"1"`)
			w.atRest()
		})
	}
}

// delay has every call take a millisecond, and returns the count of those that write.
func (w *world) delay() (writes *atomic.Int64) {
	writes = new(atomic.Int64)
	w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
		if time.Sleep(time.Millisecond); call.Write {
			writes.Add(1)
		}
		return false, nil
	}
	return writes
}

func TestAQuietTrainTakesTwoRoundsAndItsEndsRide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trains = 50
		w := newTimedWorld(t, 8)
		k, writes, began := w.keysApart(4), w.delay(), time.Now()
		w.fixOrder(0)
		for range trains {
			w.value(one("mset", k[0], "v", k[1], "v", k[2], "v", k[3], "v"))
		}
		if took := time.Since(began); took != 2*trains*time.Millisecond || writes.Load() > 2*trains*int64(len(k)) {
			t.Errorf("they took %v and %d writes", took, writes.Load())
		}
		w.atRest()
	})
}

var orders = flag.Int("orders", 20, "how many orders of goroutines TestGatewaysThatWantTheSameKeysTakeTurns plays")

// A gateway gives way before it has a ticket, and perhaps once more, after it has left a queue that was much the longer.
func TestGatewaysThatWantTheSameKeysTakeTurns(t *testing.T) {
	for order := range *orders {
		t.Run(strconv.Itoa(order), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { takeTurns(t, order) })
		})
	}
}

func takeTurns(t *testing.T, order int) {
	const gateways, each = 16, 20
	w := newTimedWorld(t, 8)
	k := w.keysApart(2)
	w.delay()
	w.fixOrder(order)
	var group sync.WaitGroup
	for g := range gateways {
		other := w.anotherGateway(2 + g)
		group.Go(func() {
			for range each {
				other.value(multi("incr "+k[g%2], "incr "+k[1-g%2]))
			}
			counts := other.Counts()
			if counts.Conflicts > 2 || counts.Aborted > 0 {
				t.Errorf("%+v", counts)
			}
		})
	}
	group.Wait()
	w.want(one("incrby", k[0], "0"), strconv.Itoa(gateways*each))
	w.atRest()
}
