package report

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// mostMachines is the share of a phase's machines after which its long tail begins.
const mostMachines = 0.9

// TimeTables says where the time went: how long each phase of the wave took, what the
// machines did meanwhile, what set the last of them apart, and whose requests were slow.
func (r *Report) TimeTables() (string, error) {
	if len(r.Timesheets) == 0 {
		return "", errors.New("this report has no timesheets: play the scenario with --timesheets")
	}
	fault, faulted := r.firstFault()
	var phases []phase
	if faulted {
		phases = r.phases(fault)
	} else {
		fault = never
	}
	tables := []string{
		table(func(w *tabwriter.Writer) { r.writeShares(w, fault, phases) }),
		table(r.writeBoxes),
	}
	if len(phases) > 0 {
		tables = append(tables,
			table(func(w *tabwriter.Writer) { r.writeFinishes(w, phases) }),
			table(func(w *tabwriter.Writer) { r.writeStragglers(w, fault, phases) }),
		)
	}
	return strings.Join(tables, "\n"), nil
}

func (r *Report) writeFinishes(w io.Writer, phases []phase) {
	fmt.Fprintln(w, "seconds from the first fault\tmachines\thalf\t90%\tlast\tunfinished\t")
	for _, p := range phases {
		fmt.Fprintf(w, "%s\t%d\t", p.name, len(p.finishes))
		for _, share := range []float64{0.5, mostMachines, 1} {
			fmt.Fprintf(w, "%s\t", secondsText(p.doneBy(share)))
		}
		finished := slices.DeleteFunc(slices.Clone(p.finishes), func(f finish) bool { return f.after == never })
		fmt.Fprintf(w, "%d\t\n", len(p.finishes)-len(finished))
	}
	if r.CopyBound > 0 {
		fmt.Fprintf(w, "the links could copy all that was lost in\t\t\t\t%s\t\t\n", secondsText(r.CopyBound))
	}
}

func secondsText(d time.Duration) string {
	if d == never {
		return "never"
	}
	return fmt.Sprintf("%.1f", d.Seconds())
}

// endOf is the time of the run at which a finish came.
func endOf(fault, after time.Duration) time.Duration { return fault + min(after, never-fault) }

func (r *Report) writeShares(w io.Writer, fault time.Duration, phases []phase) {
	fmt.Fprintln(w, "% of the time\tcomputing\trunnable\tsyncing\tsending\tcopy paced\tcopy throttled\tms a sync\t")
	row := func(name string, s shares) {
		if s.elapsed == 0 {
			return
		}
		fmt.Fprintf(w, "%s\t", name)
		for _, seconds := range []float64{s.computing, s.runnable, s.syncing, s.sending, s.paced, s.throttled} {
			fmt.Fprintf(w, "%.0f\t", 100*seconds/s.elapsed)
		}
		fmt.Fprintf(w, "%.2f\t\n", 1000*s.syncing/max(s.logWrites, 1))
	}
	byRole := map[string][]*Timesheet{}
	for i := range r.Timesheets {
		sheet := &r.Timesheets[i]
		byRole[sheet.Role] = append(byRole[sheet.Role], sheet)
	}
	for _, role := range []string{"spot", "on-demand", "gateway"} {
		row("the calm: "+role, sharesOf(byRole[role], 0, fault))
	}
	for _, p := range phases {
		row("until 90% of "+p.name, sharesOf(sheetsOf(p.finishes), fault, endOf(fault, p.doneBy(mostMachines))))
	}
}

// writeStragglers sets the last tenth of each phase's machines beside the others.
func (r *Report) writeStragglers(w io.Writer, fault time.Duration, phases []phase) {
	fmt.Fprintln(w, "means\tmachines\twork\t% stolen\t% computing\t% runnable\t% syncing\t% paced\t")
	for _, p := range phases {
		most := p.rank(mostMachines)
		r.writeGroup(w, p.name+": the first 90%", p.unit, fault, p.finishes[:most])
		r.writeGroup(w, "the last", p.unit, fault, p.finishes[most:])
	}
}

func (r *Report) writeGroup(w io.Writer, name, unit string, fault time.Duration, group []finish) {
	if len(group) == 0 {
		return
	}
	var work, stolen []float64
	for _, f := range group {
		work = append(work, f.work)
		stolen = append(stolen, r.Boxes[f.sheet.Box].Stolen)
	}
	s := sharesOf(sheetsOf(group), fault, endOf(fault, group[len(group)-1].after))
	fmt.Fprintf(w, "%s\t%d\t%s %s\t%.0f\t", name, len(group), number(meanOf(work)), unit, 100*meanOf(stolen))
	for _, seconds := range []float64{s.computing, s.runnable, s.syncing, s.paced} {
		fmt.Fprintf(w, "%.0f\t", 100*seconds/s.elapsed)
	}
	fmt.Fprintln(w)
}

// writeBoxes divides the boxes by their stolen time, and shows how each part's clients fared.
func (r *Report) writeBoxes(w *tabwriter.Writer) {
	boxes := slices.SortedStableFunc(slices.Values(r.Boxes), func(a, b BoxSheet) int { return cmp.Compare(a.Stolen, b.Stolen) })
	all := sumOfBoxes(boxes)
	slow := all.Requests.Quantile(0.99)
	fmt.Fprintln(w, "requests, by their gateway's box\tboxes\t% stolen\t% idle\tp50 ms\tp99 ms\t% of the slowest 1%\t")
	row := func(name string, part []BoxSheet) {
		if len(part) == 0 {
			return
		}
		sum := sumOfBoxes(part)
		requests := sum.Requests.Summary()
		slowShare := float64(sum.Requests.Over(slow)) / float64(max(all.Requests.Over(slow), 1))
		fmt.Fprintf(w, "%s\t%d\t%.0f\t%.0f\t%s\t%s\t%.0f\t\n", name, len(part), 100*sum.Stolen, 100*sum.Idle, number(requests.P50), number(requests.P99), 100*slowShare)
	}
	row("all", boxes)
	if len(boxes) == 1 {
		return
	}
	half, most := len(boxes)/2, int(mostMachines*float64(len(boxes)))
	row("the quieter half", boxes[:half])
	row("the next 40%", boxes[half:most])
	row("the most starved tenth", boxes[most:])
}

// sumOfBoxes has all their requests, and the means of their shares.
func sumOfBoxes(boxes []BoxSheet) BoxSheet {
	var sum BoxSheet
	for _, box := range boxes {
		sum.Stolen += box.Stolen / float64(len(boxes))
		sum.Idle += box.Idle / float64(len(boxes))
		sum.Requests.Merge(&box.Requests)
	}
	return sum
}
