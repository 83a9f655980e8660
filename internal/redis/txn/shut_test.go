package txn

import (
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
