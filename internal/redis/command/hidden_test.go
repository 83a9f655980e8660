package command_test

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// stagedPut is the staged changes that write one row, with no effects.
func stagedPut(row, value []byte) []byte {
	return codec.AppendBytes(append(codec.AppendBytes(make([]byte, command.Databases+5), row), 1), value)
}

func TestAGatewayStagesOnlyTheRowsOfClientsData(t *testing.T) {
	s := newShard(t)
	s.do("set", "model", "v")
	model, _ := s.Rows.Get(command.KeyRow(0, []byte("model")))
	for what, name := range map[string]string{
		"a key": "\x01k", "a key of database 1": "\x02\x01k", "a follow's pact": "\x00\xf9", "a restore's mark": "\x00\xff",
		"a restore's draft": "\x00\x00k", "the counts": "\x02\x00", "a stored script": "\x02" + strings.Repeat("a", 40),
	} {
		var share command.Share
		share.Stage(stagedPut(append(cluster.AppendRowPrefix(nil, 0), name...), model.Value), 0)
		s.Evaluate(s.now, true, share.PrepareBody(resp.RESP2))
		if prepared := s.Last.Prepared != nil; prepared != strings.HasPrefix(what, "a key") {
			t.Errorf("%s: prepared is %t", what, prepared)
		}
	}
}

func TestOnlyACommitAppliesRowsAndOnlyAnOperatorFollows(t *testing.T) {
	s := newShard(t)
	s.do("set", "model", "v")
	model, _ := s.Rows.Get(command.KeyRow(0, []byte("model")))
	s.expect("-ERR", "_apply", string(stagedPut(command.KeyRow(0, []byte("k")), model.Value)))
	s.expect("0", "exists", "k")
	for _, args := range []command.Args{ingest.Author{}.SavePlan(0, nil), ingest.Author{}.Apply(nil), ingest.Author{}.Stamp(1), ingest.Author{}.Wipe(1, ingest.Wiped{Slots: new(ingest.SlotSet)}, nil)} {
		if reply := s.Evaluate(s.now, true, command.Body(args)); !strings.Contains(string(reply), "only an operator") {
			t.Errorf("%s got %q", args[0], reply)
		}
	}
}
