package conn

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestNoAbandonedWriteIsForgottenEarlyInACrowd(t *testing.T) {
	for _, crowd := range []int{8000, mostExact + mostExact/100} {
		var a abandoned
		random := rand.New(rand.NewPCG(1, 2))
		digests := make([]uint64, crowd)
		for i := range digests {
			digests[i] = random.Uint64()
			a.add(digests[i], sentToken{}, time.Second, patientResendTime)
		}
		forgotten, mistaken := 0, 0
		for _, digest := range digests {
			if !a.find(digest, patientResendTime, true) {
				forgotten++
			}
			if a.find(random.Uint64(), patientResendTime, true) {
				mistaken++
			}
		}
		if forgotten > 0 || mistaken > 2*max(crowd-mostExact, 0) {
			t.Errorf("of %d, %d were forgotten, and %d others were taken for them", crowd, forgotten, mistaken)
		}
		a.add(1, sentToken{}, time.Minute, resendTime)
		if len(a.ends) != 1 || a.order.Len() != 1 || a.find(digests[crowd-1], time.Minute, false) {
			t.Errorf("%d are remembered after their time", len(a.ends))
		}
	}
}
