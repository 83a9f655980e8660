package follow

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestARefusalAfterACutOverSaysThatTheWritesHaveMoved(t *testing.T) {
	b := newBench(t, 1)
	must(t, b.Retire(t.Context()))
	write := command.Words("set", "cart", "tea")
	reply, err := b.call(t.Context(), cluster.Point(cluster.Hash(write[1])), true, command.Body(write))
	must(t, err)
	if !strings.HasPrefix(string(reply), "-READONLY ") || !strings.Contains(string(reply), "has been cut over to another") {
		t.Errorf("a cluster that follows nothing answered %q", reply)
	}
}
