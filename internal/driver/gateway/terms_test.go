package gateway

import (
	"testing"
	"time"
)

// term plays a story with no real time, which must show a thing that the terms of docs/guarantees.md allow.
func term(t *testing.T, what string, shows func(*testing.T) bool) {
	inBubble(t, func(t *testing.T) {
		if !shows(t) {
			t.Errorf("the term may no longer be needed, since it is not so that %s", what)
		}
	})
}

func TestTermAPipelineOfBulkCommandsOutlastsItsClient(t *testing.T) {
	term(t, "go-redis would have sent the pipeline again", func(t *testing.T) bool {
		dial, stop := servePipesOver(t, working(1200*time.Millisecond), Options{WriteHold: DefaultWriteHold})
		defer stop()
		p := dial()
		time.Sleep(time.Second)
		began := time.Now()
		p.send(numbered(3, "zunionstore {z%[1]d}copy 1 {z%[1]d}all")...)
		p.expect("0", "0", "0")
		return time.Since(began) >= 3*time.Second
	})
}
