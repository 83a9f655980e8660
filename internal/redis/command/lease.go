package command

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A restore may be killed after any write, so no token may vouch for a key while it can still write one. It first takes a
// lease in every shard. A shard takes its keys only during the lease, and until well after that records each new token in doubt.
//
// A token's keys may be in other shards, so the doubt in each must outlast the lease in all. Leases are renewed in rounds,
// each of which begins after the last has reached every shard, and a lease that has lapsed is not renewed. So no shard's last
// renewal is over two terms later than another's, and its lease ends within a third. No clocks need agree.
const (
	// LeaseTerm is how long a lease lasts after it is taken or renewed.
	LeaseTerm = time.Minute
	// DoubtTerm is how long new tokens are in doubt after that moment.
	DoubtTerm = 4 * LeaseTerm

	// ErrNoLease refuses a write or a renewal. The restore must take a new lease.
	ErrNoLease resp.Error = "ERR the restore has no lease on this shard"
)

var leasesName = []byte{keyspace.OfNote, 'l'}

// Kin names the runs that replace each other. It is not zero.
type Kin uint64

// Lease is one run's right to write keys.
type Lease struct {
	// ID is not zero. Job is that of the run's streams.
	ID, Job uint64
	Kin     Kin
}

// LeaseStep is one round of a lease.
type LeaseStep uint8

// Their numbers are sent to the shards.
const (
	// RenewAlone is Renew for a job that has found the cluster empty, and has written its tokens.
	// It ends all other leases, so no other job writes without having put those in doubt.
	RenewAlone LeaseStep = iota
	Take
	Renew
	// End refuses the run's later writes, and Lift then ends the doubt.
	End
	Lift
	// Oust is no step of a lease. It refuses the later writes under all of a Kin's.
	Oust
)

// StepLease takes a step in one shard, and is safe to repeat.
// It reports whether the job is alone: it has taken the step RenewAlone, and has found none of its keys there already.
func (k Keyspace) StepLease(shard cluster.HashRange, l Lease, step LeaseStep) (alone bool, err error) {
	v, err := k.Ask(shard, true, Args{[]byte("_lease"), codec.AppendUints(nil, l.ID, l.Job, uint64(l.Kin), uint64(step))})
	return v.Int == 1, err
}

type heldLease struct {
	Lease
	// writesUntil is zero after End.
	writesUntil, doubtsUntil cluster.Millis
}

// leases is a request's copy of its shard's row of them.
type leases struct {
	x    *Request
	row  keyspace.Head
	held []heldLease
	// alone is a job, or zero.
	alone uint64
}

func loadLeases(x *Request) (l leases, err error) {
	l.x = x
	if l.row, err = x.ShardRow(leasesName); err != nil || !l.row.Exists() {
		return l, err
	}
	r := codec.NewReader(l.row.Payload)
	for l.alone = r.Uint(); r.More(); {
		if h := (heldLease{Lease{r.Uint(), r.Uint(), Kin(r.Uint())}, cluster.Millis(r.Uint()), cluster.Millis(r.Uint())}); !x.HasExpired(h.doubtsUntil) {
			l.held = append(l.held, h)
		}
	}
	return l, MalformedIf(r.Err())
}

func (l *leases) store() {
	l.row.Kind, l.row.Payload = keyspace.StringKind, codec.AppendUints(nil, l.alone)
	for _, h := range l.held {
		l.row.Payload = codec.AppendUints(l.row.Payload, h.ID, h.Job, uint64(h.Kin), uint64(h.writesUntil), uint64(h.doubtsUntil))
	}
	if l.alone == 0 && len(l.held) == 0 {
		l.x.SaveUntil(&l.row, 0)
	} else {
		l.x.SaveUntil(&l.row, l.x.Now.Add(MarkLife))
	}
}

func (l *leases) mayWrite(h heldLease) bool {
	return h.writesUntil != 0 && !l.x.HasExpired(h.writesUntil)
}

// admit fails unless a lease is in force.
func (l *leases) admit(id uint64) error {
	if !slices.ContainsFunc(l.held, func(h heldLease) bool { return h.ID == id && l.mayWrite(h) }) {
		return ErrNoLease
	}
	return nil
}

// Settle ends a request of a restore, which has written something or not, and has kept a key or not. It fails a write without its lease.
func (r *Restorer) Settle(wrote, kept bool) error {
	l, err := loadLeases(r.x)
	if err == nil && wrote && r.Lease != 0 {
		err = l.admit(r.Lease)
	}
	if err == nil && kept && l.alone != 0 && l.alone == r.Job {
		l.alone = 0
		l.store()
	}
	return err
}

// doubtsNewTokens reports whether some restore may still write a key, in this shard or another.
func doubtsNewTokens(x *Request) (bool, error) {
	l, err := loadLeases(x)
	return len(l.held) > 0, err
}

// stepLease is "_lease step".
func stepLease(x *Request, args Args) error {
	r := codec.NewReader(args[1])
	asked, step := Lease{r.Uint(), r.Uint(), Kin(r.Uint())}, r.Uint()
	if r.Err() != nil || asked.ID == 0 || step > uint64(Oust) {
		return ErrMalformed
	}
	l, err := loadLeases(x)
	if err == nil {
		err = l.step(asked, LeaseStep(step))
	}
	if err != nil {
		return err
	}
	l.store()
	return x.Integer(int64(codec.Flag(l.alone == asked.Job)))
}

func (l *leases) step(asked Lease, step LeaseStep) error {
	next := heldLease{asked, l.x.Now.Add(LeaseTerm), l.x.Now.Add(DoubtTerm)}
	switch step {
	case RenewAlone:
		if err := l.admit(asked.ID); err != nil {
			return err
		}
		l.alone = asked.Job
		for i := range l.held {
			l.held[i].writesUntil = 0
		}
	case Renew:
		if err := l.admit(asked.ID); err != nil {
			return err
		}
	case End:
		next.writesUntil = 0
	case Oust:
		for i := range l.held {
			if l.held[i].Kin == asked.Kin {
				l.held[i].writesUntil = 0
			}
		}
		return nil
	case Take, Lift:
	}
	if l.held = slices.DeleteFunc(l.held, func(h heldLease) bool { return h.ID == asked.ID }); step != Lift {
		l.held = append(l.held, next)
	}
	return nil
}
