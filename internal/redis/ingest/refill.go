package ingest

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A shard from which a recovery has taken keys gets a row, with keyspace.RefilledName, once its keys have been restored, or given up.

// NoteRefilled writes that row, unless the shard's last recovery is another.
func NoteRefilled(k command.Keyspace, shard cluster.HashRange, recovery cluster.ReplicaID) error {
	_, err := k.Ask(shard, true, command.Args{[]byte("_refilled"), codec.AppendUints(nil, uint64(recovery))})
	return err
}

// noteRefilled is "_refilled recovery".
func noteRefilled(x *command.Request, args command.Args) error {
	h, err := x.ShardRow(keyspace.RefilledName)
	if err != nil {
		return err
	}
	if r := codec.NewReader(args[1]); cluster.ReplicaID(r.Uint()) == x.Recovery && !h.Exists() {
		h.Kind = keyspace.StringKind
		x.Save(&h)
	}
	return x.OK()
}

// NoteRegained says that the lost keys of some hashes have been restored, unless the shard's last recovery is another. It needs cluster.Format9.
func NoteRegained(k command.Keyspace, shard cluster.HashRange, recovery cluster.ReplicaID, regained []cluster.HashRange) error {
	arg := keyspace.AppendHashRanges(codec.AppendUints(nil, uint64(recovery)), regained)
	_, err := k.Ask(shard, true, command.Args{[]byte("_regained"), arg})
	return err
}

// noteRegained is "_regained recovery-and-hashes".
func noteRegained(x *command.Request, args command.Args) error {
	r := codec.NewReader(args[1])
	recovery := cluster.ReplicaID(r.Uint())
	regained := keyspace.ReadHashRanges(&r)
	if r.Err() != nil {
		return r.Err()
	}
	if recovery != x.Recovery {
		return x.OK()
	}
	err := x.NoteRegained(regained)
	if err != nil {
		return err
	}
	return x.OK()
}
