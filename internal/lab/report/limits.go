package report

import "time"

// Limits are what a scenario must hold. A zero field is not judged, unless its
// comment says otherwise. Violations, lost writes, unread keys and inconclusive
// checks have no field: one of them fails any run.
type Limits struct {
	// ClientErrors is the most requests that may fail. Nil allows any number.
	ClientErrors *int `yaml:"client_errors"`
	// RefusedShare is the most of the requests that may be refused for overload. With ClientErrors it is judged even if zero.
	RefusedShare float64 `yaml:"refused_share"`
	// These bound their namesakes in Overload.
	RefusedWithin   time.Duration `yaml:"refused_within"`
	InFlightP99     time.Duration `yaml:"in_flight_p99"`
	CalmWithin      time.Duration `yaml:"calm_within"`
	FramesOverCalm  float64       `yaml:"frames_over_calm"`
	FramesPerServed float64       `yaml:"frames_per_served"`
	FalseVerdicts   *int          `yaml:"false_verdicts"`
	// Stall bounds the longest stall of any shard.
	Stall time.Duration `yaml:"stall"`
	// P99 and P999 bound the worst ten seconds, for reads and for writes.
	P99  time.Duration `yaml:"p99"`
	P999 time.Duration `yaml:"p999"`
	// ReadWait and WriteWait bound traffic.Second's, from the first fault on.
	ReadWait  time.Duration `yaml:"read_wait"`
	WriteWait time.Duration `yaml:"write_wait"`
	// P99OverCalm bounds Side.Disturbed's p99 as a multiple of Side.Calm's. Grace
	// is the whole seconds after the first fault that it leaves out.
	P99OverCalm float64       `yaml:"p99_over_calm"`
	Grace       time.Duration `yaml:"grace"`
	// CalmP99 bounds Side.Calm's p99, so that a bad calm cannot excuse what follows.
	CalmP99 time.Duration `yaml:"calm_p99"`
	// FiveCopies bounds the time from the first fault until every shard has five
	// safe copies for good; FiveCopiesOverBound, the same over Report.CopyBound.
	FiveCopies          time.Duration `yaml:"five_copies"`
	FiveCopiesOverBound float64       `yaml:"five_copies_over_bound"`
	// FiveCopiesInNotice bounds the same time by a share of Report.Notice. Wherever
	// CopyBound allows that, it takes the place of FiveCopiesOverBound.
	FiveCopiesInNotice float64 `yaml:"five_copies_in_notice"`
	// Standbys bounds Headline.StandbysSeconds. With it, a run goes on until no move is left.
	Standbys time.Duration `yaml:"standbys"`
	// These bound their namesakes in Headline.
	MovedOverLost     float64 `yaml:"moved_over_lost"`
	MovedBetweenZones float64 `yaml:"moved_between_zones"`
	// UrgentFirst bounds Headline.UrgentShare.
	UrgentFirst float64 `yaml:"urgent_first"`
	// UrgentWithin bounds Headline.UrgentSeconds, and RefusedShardSeconds its namesake.
	UrgentWithin        time.Duration `yaml:"urgent_within"`
	RefusedShardSeconds *float64      `yaml:"refused_shard_seconds"`
	// StatusLag bounds Headline.StatusLagSeconds.
	StatusLag time.Duration `yaml:"status_lag"`
	// HealthyAtEnd wants every shard healthy in the last sample.
	HealthyAtEnd bool `yaml:"healthy_at_end"`
	// MajorityKept wants no sample with a shard that has lost its majority.
	MajorityKept bool `yaml:"majority_kept"`
	// BytesOverMean bounds any spot node's bytes at the end over its pool's mean,
	// and LoadOverMean its load over the mean of those that lead.
	BytesOverMean float64 `yaml:"bytes_over_mean"`
	LoadOverMean  float64 `yaml:"load_over_mean"`
	// DiskUse bounds the share of its capacity that any node ever uses.
	DiskUse float64 `yaml:"disk_use"`
	// These bound the figures of Cost.
	BytesPerOperation   float64       `yaml:"zone_bytes_per_operation"`
	PacketsPerOperation float64       `yaml:"packets_per_operation"`
	CPUPerOperation     time.Duration `yaml:"cpu_per_operation"`
	BytesPerByteMoved   float64       `yaml:"zone_bytes_per_byte_moved"`
	CPUPerMove          time.Duration `yaml:"cpu_per_move"`
	CPUPerMBMoved       time.Duration `yaml:"cpu_per_mb_moved"`
	WrittenPerByteMoved float64       `yaml:"written_per_byte_moved"`
	// CalmIdle bounds the share of Report.Cores that the nodes left unused in the
	// calm, so that a run on busy cores cannot pass on idle ones.
	CalmIdle float64 `yaml:"calm_idle"`
}
