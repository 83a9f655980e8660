package ingest

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A shard that was recreated has no row at all. It gets one, with keyspace.RefilledName, once its keys have been restored, or given up.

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

// IsRefilled reports whether a copy of a shard has it.
func IsRefilled(copied rows.Reader, span rows.Span) bool {
	h := keyspace.Head{Hash: keyspace.RowHash(span.Lo), Class: keyspace.StagedRows, Name: keyspace.RefilledName}
	_, found := copied.Get(h.AppendKey(nil))
	return found
}
