package rescue

import (
	"testing"
	"time"
)

func TestThePaceOfFirstCopiesCountsOnLinksThatAreNotStated(t *testing.T) {
	const bytes, notice = 100 << 20, 28 * time.Second
	for allTake, wanted := range map[time.Duration]bool{10 * time.Second: false, 27 * time.Second: true} {
		var copies firstCopies
		var tightAt time.Duration
		for now := time.Duration(0); now < allTake && tightAt == 0; now += time.Second {
			copies.measure(bytes-bytes*int64(now)/int64(allTake), 0, now, notice-now)
			if copies.tight {
				tightAt = now
			}
		}
		if tight := tightAt > 0; tight != wanted || tightAt > notice/3 {
			t.Errorf("copies that take %v count as tight after %v", allTake, tightAt)
		}
	}
}
