package runner

import (
	"context"

	"github.com/prometheus/procfs"

	"github.com/spotkv/spotkv/internal/lab/report"
)

// timeStolen measures this box's stolen and idle time until ctx ends.
func (r *run) timeStolen(ctx context.Context) {
	before := readProcessors()
	<-ctx.Done()
	after := readProcessors()
	all := after.all - before.all
	if all > 0 {
		r.report.Stolen = report.Stolen{(after.stolen - before.stolen) / all}
		r.idle = (after.idle - before.idle) / all
	}
}

// processorTimes are the seconds that all of a box's processors have spent.
type processorTimes struct{ stolen, idle, all float64 }

// readProcessors returns zeros on a system without /proc.
func readProcessors() processorTimes {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	c := stat.CPUTotal
	return processorTimes{c.Steal, c.Idle + c.Iowait, c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal}
}
