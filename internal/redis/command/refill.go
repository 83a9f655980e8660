package command

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A shard that was recreated has no row at all. It gets this one once its keys have been restored, or given up.
var refilledName = []byte{keyspace.OfNote, 'r'}

// NoteRefilled writes that row, unless the shard's last recovery is another.
func (k Keyspace) NoteRefilled(shard cluster.HashRange, recovery cluster.ReplicaID) error {
	_, err := k.Ask(shard, true, Args{[]byte("_refilled"), codec.AppendUints(nil, uint64(recovery))})
	return err
}

// noteRefilled is "_refilled recovery".
func noteRefilled(x *request, args Args) error {
	h, err := x.ShardRow(refilledName)
	if err != nil {
		return err
	}
	if r := codec.NewReader(args[1]); cluster.ReplicaID(r.Uint()) == x.Recovery && !h.Exists() {
		h.Kind = keyspace.StringKind
		x.Save(&h)
	}
	return x.ok()
}

// IsRefilled reports whether a copy of a shard has it.
func IsRefilled(copied rows.Reader, span rows.Span) bool {
	h := keyspace.Head{Hash: keyspace.RowHash(span.Lo), Class: keyspace.StagedRows, Name: refilledName}
	_, found := copied.Get(h.AppendKey(nil))
	return found
}
