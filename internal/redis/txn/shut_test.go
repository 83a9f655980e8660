package txn

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Nodes of release 0.9 word the refusal differently.
func TestAGetBehindARefusedSetIsMadeAgainWhateverTheRefusalsWords(t *testing.T) {
	for _, refusal := range []resp.Error{command.ErrShut, "READONLY in other words"} {
		call := tagCall{requests: []Request{{Write: true}, {}}, echoes: [][]byte{nil, []byte("tea")}}
		call.handOut(resp.AppendError(nil, refusal))
		if len(call.results) != 2 || !call.results[0].Ran() || call.results[1].Ran() {
			t.Errorf("after %q the results are %q", refusal, call.results)
		}
	}
}

func TestAShutClusterRefusesAScriptThatFindsNothingToChange(t *testing.T) {
	w := newWorld(t, 4)
	k := w.keysApart(2)
	for _, key := range k {
		w.cluster.Shard(w.shardOf(key)).Shut()
	}
	for _, r := range []Request{one("eval", "return redis.call('del', KEYS[1], KEYS[2])", "2", k[0], k[1]), one("lmove", k[0], k[1], "left", "left")} {
		if got := w.value(r).String(); !strings.Contains(got, command.ShutCode) {
			t.Errorf("%q gets %s", r.Commands, got)
		}
	}
}
