package command

import (
	"strconv"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestAReplayOfAQueueKeepsNoTraces(t *testing.T) {
	r := NewReplay()
	for job := range 100 {
		for _, args := range []Args{Words("lpush", "queue:a", strconv.Itoa(job)), Words("rpop", "queue:a")} {
			_, err := r.Run(0, args)
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	left := 0
	r.rows.Scan(cluster.AllHashes.Span(), func(_, _ []byte) bool {
		left++
		return true
	})
	if left > 1 { // which has the counts of keys
		t.Errorf("%d rows are left", left)
	}
}
