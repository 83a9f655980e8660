package runner

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
)

// A node publishes its figures every 800 ms, so reading them more often would add nothing.
const timesheetEvery = 800 * time.Millisecond

// keepTimesheet reads one process's figures until it or ctx ends.
func (r *run) keepTimesheet(ctx context.Context, client *http.Client, m provider.Machine, seen time.Duration) {
	sheet := report.Timesheet{
		Machine: m.ID, Role: string(m.Role), Box: r.opts.Boxes.Index,
		LinkLimit: provider.BytesPerSecond(m.LinkMbit()),
	}
	for due := max(seen, 0); r.sleepUntil(ctx, due); due = time.Since(r.report.Start).Truncate(timesheetEvery) + timesheetEvery {
		reading, err := readProcess(ctx, client, m)
		if err != nil {
			break
		}
		reading.At = time.Since(r.report.Start)
		sheet.Readings = append(sheet.Readings, reading)
	}
	if len(sheet.Readings) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Timesheets = append(r.report.Timesheets, sheet)
}

func readProcess(ctx context.Context, client *http.Client, m provider.Machine) (reading report.Reading, err error) {
	if m.Role != provider.Gateway {
		reading, err = readNode(ctx, client, m)
		if err != nil {
			return reading, err
		}
	}
	threads, err := procfs.AllThreads(m.PID)
	if err != nil {
		return reading, err
	}
	for _, thread := range threads {
		times, _ := thread.Schedstat() // a thread that has just ended counts nothing
		reading.Computing += time.Duration(times.RunningNanoseconds).Seconds()
		reading.Runnable += time.Duration(times.WaitingNanoseconds).Seconds()
	}
	process, err := procfs.NewProc(m.PID)
	if err != nil {
		return reading, err
	}
	interfaces, err := process.NetDev()
	delete(interfaces, "lo")
	link := interfaces.Total()
	reading.BytesIn, reading.BytesOut = float64(link.RxBytes), float64(link.TxBytes)
	return reading, err
}

// readNode takes what only the node can tell from its metrics.
func readNode(ctx context.Context, client *http.Client, m provider.Machine) (report.Reading, error) {
	metrics := map[string]float64{}
	err := scrape(ctx, client, m, "/metrics", func(line string) error {
		sample, isNode := strings.CutPrefix(line, "spotkv_node_")
		if !isNode {
			return nil
		}
		name, value, _ := strings.Cut(sample, " ")
		var err error
		metrics[name], err = strconv.ParseFloat(value, 64)
		return err
	})
	waited := func(resource string) float64 {
		return metrics[`snapshot_wait_seconds_total{resource="`+resource+`"}`]
	}
	return report.Reading{
		Syncing:   metrics["log_write_seconds_total"],
		LogWrites: metrics["log_writes_total"],
		Paced:     waited("pace"),
		Throttled: waited("path") + waited("link_in") + waited("link_out"),
		Copied:    metrics[`snapshot_received_bytes_total{from="own_zone"}`] + metrics[`snapshot_received_bytes_total{from="other_zone"}`],
		Doomed:    metrics["doomed"] > 0,
		Leaders:   metrics["leaders"],
		Replicas:  metrics["replicas"],
	}, err
}

// scrape hands each line of one of a process's pages to a function.
func scrape(ctx context.Context, client *http.Client, m provider.Machine, path string, take func(line string) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.HTTP+path, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		err = take(lines.Text())
		if err != nil {
			return err
		}
	}
	return lines.Err()
}
