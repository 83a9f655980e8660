package report

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/lab/traffic"
)

// maxPartBytes bounds a part, unpacked.
const maxPartBytes = 1 << 30

// Part is what one box saw of a run. Only the first box's report has the events
// and what the cluster said of itself.
type Part struct {
	Box    int     `json:"box"`
	Boxes  int     `json:"boxes"`
	Report *Report `json:"report"`
	Limits Limits  `json:"limits"`
	// Up has the box's machines that are up at the end.
	Up []string `json:"up"`
}

// Save writes a part as gzipped JSON.
func (p *Part) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("save this box's part: %w", err)
	}
	packed := gzip.NewWriter(file)
	if err := errors.Join(json.NewEncoder(packed).Encode(p), packed.Close(), file.Close()); err != nil {
		return fmt.Errorf("save this box's part: %w", err)
	}
	return nil
}

// LoadPart reads a part that Save wrote.
func LoadPart(path string) (*Part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var (
		p    Part
		data []byte
	)
	packed, err := gzip.NewReader(file)
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(packed, maxPartBytes))
	}
	if err == nil {
		err = json.Unmarshal(data, &p)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a box's part, or is damaged: %w", path, err)
	}
	if p.Report == nil || p.Report.Version != Version || p.Report.Traffic == nil {
		return nil, fmt.Errorf("%s is not a part of version %d", path, Version)
	}
	return &p, nil
}

// Merge makes one judged report of every box's part. It uses the parts up.
func Merge(parts []*Part) (*Report, error) {
	slices.SortFunc(parts, func(a, b *Part) int { return a.Box - b.Box })
	if err := checkParts(parts); err != nil {
		return nil, err
	}
	r, up := parts[0].Report, map[string]bool{}
	all := &traffic.Result{Errors: map[traffic.ErrorKind]int{}}
	for i, p := range parts {
		all.Merge(p.Report.Traffic)
		for _, name := range p.Up {
			up[name] = true
		}
		if i == 0 {
			continue
		}
		r.Shaped = r.Shaped && p.Report.Shaped
		r.Crashes = append(r.Crashes, p.Report.Crashes...)
		r.Stolen = append(r.Stolen, p.Report.Stolen...)
		r.Timesheets = append(r.Timesheets, p.Report.Timesheets...)
		r.Boxes = append(r.Boxes, p.Report.Boxes...)
		r.Stopped = append(r.Stopped, p.Report.Stopped...)
		r.Events = append(r.Events, p.Report.Events...)
		for _, note := range p.Report.Notes {
			if !slices.Contains(r.Notes, note) {
				r.Notes = append(r.Notes, note)
			}
		}
		addSamples(r.Samples, p.Report.Samples)
		for second, sent := range p.Report.Sent {
			r.SentIn(second).Add(sent, 1)
		}
	}
	r.Traffic = all
	slices.SortStableFunc(r.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	r.Machines = slices.DeleteFunc(r.Machines, func(m Machine) bool { return !up[m.Name] })
	r.countLostMajorities()
	r.Judge(parts[0].Limits)
	return r, nil
}

func checkParts(parts []*Part) error {
	if len(parts) == 0 {
		return errors.New("there is no part")
	}
	first := parts[0]
	for i, p := range parts {
		a, b := first.Report, p.Report
		switch {
		case a.Seed != b.Seed || !a.Start.Equal(b.Start) || first.Boxes != p.Boxes:
			return fmt.Errorf("the parts of boxes %d and %d are from different runs", first.Box, p.Box)
		case a.Scenario != b.Scenario || !slices.Equal(a.Setup, b.Setup) || !reflect.DeepEqual(first.Limits, p.Limits):
			return fmt.Errorf("boxes %d and %d played different scenarios", first.Box, p.Box)
		case len(a.Boxes) != len(b.Boxes):
			return fmt.Errorf("only one of boxes %d and %d kept timesheets", first.Box, p.Box)
		case p.Box < i:
			return fmt.Errorf("there are two parts of box %d", p.Box)
		case p.Box > i:
			return fmt.Errorf("the part of box %d is missing, so its keys are unchecked", i)
		}
	}
	if len(parts) != first.Boxes {
		return fmt.Errorf("the run had %d boxes, but there are %d parts", first.Boxes, len(parts))
	}
	return nil
}

// addSamples adds another box's machines and links. Its samples need not fall at
// the same times: each holds for the time since the one before.
func addSamples(into, from []Sample) {
	const skew = 100 * time.Millisecond
	if len(from) == 0 {
		return
	}
	next := 0
	for i := range into {
		s := &into[i]
		first := next
		for next < len(from)-1 && from[next].At < s.At-skew {
			next++
		}
		other := from[next]
		if s.Machines == nil {
			s.Machines = map[string]int{}
		}
		for state, n := range other.Machines {
			s.Machines[state] += n
		}
		crossed, covered := 0.0, from[min(first+1, next):next+1]
		for _, c := range covered {
			crossed += c.Links.BetweenZones / float64(len(covered))
			s.Use.add(c.Use, 1/float64(len(covered)))
		}
		l, o := &s.Links, other.Links
		l.Mean = (l.Mean*float64(l.Nodes) + o.Mean*float64(o.Nodes)) / float64(max(l.Nodes+o.Nodes, 1))
		l.Nodes, l.BetweenZones = l.Nodes+o.Nodes, l.BetweenZones+crossed
		l.Limit, l.MaxIn, l.MaxOut = max(l.Limit, o.Limit), max(l.MaxIn, o.MaxIn), max(l.MaxOut, o.MaxOut)
	}
}

// countLostMajorities adds the shards that went unavailable once a machine was
// lost and never served again: a new planner has no record of their voters.
func (r *Report) countLostMajorities() {
	lost := math.MaxInt
	for _, sample := range slices.Backward(r.Samples) {
		if sample.Shards != nil && sample.Machines["gone"] > 0 {
			lost = min(lost, sample.Shards.Unavailable)
			sample.Shards.Presumed = max(lost-sample.Shards.MajorityLost, 0)
			sample.Shards.MajorityLost += sample.Shards.Presumed
		}
	}
}
