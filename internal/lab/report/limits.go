package report

import "time"

// Limits are what a scenario must hold. A zero field is not judged, unless its
// comment says otherwise. Violations, lost writes, unread keys and inconclusive
// checks have no field: one of them fails any run.
type Limits struct {
	// ClientErrors is the most requests that may fail. Nil allows any number.
	ClientErrors *int `yaml:"client_errors"`
	// Stall bounds the longest stall of any shard.
	Stall time.Duration `yaml:"stall"`
	// P99 and P999 bound the worst ten seconds, for reads and for writes.
	P99  time.Duration `yaml:"p99"`
	P999 time.Duration `yaml:"p999"`
	// P99OverCalm bounds the same p99 as a multiple of the worst ten seconds
	// before the first fault.
	P99OverCalm float64 `yaml:"p99_over_calm"`
	// FiveCopies bounds the time from the first fault until every shard has five
	// safe copies for good; FiveCopiesOverBound, the same over Report.CopyBound.
	FiveCopies          time.Duration `yaml:"five_copies"`
	FiveCopiesOverBound float64       `yaml:"five_copies_over_bound"`
	// UrgentFirst bounds Headline.UrgentShare.
	UrgentFirst float64 `yaml:"urgent_first"`
	// HealthyAtEnd wants every shard healthy in the last sample.
	HealthyAtEnd bool `yaml:"healthy_at_end"`
	// MajorityKept wants no sample with a shard that has lost its majority.
	MajorityKept bool `yaml:"majority_kept"`
	// BytesOverMean bounds any spot node's bytes at the end over its pool's mean,
	// and LoadOverMean its load over the mean of all spot nodes.
	BytesOverMean float64 `yaml:"bytes_over_mean"`
	LoadOverMean  float64 `yaml:"load_over_mean"`
	// DiskUse bounds the share of its capacity that any node ever uses.
	DiskUse float64 `yaml:"disk_use"`
}
