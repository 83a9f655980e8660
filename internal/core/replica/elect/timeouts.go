package elect

import "time"

const (
	// StrayAfter is how long a replica is leaderless before the planner is asked about it.
	StrayAfter = 2 * time.Second
	// AbsentFor is how long unadmitted voters wait for absent ones, which may have the only good disk, if they
	// may give up at all. It is the minute that is promised, and time to connect and campaign.
	AbsentFor = 65 * time.Second
	// vetoFor is how long a voter with a longer log keeps a candidate from winning without it
	// on unadmitted votes. Such a voter is absent only from when it was last heard.
	vetoFor = AbsentFor

	// leastRetry is the shortest wait after a split vote. It leaves a rival that has won the time to say so.
	leastRetry = 75 * time.Millisecond
	// mostBackoff bounds what a long time without a leader adds to the wait between campaigns.
	mostBackoff = time.Second
	// mostDiskWait bounds the time that other voters get to sync their votes, since this disk may be the only slow one.
	mostDiskWait = time.Second

	// A shard's patience with a leader that misses a roll call is within these, or zero. Beyond the most, the roster's verdict comes first.
	leastPatience = 4 * time.Millisecond
	mostPatience  = time.Second
	// A patience lasts for patienceLife times its own length.
	patienceLife = 50

	// mostStagePatience is the longest that failures make a stage of a transfer. It leaves a held write most of its time.
	mostStagePatience = time.Second
	// leaveAfter is how long an outgoing leader tries to hand over, before it leaves its successor to an election.
	leaveAfter = time.Second
	// damagedLeadRest spaces a damaged replica's transfers. Its successors may be damaged too,
	// and no term would last long enough to catch anyone up.
	damagedLeadRest = time.Second
	// hintedTime is for all of a node's transfers after a hint or a drain. A whole pool may get a hint at once.
	hintedTime = 2 * time.Second
	// hintedGap is the most that is left between two such transfers, so that a small node is quick.
	hintedGap = 20 * time.Millisecond
)

// The other waits are multiples of the roster's suspicion timeout, so that they stretch when round trips do.

// timeout is the suspicion timeout: 150 ms in a cell that is well. A round of votes gets that long.
func (e *Election) timeout() time.Duration { return e.node.roster.SuspicionTimeout() }

// stagger is how long to leave the field to voters that should try first, so that votes rarely split.
func (e *Election) stagger() time.Duration { return time.Duration(e.votersAhead()) * e.timeout() / 10 }

// questionTimeout is how long a leader has to show itself.
func (e *Election) questionTimeout() time.Duration { return 2*e.timeout() + e.stagger() }

// transferTimeout bounds each stage of a first transfer, and so how long writes wait on a bad successor.
func (e *Election) transferTimeout() time.Duration { return e.timeout() * 2 / 3 }
