package txn

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/spotkv/spotkv/internal/core/router"
)

// Splits come before any call, so also between a transaction's rounds.
func TestShardsThatKeepSplittingAnswerAsOneDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 40 {
		single, splitting := newWorld(t, 1), newWorld(t, 1)
		splitting.cluster.Intercept = func(call router.Call, apply func() router.Result) router.Result {
			if rand.N(8) == 0 {
				splitting.cluster.Split(call.Hashes().Last)
			}
			return apply()
		}
		splitting.cluster.Split(0)
		for range 5 {
			var requests []Request
			for range 1 + random.IntN(8) {
				requests = append(requests, one(drawCommand(random)...))
			}
			got, want := splitting.pipeline(requests...), single.pipeline(requests...)
			for i := range requests {
				if got[i].Err != nil || !bytes.Equal(got[i].Reply, want[i].Reply) {
					t.Fatalf("%.60q\ngot  %.200q, %v\nwant %.200q", requests[i].Commands, got[i].Reply, got[i].Err, want[i].Reply)
				}
			}
		}
	}
}
