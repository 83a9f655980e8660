package command_test

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

func callOn(base rows.Reader, lane eval.Lane) (*eval.Call, *rows.Layer) {
	call, top := &eval.Call{Span: cluster.AllHashes.Span(), Writable: true, Now: 1, Stamp: 1, Lane: lane}, rows.NewLayer()
	call.Tx.Begin(rows.Overlay{Top: top, Base: base})
	return call, top
}

// buggyRows panics when it is asked for a row of the key "bug".
type buggyRows struct{ rows.Empty }

func (buggyRows) Get(key []byte) ([]byte, bool) {
	if strings.HasSuffix(string(key), "bug") {
		panic("planted")
	}
	return nil, false
}

func TestAPanicFailsOnlyItsRequest(t *testing.T) {
	e := command.NewEvaluator(script.New)
	for _, second := range [][]string{
		{"GET", "{k}bug"},
		{"EVAL", "redis.call('SET', KEYS[1], 2) pcall(redis.pcall, 'GET', '{k}bug') return 1", "1", "k"},
	} {
		call, top := callOn(buggyRows{}, eval.Long)
		reply := e.Evaluate(call, command.Body([]string{"SET", "k", "1"}, second))
		if !strings.HasPrefix(string(reply), "-ERR internal error") || !strings.Contains(call.Panic, "planted") || top.Len() != 0 || call.AddedKeys != 0 {
			t.Errorf("%v: reply %q, panic %.20q, %d rows and %d keys left; want an error and no change", second, reply, call.Panic, top.Len(), call.AddedKeys)
		}
		call, _ = callOn(buggyRows{}, eval.Long)
		if reply := e.Evaluate(call, command.Body([]string{"EVAL", "return redis.call('INCR', KEYS[1])", "1", "k"})); string(reply) != ":1\r\n" {
			t.Errorf("after %v the next request got %q, want :1", second, reply)
		}
	}
}

func TestSlowRequestsLeaveTheEventLoop(t *testing.T) {
	many := []string{"DEL"}
	for range 10_000 {
		many = append(many, "k")
	}
	for name, c := range map[string]struct {
		words []string
		needs eval.Lane
	}{
		"a plain write":    {[]string{"SET", "k", "v"}, eval.Inline},
		"a script":         {[]string{"EVAL", "return 1", "0"}, eval.Light},
		"loading a script": {[]string{"_load", "return 1"}, eval.Light},
		"a large value":    {[]string{"SET", "k", strings.Repeat("v", 2<<20)}, eval.Large},
		"many keys":        {many, eval.Large},
	} {
		call, top := callOn(rows.Empty{}, eval.Inline)
		command.NewEvaluator(script.New).Evaluate(call, command.Body([]string{"SET", "first", "v"}, c.words))
		if call.Needs != c.needs || call.Unfinished != (c.needs != eval.Inline) || call.Unfinished != (top.Len() == 0) {
			t.Errorf("%s: unfinished %t, needs lane %d, left %d rows; want lane %d", name, call.Unfinished, call.Needs, top.Len(), c.needs)
		}
	}
}

func TestALargeValueIsCopiedOnlyInTheLargeLane(t *testing.T) {
	e := command.NewEvaluator(script.New)
	call, stored := callOn(rows.Empty{}, eval.Large)
	e.Evaluate(call, command.Body([]string{"SET", "k", strings.Repeat("v", eval.LightBytes+1)}))
	for _, lane := range []eval.Lane{eval.Inline, eval.Light, eval.Large} {
		call, _ := callOn(&rows.Overlay{Top: stored, Base: rows.Empty{}}, lane)
		reply := e.Evaluate(call, command.Body([]string{"GET", "k"}))
		if large := lane == eval.Large; call.Unfinished == large || (len(reply) > eval.LightBytes) != large {
			t.Errorf("in lane %d: unfinished %t, with a reply of %d bytes", lane, call.Unfinished, len(reply))
		}
	}
}
