package conn

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestATransactionWithACommandThatOldNodesLackIsRefusedWhole(t *testing.T) {
	for format, want := range map[cluster.Format]string{cluster.Format7: "-EXECABORT", cluster.Format8: "*"} {
		for _, newer := range []string{"setbit {k}flags 7 1", "once token pfadd {k}seen 1"} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 1, Options{})
				w.Shard(0).Format = format
				s := w.dial()
				reply := s.ask("multi", "set {k}order paid", newer, "exec")
				applied := s.ask("exists {k}order") == "1"
				if !strings.HasPrefix(reply, want) || applied != (want == "*") {
					t.Errorf("in format %d, a transaction with %s got %s, and applied is %t", format, newer, reply, applied)
				}
				w.finish()
			})
		}
	}
}
