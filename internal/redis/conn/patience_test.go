package conn

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALoneReadWaitsForMemoryForItsReply(t *testing.T) {
	for _, read := range []string{"get session", "mget session a b c"} {
		synctest.Test(t, func(t *testing.T) {
			w, value := newWorld(t, 1, Options{}), strings.Repeat("v", 30_000)
			s := w.dial()
			s.ask("set session " + value)
			others := int64(w.shared.Memory.Commands) * 7 / 8
			w.shared.held.Add(others)
			w.after(5*time.Second, func() { w.shared.held.Add(-others) })
			if reply := s.ask(read); !strings.Contains(reply, value) {
				t.Errorf("%s got %.60s", read, reply)
			}
			w.finish()
		})
	}
}
