package report

import "testing"

func TestOneMachineThatLeadsEverythingIsNoEvenLoad(t *testing.T) {
	machines := make([]Machine, 12)
	machines[0].Load = 100
	var h Headline
	if h.measureBalance(machines); *h.LoadOverMean != 6 {
		t.Errorf("its load is %v times a seat's share", *h.LoadOverMean)
	}
}
