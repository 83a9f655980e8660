package command

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
)

func TestAParkedExchangeDeniesNoSubscriber(t *testing.T) {
	for _, name := range []string{"_audience", "_topics"} {
		for _, parked := range []bool{false, true} {
			c := &eval.Call{Span: cluster.AllHashes.Span(), Format: cluster.Format6, Now: 1, Lane: eval.Large, Parked: parked}
			c.Tx.Begin(rows.Overlay{Top: rows.NewLayer(), Base: rows.Empty{}})
			reply := NewEvaluator(nil).Evaluate(c, Body([]string{name, "tag", "\x00", "news"}))
			if strings.Contains(string(reply), "NOTAPPLIED") != parked {
				t.Errorf("%s, parked %t: got %q", name, parked, reply)
			}
		}
	}
}
