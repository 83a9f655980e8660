package node

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestAFullReportOnItsWayAnswersEarlierRequests(t *testing.T) {
	for seq, want := range map[uint64]bool{0: true, 6: false, 8: true} {
		n := fetchingNode(t, nil)
		n.reporting = reporting{seq: 8, fullSeq: 7}
		if n.onReportAck(&wire.ReportAck{WantFull: true, Seq: seq}); n.reporting.full != want {
			t.Errorf("asked at report %d, it sends another: %v", seq, !want)
		}
	}
}
