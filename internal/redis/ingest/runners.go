package ingest

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A run of a restore that seems dead may wake at any time. So the first shard records the latest run of each kin.
// A later run records itself, and then ousts its kin's leases. An earlier one takes a lease, and then looks at the record.
// So either it sees that it has been replaced, or its lease is ended.

// Runner returns a kin's latest run, or zero.
func Runner(k command.Keyspace, kin command.Kin) (uint64, error) {
	return askRunner(k, false, kin, 0, 0)
}

// SwapRunner records a run if the latest is still some other, and returns the one that it found.
func SwapRunner(k command.Keyspace, kin command.Kin, other, run uint64) (uint64, error) {
	return askRunner(k, true, kin, other, run)
}

func askRunner(k command.Keyspace, write bool, kin command.Kin, other, run uint64) (uint64, error) {
	v, err := k.Ask(cluster.Point(0), write, command.Args{[]byte("_runner"), codec.AppendUints(nil, uint64(kin), other, run)})
	return uint64(v.Int), err
}

// swapRunner is "_runner kin+other+run". A run of zero changes nothing.
func swapRunner(x *command.Request, args command.Args) error {
	r := codec.NewReader(args[1])
	kin, other, run := r.Uint(), r.Uint(), r.Uint()
	if r.Err() != nil {
		return command.ErrMalformed
	} else if run != 0 && !x.Writable {
		return command.ErrReadOnly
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
		x.SaveUntil(&h, x.Now.Add(command.MarkLife))
	}
	return x.Integer(int64(last))
}
