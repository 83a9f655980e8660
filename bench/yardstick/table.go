//go:build linux

package main

import (
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
)

// printTable has a row for each store. Its ratio is of CPU in all, to the first store's.
// Busiest is the largest share of the time that any node's one thread has worked. Near 1, that is the limit.
// Nodes renew the figure about once a second, so it is rough in short runs.
func printTable(measure string, names []string, results []result) {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(w, "%s\tops/s\tp50 ms\tp99 ms\tratio\tCPU µs\tsystem calls\tswitches\tallocations\tpackets\tby UDP\tbare\tbytes\tbusiest\tload µs\t\n", measure)
	cpu := func(r result) float64 { return (r.Nodes.CPU + r.Gateways.CPU) / r.Operations }
	for i, r := range results {
		pair := func(digits int, nodes, gateways float64) string {
			if nodes+gateways == 0 {
				return "-"
			}
			return fmt.Sprintf("%.*f+%.*f", digits, nodes/r.Operations, digits, gateways/r.Operations)
		}
		fmt.Fprintf(w, "%s\t%.0f\t%.2f\t%.2f\t%.3f\t%s\t%s\t%s\t%s\t%.2f\t%.2f\t%.2f\t%.0f\t%.2f\t%.0f\t\n", names[i], r.PerSecond, r.P50, r.P99, cpu(r)/cpu(results[0]),
			pair(1, r.Nodes.CPU, r.Gateways.CPU), pair(1, r.Nodes.Calls, r.Gateways.Calls), pair(2, r.Nodes.Switches, r.Gateways.Switches),
			pair(1, r.Nodes.Allocations, r.Gateways.Allocations), r.Packets/r.Operations, r.Datagrams/r.Operations,
			(r.Packets-r.Datagrams-r.Segments)/r.Operations, r.Bytes/r.Operations, slices.Max(r.Busy)*r.PerSecond/r.Operations, r.Load/r.Operations)
	}
	w.Flush()
	for i, r := range results {
		if r.Problem != "" {
			fmt.Printf("%s: %s\n", names[i], r.Problem)
		}
	}
}
