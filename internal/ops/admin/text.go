package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// WriteText writes the status for a terminal.
func (s *Status) WriteText(w io.Writer) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	n := s.Shards
	fmt.Fprintf(out, "%d shards: %d healthy, %d degraded, %d parked, %d unavailable\n", n.Total, n.Healthy, n.Degraded, n.Parked, n.Unavailable)
	fmt.Fprintf(out, "%s.\n%s.\n%s.\n", s.StandbysText(), s.AnchorsText(), s.GrowthText())
	fmt.Fprintf(out, "Copies in flight: %d.\n", s.Copies)
	if s.Feed != nil {
		fmt.Fprintln(out, s.Feed.Text())
	}
	for _, advice := range s.Advice {
		fmt.Fprintln(out, advice)
	}
	if len(s.Pools) > 0 {
		fmt.Fprintln(out, "\nPOOL\tSTAYING\tLEAVING\tSILENT\tWANTED\tMB")
	}
	for _, p := range s.Pools {
		fmt.Fprintf(out, "%s\t%d\t%d\t%d\t%d\t%.1f\n", Printable(p.Name), p.Staying, p.Leaving, p.Silent, p.Wanted, float64(p.Bytes)/1e6)
	}
	fmt.Fprintln(out, "\nMACHINE\tADDRESS\tCELL\tPOOL\tZONE\tREPLICAS\tSTANDBYS\tLEADS\tMB\tFREE MB\tOPS/S\tRELEASE\tSTATE")
	for _, m := range slices.SortedFunc(slices.Values(s.Machines), func(a, b wire.MachineStatus) int {
		return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.Name, b.Name))
	}) {
		replicas, megabytes := fmt.Sprint(m.Replicas), fmt.Sprintf("%.1f", float64(m.Bytes)/1e6)
		if s.Unknown > 0 && m.Silent && m.Replicas == 0 && !m.Gone && !m.Fenced { // it may have copies of those shards
			replicas, megabytes = "?", "?"
		}
		fmt.Fprintf(out, "%s\t%s\t%d\t%s\t%s\t%s\t%d\t%d\t%s\t%.0f\t%.0f\t%s\t%s\n", Label(&m.Machine), Printable(m.Addr), m.Cell,
			Printable(m.Pool), Printable(m.Zone), replicas, m.Standbys, m.Leaders, megabytes, float64(m.DiskFree)/1e6, m.Load, Printable(cmp.Or(m.Release, "-")), s.state(&m))
	}
	if len(s.Troubles) > 0 {
		fmt.Fprintln(out, "\nWORST SHARDS\tSTATE\tSAFE COPIES\tWHY")
	}
	for _, t := range s.Troubles[:min(len(s.Troubles), 20)] {
		fmt.Fprintf(out, "%s\t%s\t%d\t%s\n", ShardLabel(t.Shard), Printable(t.State), t.SafeCopies, Printable(t.Why))
	}
	s.writeTables(out)
	return out.Flush()
}

func (s *Status) state(m *wire.MachineStatus) string {
	words := m.Conditions(m.Silent)
	if m.OnDemand {
		words = append(words, "on-demand")
	}
	if slices.ContainsFunc(s.Cells, func(c CellStatus) bool { return c.Planner == m.ID }) {
		words = append(words, "planner")
	}
	return strings.Join(words, ", ")
}

func (l *Location) String() string {
	return fmt.Sprintf("shard   %d\nleader  %s\nvoters  %s", l.Shard, Printable(cmp.Or(l.Leader, "none")), Printable(strings.Join(l.Voters, ", ")))
}

func (r *Recovery) String() string {
	if len(r.Repairs)+len(r.Spared)+len(r.Fenced) == 0 {
		return "No shard needs rebuilding: each has a leader or can elect one. Restarted voters may need a few seconds."
	}
	var lines []string
	if len(r.Fenced) > 0 {
		lines = append(lines, "Fence for good: "+r.list(r.Fenced))
	}
	if len(r.SwitchOff) > 0 {
		var ids []cluster.NodeID
		for _, m := range r.SwitchOff {
			ids = append(ids, m.ID)
		}
		lines = append(lines, "Switch off first: "+r.list(ids))
	}
	if len(r.TakenForOff) > 0 {
		lines = append(lines, fmt.Sprintf("Take your word that these are off: %s. If they are only cut off, they can confirm writes that will be lost. "+
			"--fence-command switches off each that has a name and address of its own.", r.list(r.TakenForOff)))
	}
	for _, repair := range r.Repairs {
		from := repair.Rebuild.Replica
		how := fmt.Sprintf("Rebuild %s from %s (term %d, index %d)", ShardLabel(from.Shard), r.Name(repair.Node), from.LastTerm, from.LastIndex)
		if from.AsOf != 0 && repair.Loss != NoLoss {
			how += ", which has the writes up to " + time.UnixMilli(int64(from.AsOf)).UTC().Format(time.RFC3339)
		}
		if repair.Loss == AllLost {
			how = fmt.Sprintf("Recreate %s empty on %s", ShardLabel(from.Shard), r.Name(repair.Node))
		}
		if len(repair.Discards) > 0 && repair.Loss != PartLost {
			how += ", and delete its damaged copies on " + r.list(repair.Discards)
		}
		if from.DroppedTags > 0 {
			how += fmt.Sprintf(", and drop the readable rest of %d tags (%d bytes) that may have data in its bad blocks", from.DroppedTags, from.DroppedBytes)
		}
		lines = append(lines, fmt.Sprintf("%s; %v.", how, repair.Loss))
	}
	lines = append(lines, r.describeStranded()...)
	for _, repair := range r.Spared {
		lines = append(lines, fmt.Sprintf("Leave %s down: its latest copies, on %s, have bad blocks.", ShardLabel(repair.Shard()), r.list(repair.Discards)))
	}
	if len(r.Unfenced) > 0 {
		lines = append(lines, fmt.Sprintf("Rebuild nothing in the cells of %s, which may hold sound copies and would be fenced.", r.list(r.Unfenced)))
	}
	return strings.Join(lines, "\n")
}

func (r *Recovery) list(ids []cluster.NodeID) string {
	var names []string
	for _, id := range ids {
		names = append(names, r.Name(id))
	}
	return strings.Join(names, ", ")
}
