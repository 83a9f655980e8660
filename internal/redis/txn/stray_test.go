package txn

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

const setUndeclared = "return redis.call('set', ARGV[1], 'old')"

// In each of these tests the script's undeclared key needs no fetch of its own, since another request of the batch names it.

func TestACallerIsToldOfTheUndeclaredTagsThatItsScriptUses(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		k := w.keysApart(4)
		var told [2][]uint64
		requests := []Request{one("mget", k[0], k[1]), one("eval", setUndeclared, "2", k[2], k[3], k[2]), one("eval", setUndeclared, "2", k[2], k[3], k[0])}
		for i := range told {
			requests[1+i].Roams = func(tags []uint64) error {
				told[i] = tags
				return nil
			}
		}
		w.pipeline(requests...)
		if told[0] != nil || !slices.Equal(told[1], []uint64{cluster.Hash([]byte(k[0]))}) {
			w.Errorf("the script that keeps to its keys was said to use %x, and the other %x", told[0], told[1])
		}
	})
}

func TestAScriptIsNotConfirmedBeforeTheShardOfAnUndeclaredKey(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		k := w.keysApart(4)
		w.fault = func(call router.Call, step *wire.Step) (bool, error) {
			if step != nil && (step.Kind == wire.Show || step.Kind == wire.Decide || step.Kind == wire.Commit) && w.cluster.ShardOf(call) == w.shardOf(k[0]) {
				return true, notApplied("the shard is away")
			}
			return false, nil
		}
		got := w.pipeline(one("mget", k[1], k[0]), one("eval", setUndeclared, "2", k[2], k[3], k[0]))
		if !errors.Is(got[1].Err, router.ErrUnknown) {
			w.Errorf("the script got %q, %v", got[1].Reply, got[1].Err)
		}
		w.fault = nil
	})
}

func TestAResultThatNamesNoTagsMayHaveUsedAny(t *testing.T) {
	w := newWorld(t, 8)
	k := w.keysApart(3)
	requests := []Request{one("get", k[0]), one("eval", setUndeclared, "2", k[1], k[2], k[0])}
	items := []*item{newItem(w.cluster.Map(), &requests[0]), newItem(w.cluster.Map(), &requests[1])}
	j := &job{run: &run{}, items: items, plan: newPlan(w.cluster.Map(), w.cluster.Format(), items)}
	c := computation{attempt: &attempt{job: j, plan: j.plan}, result: &command.Computed{Changes: []command.ShardChanges{{}}}}
	c.noteStrays()
	if items[0].undeclared != nil || !slices.Equal(items[1].undeclared, []uint64{cluster.Hash([]byte(k[0]))}) {
		t.Errorf("the read is said to use %x, and the script %x", items[0].undeclared, items[1].undeclared)
	}
}

// An exempt call passes the router's fence, behind which an earlier write to the new tag may still be on its way.
func TestAScriptThatHoldsLocksWaitsAtTheFenceOfAFurtherTag(t *testing.T) {
	asGatewayAndClient(t, func(w *world) {
		k := w.keysApart(2)
		further := "further"
		for w.shardOf(further) != w.shardOf(k[1]) {
			further += "."
		}
		w.crowded.keep(w.shardOf(k[0]), time.Hour) // so the script locks its keys as it fetches them
		var exempt, fenced atomic.Int64
		w.fault = func(call router.Call, step *wire.Step) (bool, error) {
			switch {
			case step == nil || step.Kind != wire.Prepare || !bytes.Contains(step.Body, []byte(further)):
			case call.Patience == router.Exempt:
				exempt.Add(1)
			default:
				fenced.Add(1)
			}
			return false, nil
		}
		w.want(one("eval", setUndeclared, "2", k[0], k[1], further), `+"OK"`)
		if exempt.Load() != 0 || fenced.Load() != 1 {
			w.Errorf("%d calls for the further key passed the fence, and %d did not", exempt.Load(), fenced.Load())
		}
	})
}
