package scenario

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxTraceBytes = 64 << 20
	// A preemptible machine that lasted this long met its product's 24-hour cap, not a reclamation.
	cappedLife = 23*time.Hour + 30*time.Minute
)

// change is a step in the size of a traced fleet.
type change struct {
	at time.Duration
	// machines is how many came, or if negative, went. share is that over the fleet's greatest size.
	machines int
	share    float64
	// voluntary means that the owner ended them, which is not replayed.
	voluntary bool
}

// readTrace reads a CSV file whose rows have one of these forms, in upper or lower case:
//
//	offset_ms, add|remove, name
//	YYYY-MM-DD, HH:MM:SS, machines_running
//	zone, machine_type, requested_unix, ended_unix, preempted|stopped
func readTrace(path string) ([]change, error) {
	text, err := readFile(path, maxTraceBytes)
	if err != nil {
		return nil, err
	}
	reader := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\uFEFF"))))
	reader.FieldsPerRecord, reader.Comment = -1, '#'
	var trace traceReader
	for first := true; ; first = false {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for i := range row {
			row[i] = strings.ToLower(strings.TrimSpace(row[i]))
		}
		joined := strings.Join(row, "")
		header := first && !strings.ContainsAny(joined, "0123456789")
		if joined != "" && !header && !trace.add(row) {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("%s:%d: want `offset_ms,add|remove,name`, `YYYY-MM-DD,HH:MM:SS,running` or `zone,type,requested_unix,ended_unix,preempted|stopped`", path, line)
		}
	}
	if changes := trace.finish(); len(changes) > 0 {
		return changes, nil
	}
	return nil, fmt.Errorf("%s shows no machine running", path)
}

type traceReader struct {
	changes []change
	running int
}

// add reports whether a row has a known form.
func (t *traceReader) add(row []string) bool {
	switch {
	case len(row) == 3 && (row[1] == "add" || row[1] == "remove"):
		at, err := time.ParseDuration(row[0] + "ms")
		t.changes = append(t.changes, change{at: at, machines: map[string]int{"add": 1, "remove": -1}[row[1]]})
		return err == nil
	case len(row) == 3:
		when, err := time.Parse(time.DateTime, row[0]+" "+row[1])
		running, badCount := strconv.Atoi(row[2])
		t.changes = append(t.changes, change{at: time.Duration(when.UnixNano()), machines: running - t.running})
		t.running = running
		return err == nil && badCount == nil && running >= 0
	case len(row) == 5:
		from, badFrom := time.ParseDuration(row[2] + "s")
		to, badTo := time.ParseDuration(row[3] + "s")
		t.changes = append(t.changes, change{at: from, machines: 1},
			change{at: to, machines: -1, voluntary: row[4] != "preempted" || to-from >= cappedLife})
		return badFrom == nil && badTo == nil && from <= to && (row[4] == "preempted" || row[4] == "stopped")
	}
	return false
}

// finish returns the changes in order, timed from the first.
func (t *traceReader) finish() []change {
	slices.SortStableFunc(t.changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	running, peak := 0, 0
	for _, c := range t.changes {
		running += c.machines
		peak = max(peak, running)
	}
	if peak == 0 {
		return nil
	}
	start := t.changes[0].at
	for i := range t.changes {
		c := &t.changes[i]
		c.at, c.share = c.at-start, float64(c.machines)/float64(peak)
	}
	return slices.DeleteFunc(t.changes, func(c change) bool { return c.voluntary })
}

// replay makes the event's machines lose the shares that the traced fleet lost,
// and get them back when it did. They never grow beyond their first number.
// It returns how many it reclaims.
func (t *timetable) replay(window Event) (lost int) {
	size := float64(len(t.choose(window, nil)))
	var missing float64 // machines that should be missing, fractions included
	var vacancies []string
	for _, c := range window.changes {
		e := window
		e.At += time.Duration(float64(c.at-window.From) / cmp.Or(window.Speed, 1))
		if c.at < window.From {
			continue
		} else if e.At+e.Notice > t.Duration || (window.For > 0 && e.At > window.At+window.For) {
			break
		}
		missing = max(missing-c.share*size, 0)
		want := int(missing + 0.5)
		for ; len(vacancies) > want; vacancies = vacancies[1:] {
			t.arrive(vacancies[0], e.At)
		}
		if e.Count = want - len(vacancies); e.Count == 0 {
			continue
		}
		if units := t.choose(e, nil); len(units) > 0 {
			t.reclaim(e, units)
			lost += len(units)
			for _, u := range units {
				vacancies = append(vacancies, u.Pool)
			}
		}
	}
	return lost
}
