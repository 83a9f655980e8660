package txn

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// inRounds has every call take a millisecond, and fails the test at any step of a transaction. A read's value is old unless isNew says otherwise.
func (w *world) inRounds(isNew func(router.Call) bool) {
	inner := w.cluster.Intercept
	w.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
		if wire.IsStep(call.Body) {
			w.Error("a short pipeline took a lock")
		}
		time.Sleep(time.Millisecond)
		result := inner(call, apply)
		result.Old = call.WantsOld && !isNew(call)
		return result
	}
}

// shaped returns a GET for each r and an INCR for each w, on one key after another.
func shaped(shape string, keys []string) (requests []Request) {
	for i, kind := range shape {
		requests = append(requests, one(map[rune]string{'r': "get", 'w': "incr"}[kind], keys[i]))
	}
	return requests
}

func TestAShortPipelineTakesARoundForEachWriteAndEachRunOfReads(t *testing.T) {
	for shape, rounds := range map[string]time.Duration{"rrrr": 1, "rrrw": 2, "wrrr": 2, "rwrr": 3, "ww": 2, "wwww": 4, "rwrw": 4, "rrrrwrrr": 3} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 64)
			w.inRounds(func(router.Call) bool { return false })
			began, done := time.Now(), make(chan []Result)
			w.NewStream().Run(shaped(shape, w.keysApart(len(shape))), func(results []Result) { done <- results })
			results := <-done
			if took := time.Since(began); len(results) != len(shape) || took != rounds*time.Millisecond || w.calls.Load() != int64(len(shape)) {
				t.Errorf("%s had %d results after %v and %d calls", shape, len(results), took, w.calls.Load())
			}
		})
	}
}

func TestReadsBehindANewValueAreMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 64)
		k := w.keysApart(3)
		// The last read comes before another client's writes, and the one ahead of it comes after them.
		var written atomic.Bool
		w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
			if !call.Write && call.Tag == cluster.Hash([]byte(k[1])) && !written.Swap(true) {
				time.Sleep(time.Millisecond)
				w.pipeline(one("set", k[2], "new"), one("set", k[1], "new"))
			}
			return false, nil
		}
		w.inRounds(func(call router.Call) bool { return call.Tag == cluster.Hash([]byte(k[1])) })
		got := w.pipeline(shaped("rrr", k)...)
		if replies := fmt.Sprintf("%s%s%s", got[0].Reply, got[1].Reply, got[2].Reply); replies != "$-1\r\n$3\r\nnew\r\n$3\r\nnew\r\n" {
			t.Errorf("got %q", replies)
		}
	})
}

// A train of reads locks its keys once one has changed. A plain read must not be part of that.
func TestAPlainReadBesideOneAcrossTagsIsNotCheckedWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 64)
		k := w.keysApart(3)
		var reads atomic.Int64
		w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
			if call.Tag == cluster.Hash([]byte(k[0])) {
				reads.Add(1)
			}
			return false, nil
		}
		w.pipeline(one("get", k[0]), one("mget", k[1], k[2]))
		if reads.Load() != 1 {
			t.Errorf("its key was read %d times", reads.Load())
		}
	})
}

func TestReadsOfKeysThatAlwaysChangeTakeARoundEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 64)
		w.inRounds(func(router.Call) bool { return true })
		began := time.Now()
		w.pipeline(shaped("rrrr", w.keysApart(4))...)
		if took := time.Since(began); took != 4*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}

// Each turn on the two shared keys takes 0.1 s, so a train waits for seconds.
func TestLongPipelinesLeaveTrainsThatHaveJammed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gateways, each = 40, 5
		w := newTimedWorld(t, 8)
		k := w.keysApart(2)
		w.fault = func(router.Call, *wire.Step) (bool, error) {
			time.Sleep(50 * time.Millisecond)
			return false, nil
		}
		w.fixOrder(0)
		var group sync.WaitGroup
		for g := range gateways {
			other := w.anotherGateway(2 + g)
			group.Go(func() {
				for range each {
					for _, result := range other.pipeline(slices.Repeat(shaped("ww", k), mostRounds)...) {
						if result.Err != nil {
							t.Error(result.Err)
							return
						}
					}
				}
				if trains := other.Counts().Committed; trains > 2 {
					t.Errorf("a gateway sent %d of its %d pipelines as trains", trains, each)
				}
			})
		}
		group.Wait()
		w.want(one("incrby", k[0], "0"), strconv.Itoa(gateways*each*mostRounds))
		w.atRest()
	})
}

func TestRoundsEndAtTheFirstFailure(t *testing.T) {
	for _, shape := range []string{"www", "rrw", "wrw", "rrr"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 64)
			k := w.keysApart(3)
			w.fault = func(call router.Call, _ *wire.Step) (bool, error) {
				if call.Tag == cluster.Hash([]byte(k[1])) {
					return false, errRefused
				}
				return false, nil
			}
			w.inRounds(func(router.Call) bool { return false })
			done := make(chan []Result)
			w.NewStream().Run(shaped(shape, k), func(results []Result) { done <- results })
			got := <-done
			if len(got) != 2 || got[0].Err != nil || !errors.Is(got[1].Err, router.ErrNotApplied) {
				t.Errorf("%s got %v", shape, got)
			}
			w.want(one("exists", k[2]), "0")
		})
	}
}

// A client that ends its input, as `nc -N` does, is served only what is under way by then.
func TestAShortPipelineIsOneRunPastAnErrorReplyOrATransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 64)
		k := w.keysApart(3)
		done := make(chan []Result)
		requests := []Request{one("mset", k[0], "x", k[1], "y"), one("incr", k[0]), one("mset", k[1], "1", k[2], "1"), one("incr", k[2])}
		w.NewStream().Run(requests, func(results []Result) { done <- results })
		if got := <-done; len(got) != len(requests) || string(got[3].Reply) != ":2\r\n" {
			t.Errorf("got %v", got)
		}
		w.atRest()
	})
}

func TestNoRoundFollowsATrainThatWasGivenUpOrIsNotConfirmed(t *testing.T) {
	for _, failure := range []error{nil, errRefused} {
		synctest.Test(t, func(t *testing.T) {
			w := newTimedWorld(t, 64)
			k := w.keysApart(3)
			s, done := w.NewStream(), make(chan []Result)
			w.fault = func(_ router.Call, step *wire.Step) (bool, error) {
				if step == nil || step.Kind != wire.Show {
					return false, nil
				}
				if failure == nil {
					s.GiveUp()
				}
				return false, failure
			}
			s.Run([]Request{one("mset", k[0], "1", k[1], "1"), one("incr", k[2])}, func(results []Result) { done <- results })
			if got := <-done; len(got) != 1 {
				t.Errorf("after %v it got %v", failure, got)
			}
			w.want(one("exists", k[2]), "0")
			w.atRest()
		})
	}
}

func TestNoRoundBeginsAfterItsCallerHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 64)
		k := w.keysApart(3)
		w.inRounds(func(router.Call) bool { return false })
		s, done := w.NewStream(), make(chan []Result)
		s.Run(shaped("www", k), func(results []Result) { done <- results })
		s.GiveUp()
		if got := <-done; len(got) != 1 {
			t.Errorf("got %v", got)
		}
		w.want(one("exists", k[1]), "0")
	})
}

func TestAReplyThatIsTooLargeForARoundIsReadAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 64)
		k := w.keysApart(3)
		w.inRounds(func(router.Call) bool { return false })
		large := strings.Repeat("v", 2*command.PrefixReplyBytes)
		w.pipeline(one("set", k[0], large), one("set", k[1], large), one("set", k[2], "small"))
		for i, result := range w.pipeline(one("get", k[0]), one("strlen", k[0]), one("get", k[1]), one("get", k[2])) {
			if want := []string{large, fmt.Sprint(len(large)), large, "small"}[i]; !strings.HasSuffix(string(result.Reply), want+"\r\n") {
				t.Errorf("read %d got %.20q, %v", i, result.Reply, result.Err)
			}
		}
	})
}
