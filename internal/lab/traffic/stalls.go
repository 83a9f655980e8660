package traffic

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// unwatchedAfter is the longest pause between two failed requests that counts as part of an unbroken stall.
// A generator may meet a shard only once a minute, and cannot say what the shard did in between.
const unwatchedAfter = time.Second

// lane is a shard's reads or its writes. A parked shard fails only the writes.
type lane struct {
	shard cluster.ShardID
	reads bool
}

// stalls has the lanes whose latest request has failed.
type stalls map[lane]failing

// failing is a lane's failures since it last served a request.
type failing struct {
	// all has them all, and unbroken those since the lane was last unwatched.
	all, unbroken Stall
}

// observe takes requests as they end, with the text of the failure if there was one.
// It returns the stall that each shows, and the part of that which is unbroken.
func (s stalls) observe(l lane, due, ended time.Duration, failure string) (all, unbroken Stall) {
	own := Stall{Shard: l.shard, At: due, Length: ended - due}
	if failure == "" {
		delete(s, l)
		return own, own
	}
	own.Failures = 1
	own.LastFailure = failure
	f := s[l]
	if due-f.unbroken.end() > unwatchedAfter {
		f.unbroken = Stall{}
	}
	f = failing{own.after(f.all), own.after(f.unbroken)}
	s[l] = f
	return f.all, f.unbroken
}

func (s Stall) end() time.Duration { return s.At + s.Length }

// after joins a failure to those that ended before it, if there are any.
func (s Stall) after(earlier Stall) Stall {
	if earlier.Failures == 0 {
		return s
	}
	end := s.end()
	s.At = min(s.At, earlier.At)
	s.Length = end - s.At
	s.Failures += earlier.Failures
	return s
}

func longer(a, b Stall) Stall {
	if b.Length > a.Length {
		return b
	}
	return a
}
