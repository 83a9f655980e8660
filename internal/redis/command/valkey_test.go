package command_test

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/script"
)

// What these tests expect was taken from Valkey 9.1. The random comparisons with it seldom come to such cases.

func TestBitfieldSaturatesTheLowestNumbersAtTheTop(t *testing.T) {
	s := newShard(t)
	for value, want := range map[string]string{"-9223372036854775808": "127", "-9223372036854775681": "127", "-9223372036854775680": "-128"} {
		s.do("bitfield", "f", "overflow", "sat", "set", "i8", "0", value)
		s.expect("*["+want+"]", "bitfield", "f", "get", "i8", "0")
	}
}

func TestSortReadsAWeightUpToANUL(t *testing.T) {
	s := newShard(t)
	s.do("rpush", "l", "2\x00z", "1")
	s.expect("*[$1]", "sort", "l", "limit", "0", "1")
	s.do("rpush", "l", "\x00z")
	s.expect("-ERR One or more scores", "sort", "l")
}

func TestMSETEXWithAPastTimeTellsOfAKeyThatCameAndWent(t *testing.T) {
	call, _ := callOn(rows.Empty{}, eval.Light)
	kinds, _ := command.ParseEventKinds([]byte("KA"))
	call.Now, call.Notify = 1e12, uint16(kinds)
	command.NewEvaluator(script.New).Evaluate(call, command.Body([]string{"msetex", "1", "k", "v", "pxat", "5"}))
	names := ""
	for r := codec.NewReader(call.Events); r.More(); r.Bytes() {
		_, _ = r.Uint(), r.Uint()
		names += " " + string(r.Bytes())
	}
	if names != " set expire expired" || call.AddedKeys != 0 {
		t.Errorf("the events are%s, and %d keys were added", names, call.AddedKeys)
	}
}
