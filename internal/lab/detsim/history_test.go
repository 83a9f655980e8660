package detsim

import (
	"math"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/lab/check"
)

func TestHistoryCheck(t *testing.T) {
	set := func(value string, err error) operation {
		return operation{request: request{verb: "SET", value: value}, reply: "OK", err: err}
	}
	get := func(reply string) operation { return operation{request: request{verb: "GET"}, reply: reply} }
	add := operation{request: request{verb: "INCRBY", value: "5"}, err: router.ErrUnknown}
	elsewhere := func(op operation) operation {
		op.session = 2
		return op
	}
	expiring := set("a", nil)
	expiring.expires = 1500 * time.Millisecond

	// Call i runs alone, at i seconds.
	for name, test := range map[string]struct {
		calls []operation
		want  check.Verdict
	}{
		"stale read":                   {[]operation{set("a", nil), set("b", nil), get("a")}, check.Violated},
		"refused write shows":          {[]operation{set("a", router.ErrNotApplied), get("a")}, check.Violated},
		"unknown write lands late":     {[]operation{set("a", router.ErrUnknown), elsewhere(get(null)), get("a")}, check.Linearizable},
		"after its session's read":     {[]operation{set("a", router.ErrUnknown), get(null), get("a")}, check.Violated},
		"after its session's next":     {[]operation{set("a", router.ErrUnknown), set("b", nil), get("b"), get("a")}, check.Violated},
		"over its session's next":      {[]operation{set("a", router.ErrUnknown), set("b", nil), get("a")}, check.Violated},
		"after another session's next": {[]operation{set("a", router.ErrUnknown), elsewhere(set("b", nil)), elsewhere(get("b")), get("a")}, check.Linearizable},
		"write applies twice":          {[]operation{add, get("10")}, check.Violated},
		"expiry on time":               {[]operation{expiring, get("a"), get(null)}, check.Linearizable},
		"expiry early":                 {[]operation{expiring, get(null)}, check.Violated},
		"expired key returns":          {[]operation{expiring, get("a"), get(null), get("a")}, check.Violated},
	} {
		k := &key{name: "k"}
		for i, op := range test.calls {
			op.called, op.returned, op.end = int64(2*i+1), int64(2*i+2), time.Duration(i)*time.Second
			op.replies = [][]string{{op.reply}}
			k.history = append(k.history, &op)
		}
		if got := k.linearizable(math.MaxInt64); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
