package wire

import "time"

// UsageInterval is how often a gateway sends its Usage.
const UsageInterval = 2 * time.Second

// CallBounds are the upper bounds of CallTimes, in seconds. Among them are the 50 ms and 2 s that a notice must not exceed.
var CallBounds = [...]float64{.00025, .0005, .001, .002, .005, .01, .02, .05, .1, .25, .5, 1, 2, 4}

// CallTimes counts commands by the time from their arrival to their reply. The last count has no upper bound.
type CallTimes [len(CallBounds) + 1]uint64

// Usage tells the first cell's planner what a gateway's clients have seen since its last one. It has no answer.
type Usage struct {
	Gateway             string
	Span                time.Duration
	Clients             uint64
	Reads, Writes       CallTimes
	NotApplied, Unknown uint64
	// Answers means that the gateway takes a Question.
	Answers bool `cbor:",omitempty"`
}

// Clients is what the clients of all gateways have lately seen.
type Clients struct {
	// Moments are UsageInterval apart, the oldest first.
	Moments []Moment `json:"moments"`
	// Gateways counts those that report. Notable are some of them: the failing first, then the busiest.
	Gateways int            `json:"gateways"`
	Notable  []GatewayUsage `json:"notable"`
}

// Moment is the traffic of one interval. Its counts are for a second.
type Moment struct {
	_          struct{} `cbor:",toarray"`
	Reads      Calls    `json:"reads"`
	Writes     Calls    `json:"writes"`
	NotApplied float32  `json:"not_applied"`
	Unknown    float32  `json:"unknown"`
}

// Calls are the commands of one kind. Their times are in seconds, and estimated from CallTimes.
type Calls struct {
	_    struct{} `cbor:",toarray"`
	Rate float32  `json:"rate"`
	P50  float32  `json:"p50"`
	P99  float32  `json:"p99"`
}

// GatewayUsage is one gateway's last report.
type GatewayUsage struct {
	Name    string `json:"name"`
	Clients uint64 `json:"clients"`
	Last    Moment `json:"last"`
}
