package audit

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// Records pipelines of every depth through the gateways in SPOTKV_AUDIT_GATEWAYS until its input ends, and judges them.
// The checks of test/faults run it beside faults that the simulated cloud lacks, such as an upgrade.
func TestPipelinesThroughGivenGateways(t *testing.T) {
	gateways := os.Getenv("SPOTKV_AUDIT_GATEWAYS")
	if gateways == "" {
		t.Skip("set SPOTKV_AUDIT_GATEWAYS to their addresses, with commas between them")
	}
	addrs := strings.Split(gateways, ",")
	impatient := startPipelines(t, "impatient", addrs, slices.Concat(deepRooms, usualRooms[:2]))
	patient := startPipelines(t, "patient", addrs, deepRooms[3:])
	_, _ = io.Copy(io.Discard, os.Stdin)
	impatient.stop()
	patient.stop()
	if impatient.served() < 1000 {
		t.Errorf("unfinished: only %d commands succeeded", impatient.served())
	}
	// A write whose connection was lost may land for about 3 s.
	time.Sleep(4 * time.Second)
	found := slices.Concat(impatient.judge(t), patient.judge(t))
	for _, finding := range found[:min(len(found), 10)] {
		t.Errorf("one of %d findings: %.20000s", len(found), finding)
	}
}
