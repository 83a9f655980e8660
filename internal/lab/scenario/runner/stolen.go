package runner

import (
	"context"

	"github.com/prometheus/procfs"

	"github.com/spotkv/spotkv/internal/lab/report"
)

// timeStolen measures this box's stolen time until ctx ends.
func (r *run) timeStolen(ctx context.Context) {
	stolenBefore, allBefore := processorTimes()
	<-ctx.Done()
	if stolen, all := processorTimes(); all > allBefore {
		r.report.Stolen = report.Stolen{(stolen - stolenBefore) / (all - allBefore)}
	}
}

// processorTimes returns zeros on a system without /proc.
func processorTimes() (stolen, all float64) {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	c := stat.CPUTotal
	return c.Steal, c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
}
