package replica

import "time"

// upkeepReplicas is how many replicas one step tends: about half a millisecond's worth.
const upkeepReplicas = 512

// upkeep visits every replica once in each slowInterval, over as many ticks as that takes.
type upkeep struct {
	rounds int
	// While a round is under way, it goes on at a time, with the replica that has a hash or the next one.
	underWay bool
	at       time.Duration
	from     uint64
	// feed sums up the replicas that the round has visited.
	feed feedTally
}

func (u *upkeep) due() time.Duration {
	if !u.underWay {
		return never
	}
	return u.at
}

// beginUpkeep begins a round, unless the last one has yet to end.
func (h *Host) beginUpkeep() {
	if h.upkeep.underWay {
		return
	}
	h.upkeep.underWay, h.upkeep.at, h.upkeep.from = true, h.now, 0
	h.rescues.MeasureBacklog()
	h.noteListed()
	h.upkeep.feed, h.sizes.largestInRound = feedTally{}, 0
}

// continueUpkeep tends the next replicas. A round ends with the audit of one.
func (h *Host) continueUpkeep() {
	u := &h.upkeep
	if h.now < u.due() {
		return
	}
	at := h.position(u.from)
	for end := at + upkeepReplicas; at < min(end, len(h.ordered)); at++ {
		r := h.ordered[at]
		r.tend(u.rounds)
		u.feed.add(r)
		h.sizes.largestInRound = max(h.sizes.largestInRound, r.StoredBytes())
	}
	if at < len(h.ordered) {
		u.at, u.from = h.now+tickInterval, h.ordered[at].hashes.First
		return
	}
	u.underWay = false
	u.rounds++
	h.sizes.largest = h.sizes.largestInRound
	h.boundBacklog(&u.feed)
	if len(h.ordered) > 0 {
		if r := h.ordered[u.rounds%len(h.ordered)]; r.phase == running {
			r.audit()
		}
	}
}

// tend is a replica's part of a round of upkeep. A leader also measures its shard.
func (r *Replica) tend(round int) {
	r.tidySpool()
	r.seekRepair()
	if r.phase == running && (r.rescue.Imperilled() || r.rescue.Lone()) {
		r.doze()
	}
	if r.phase == running {
		r.rescue.QuestionQuietLeader(round)
		r.serving.LookForOutage()
		r.refreshPacking()
		r.tendBacklog()
	}
	l := r.leader
	if l == nil {
		return
	}
	l.serving.ForgetReplies()
	l.serving.ForgetWatches()
	l.serving.TidyOutbox()
	l.serving.TidyFeed()
	l.serving.ReviewSweep()
	l.replication.Upkeep()
	l.account.measure(slowInterval)
	if l.account.behind != 0 || l.rescue.Carried() {
		l.reconsider()
	}
}
