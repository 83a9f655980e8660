package detsim

import (
	"math"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/spotkv/spotkv/internal/core/router"
)

func TestHistoryCheck(t *testing.T) {
	set := func(value string, err error) operation {
		return operation{request: request{verb: "SET", value: value}, reply: "OK", err: err}
	}
	get := func(reply string) operation { return operation{request: request{verb: "GET"}, reply: reply} }
	add := operation{request: request{verb: "INCRBY", value: "5"}, err: router.ErrUnknown}
	elsewhere := set("b", nil)
	elsewhere.session = 2
	expiring := set("a", nil)
	expiring.expires = 1500 * time.Millisecond

	// Call i runs alone, at i seconds.
	for name, test := range map[string]struct {
		calls []operation
		want  porcupine.CheckResult
	}{
		"stale read":                   {[]operation{set("a", nil), set("b", nil), get("a")}, porcupine.Illegal},
		"refused write shows":          {[]operation{set("a", router.ErrNotApplied), get("a")}, porcupine.Illegal},
		"unknown write lands late":     {[]operation{set("a", router.ErrUnknown), get(null), get("a")}, porcupine.Ok},
		"after its session's next":     {[]operation{set("a", router.ErrUnknown), set("b", nil), get("b"), get("a")}, porcupine.Illegal},
		"after another session's next": {[]operation{set("a", router.ErrUnknown), elsewhere, get("b"), get("a")}, porcupine.Ok},
		"write applies twice":          {[]operation{add, get("10")}, porcupine.Illegal},
		"expiry on time":               {[]operation{expiring, get("a"), get(null)}, porcupine.Ok},
		"expiry early":                 {[]operation{expiring, get(null)}, porcupine.Illegal},
		"expired key returns":          {[]operation{expiring, get("a"), get(null), get("a")}, porcupine.Illegal},
	} {
		k := &key{name: "k"}
		for i, op := range test.calls {
			op.called, op.returned, op.end = int64(2*i+1), int64(2*i+2), time.Duration(i)*time.Second
			k.history = append(k.history, &op)
		}
		if got := k.linearizable(math.MaxInt64); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
