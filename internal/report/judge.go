package report

import "errors"

// LatencyPoint is one second of latency.
type LatencyPoint struct{}

// Headline is the figures that matter most.
type Headline struct{}

// Verdict is one limit, judged.
type Verdict struct{}

// Judge works out the figures, and sets Passed if every limit held.
func (r *Report) Judge(Limits) {}

// Text returns a short summary for a terminal.
func (r *Report) Text() string { return "" }

// Save writes the report as JSON to path, and as a page beside it, whose path it returns.
func (r *Report) Save(string) (page string, err error) { return "", errors.ErrUnsupported }

// Load reads a report that Save wrote.
func Load(string) (*Report, error) { return nil, errors.ErrUnsupported }
