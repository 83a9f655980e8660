package planner

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A pool has one of a shard's voters. But if only one pool outlasts a wave, a crash of the machine that fetches the
// shard may leave no time to begin again. So an idle machine of that pool fetches it too. The first to finish is
// promoted, and the other is then dropped like any learner without a place.

// briefCopy is the time within which most copies end, and are not worth making twice.
const briefCopy = time.Second

// secondCopy returns that step, for a shard that has no other place.
func secondCopy(p *Planner, s *shard) step {
	if s.safe != 1 || s.deadline == 0 || s.votes(first(s.sound)) || s.sound&s.behind == 0 ||
		p.now-s.behindSince < briefCopy || len(s.nodes) == cluster.MaxMembers || p.queue.due[rescue] > 0 {
		return step{}
	}
	o := s.opening(s.failing|s.sound, false, s.safe)
	o.abroad, o.fill = true, cluster.StandbyFill
	to := p.destination(s, &o)
	if to == nil || to.cond != fit || to.queued(cluster.ReplicationFactor).copies > 0 {
		return step{}
	}
	return step{class: repair, order: o.order(to, s.idOf(s.replacedBy(to)))}
}
