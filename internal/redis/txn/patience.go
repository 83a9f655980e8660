package txn

import (
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// An attempt that is ended for being slow must be made again, which makes a slow cluster slower. So how long
// one may take follows how long others have lately taken. See journal/bugs/bullmq-refused-on-a-busy-machine.md.

const (
	// The shards leave a transaction to its gateway for patientRounds typical rounds, within these bounds.
	// It gets more for each shard and each KiB, and every abort doubles that.
	patientRounds    = 6
	leastPatience    = 400 * time.Millisecond
	mostPatience     = time.Second
	patiencePerShard = 100 * time.Microsecond
	patiencePerKiB   = 100 * time.Microsecond
)

// tempo is how long half of an attempt's shards typically take to lock their keys. A shard that stalls does not change it.
type tempo struct{ typical atomic.Int64 }

// observe takes in one such time.
func (t *tempo) observe(took time.Duration) {
	typical := t.typical.Load()
	t.typical.Store(typical + (int64(min(took, mostPatience/patientRounds))-typical)/4)
}

func (t *tempo) patience() time.Duration {
	return max(patientRounds*time.Duration(t.typical.Load()), leastPatience)
}

// alarm is how long a round may take before its attempt gets out of others' way.
func (t *tempo) alarm() time.Duration { return t.patience() * 3 / 4 }

// needsPatience returns the least that a job's next attempt asks for.
func (j *job) needsPatience() time.Duration {
	return j.stream.c.tempo.patience() + time.Duration(len(j.plan.parts))*patiencePerShard + time.Duration(j.size>>10)*patiencePerKiB
}

// timeRound takes in that a call of a round has ended.
func (a *attempt) timeRound(q *ask) {
	if a.untilHalf--; a.untilHalf == 0 && q.kind != 0 {
		a.stream.c.tempo.observe(a.roundAge())
	}
}

// renew returns a call that has the home begin its patience again.
func (a *attempt) renew() ask {
	return a.lock(wire.Prepare, a.plan.parts[0], nil, func([]byte) {})
}
