package command

import (
	"math/rand/v2"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/eval"
)

// A script across shards takes its TIME from its fetches, and those shards go on running other scripts. So from cluster.Format9
// its prepare claims that time in each of them, and fails if another script has had it. journal/time-across-shards.md has the options.

// offeredTime returns a fetch's least TIME. It lies anywhere in the millisecond, so that two transactions seldom claim the same.
func offeredTime(x *Request, random *rand.Rand) eval.Micros {
	reading := x.Clock.Read(x.Now)
	if x.Format < cluster.Format9 {
		return reading
	}
	return max(reading, eval.MicrosOf(x.Now)+eval.Micros(random.IntN(1000)))
}

// TimeClaims returns what a run that was last told some time must claim, for the shard that starts at each hash. States and age are as in Retime.
// It has no claim for a shard whose date differs, and none at all if TIME has chosen keys that were fetched later still.
func TimeClaims(states []byte, age time.Duration, told eval.Micros) map[uint64]eval.Claim {
	m, err := decodeImage(states, nodeSpread.Add(age))
	if err != nil || m.latest > m.instant {
		return nil
	}
	first := min(m.tell(), told)
	claims := map[uint64]eval.Claim{}
	for _, shard := range m.shards {
		if shard.sameDate {
			shift := eval.MicrosOf(m.lead - shard.lead)
			claims[shard.first] = eval.Claim{First: first + shift, Last: told + shift}
		}
	}
	return claims
}

// ClaimTime makes the share Changed if another script of its shard has had one of some times. If its keys were not locked as they
// were fetched, a later time fails it too: that script may have read them, and then comes before this transaction.
func (s *Share) ClaimTime(c eval.Claim, locked bool) {
	s.Add(0, Args{[]byte("_told"), codec.AppendUints(nil, uint64(c.First), uint64(c.Last), codec.Flag(locked))})
}

// claimTime is "_told times".
func claimTime(x *Request, args Args) error {
	r := codec.NewReader(args[1])
	claim := eval.Claim{Owner: string(x.Owner), First: eval.Micros(r.Uint()), Last: eval.Micros(r.Uint())}
	locked := r.Bool()
	if r.Err() != nil || x.sharing == nil || x.Owner == nil {
		return ErrMalformed
	}
	x.ToldTime = true
	if !x.Clock.Claim(claim, !locked, x.Now) {
		x.Refused = errChanged
		return x.Refused
	}
	return x.OK()
}
