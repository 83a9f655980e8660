package command

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A run of a restore that seems dead may wake at any time. So the first shard records the latest run of each kin.
// A later run records itself, and then ousts its kin's leases. An earlier one takes a lease, and then looks at the record.
// So either it sees that it has been replaced, or its lease is ended.

// Kin names the runs that replace each other. It is not zero.
type Kin uint64

// Runner returns a kin's latest run, or zero.
func (k Keyspace) Runner(kin Kin) (uint64, error) { return k.askRunner(false, kin, 0, 0) }

// SwapRunner records a run if the latest is still some other, and returns the one that it found.
func (k Keyspace) SwapRunner(kin Kin, other, run uint64) (uint64, error) {
	return k.askRunner(true, kin, other, run)
}

func (k Keyspace) askRunner(write bool, kin Kin, other, run uint64) (uint64, error) {
	v, err := k.Ask(cluster.Point(0), write, Args{[]byte("_runner"), codec.AppendUints(nil, uint64(kin), other, run)})
	return uint64(v.Int), err
}

// swapRunner is "_runner kin+other+run". A run of zero changes nothing.
func swapRunner(x *request, args Args) error {
	r := codec.NewReader(args[1])
	kin, other, run := r.Uint(), r.Uint(), r.Uint()
	if r.Err() != nil {
		return errMalformed
	} else if run != 0 && !x.Writable {
		return errReadOnly
	}
	h, err := x.ShardRow(codec.AppendUints([]byte{keyspace.OfNote, 'k'}, kin))
	if err != nil {
		return err
	}
	var last uint64
	if h.Exists() {
		stored := codec.NewReader(h.Payload)
		last = stored.Uint()
	}
	if run != 0 && last == other {
		h.Kind, h.Payload = keyspace.StringKind, codec.AppendUints(nil, run)
		x.SaveUntil(&h, x.Now.Add(markLife))
	}
	return x.integer(int64(last))
}
