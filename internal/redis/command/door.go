package command

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A shard is shut while it follows another store, and after its cluster has been cut over to another (package ingest).
// It then takes no client's write, and its sweep spares keys.

// ShutCode starts the refusal of a shut shard in every release. The rest of its text differs between releases.
const ShutCode = "READONLY "

// ErrShut refuses a write to a shut shard. It names both causes, since a request knows only that the shard is shut.
const ErrShut resp.Error = ShutCode + "The cluster takes no writes: either it has been cut over to another store, or it follows one until a cut-over"

// runShutOut runs a client's command in a shut shard, and refuses it if it has changed any row, whatever its flags.
// A write that would change nothing is refused too, since the source would never learn of it.
func runShutOut(x *Request, spec *Spec, args Args) error {
	if read := recordedRead(spec, args); read != nil { // no write behind it can apply, so it needs no record
		return x.Run(Lookup(read[0]), read)
	}
	if spec.Has(Write) {
		return ErrShut
	}
	before := x.Savepoint()
	err := runAdmitted(x, spec, args)
	if len(x.Tx.Changes()) > before.Changes {
		x.Undo(before)
		return cmp.Or(err, error(ErrShut))
	}
	return err
}

// spared reports whether the sweep must leave a head alone, however long ago it expired.
func spared(x *Request, h *keyspace.Head) bool {
	return x.Shut && h.Class == keyspace.KeyRows
}
