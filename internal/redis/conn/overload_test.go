package conn

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/core/router"
)

func TestAPipelineOnAnOverloadedCellWaitsForOneVerdict(t *testing.T) {
	const verdict = 150 * ms
	for _, keys := range []string{"{t}k", "k"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1, Options{})
			w.prompt = true
			w.Intercept = func(router.Call, func() router.Result) router.Result {
				time.Sleep(verdict)
				return router.Result{Err: router.ErrOverloaded}
			}
			var commands []string
			for i := range 3 * tagOps {
				commands = append(commands, fmt.Sprint([]string{"incr ", "get "}[i%2], keys, i))
			}
			s, began := w.dial(), w.Mono()
			s.ask(commands...)
			if refused := strings.Count(fmt.Sprint(s.replies), notApplied); refused != len(commands) || s.conn.pipe.answeredAt-began > verdict+100*ms {
				t.Errorf("%s: %d were refused, after %v", keys, refused, s.conn.pipe.answeredAt-began)
			}
			w.finish()
		})
	}
}
