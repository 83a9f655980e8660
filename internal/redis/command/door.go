package command

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A shard is shut while it follows another store, and after its cluster has been cut over to another (package ingest).
// It then takes no client's write, and its sweep spares keys. The other store has the true values, so it refuses reads too.
// Only a shard that follows answers them, and only for a connection that has sent READONLY.

// ShutCode starts the refusal of a shut shard in every release. The rest of its text differs between releases.
const ShutCode = "READONLY "

// The refusals of a shut shard. Each names both causes, since a request on an image knows only that the shard is shut.
const (
	ErrShut  resp.Error   = ShutCode + "The cluster takes no writes: either it has been cut over to another store, or it follows one until a cut-over"
	ErrStale resp.Refusal = "MASTERDOWN The cluster's keys are stale: either it has been cut over to another store, or it follows one, and this connection has not sent READONLY"
)

// StaleReads is added to the protocol in a body's header, to let a shard that follows answer its reads. It needs cluster.Format9.
const StaleReads resp.Proto = 0x80

// Stage is how far a follow has come in one shard.
type Stage uint8

// The stages. An Ending shard refuses its follower, and is still shut.
// A Retired one is shut since its cluster has been cut over to another. It may begin a follow, which replaces its keys.
const (
	Open Stage = iota
	Following
	Ending
	Retired
)

// runShutOut runs a client's command in a shut shard, and refuses it if it has changed any row, whatever its flags.
// A write that would change nothing is refused too, since the source would never learn of it.
// But a ONCE runs, so that the repeat of a write which has applied gets its recorded reply.
func runShutOut(x *Request, spec *Spec, args Args) error {
	if read := recordedRead(spec, args); read != nil { // no write behind it can apply, so it needs no record
		return x.Run(Lookup(read[0]), read)
	}
	if spec.Has(Write) && !spec.Has(Wraps) {
		return x.refuseWrite()
	}
	before := x.Savepoint()
	err := runAdmitted(x, spec, args)
	if len(x.Tx.Changes()) > before.Changes {
		x.Undo(before)
		return cmp.Or(err, x.refuseWrite())
	}
	// This comes last, since a watch waits for the first row that its body reads.
	if spec.showsKeys() && !x.Unfinished && x.refusesReads(spec) {
		return ErrStale
	}
	return err
}

// refuseWrite also fails a share as a whole, or the transaction could commit in the shards that are still open.
func (x *Request) refuseWrite() error {
	if x.sharing != nil && x.image() == nil {
		x.Refused = cmp.Or(x.Refused, error(ErrShut))
	}
	return ErrShut
}

func (s *Spec) showsKeys() bool {
	return s.Has(reveals) || (s.Keys.First > 0 && !s.Has(internal|Write))
}

// refusesReads reports whether a command, which may be nil, must not show a shut shard's keys.
func (x *Request) refusesReads(spec *Spec) bool {
	if m := x.image(); m != nil {
		return m.settings&imageRefusesReads != 0
	}
	if !x.Shut {
		return false
	}
	if stage := x.followStage(); stage != Following && stage != Ending { // it is retired, or a recovery has left it empty
		return true
	}
	isCheck := spec != nil && spec.Name == "_check" // which only confirms a read that was allowed
	return !x.staleReads && !isCheck && x.Format >= cluster.Format9
}

// IsRetired reports whether the shard's cluster has been cut over to another store.
func (x *Request) IsRetired() bool { return x.Shut && x.followStage() == Retired }

// followStage returns the shard's own.
func (x *Request) followStage() Stage {
	row, _ := x.GetRow(pactKey(x.Span))
	return stageOf(row)
}

// FollowStageIn returns that of a shard's rows.
func FollowStageIn(shard rows.Reader, span rows.Span) Stage {
	row, _ := shard.Get(pactKey(span))
	return stageOf(row)
}

func pactKey(shard rows.Span) []byte {
	return keyspace.AppendRowKey(nil, keyspace.RowHash(shard.Lo), keyspace.StagedRows, keyspace.PactName)
}

// stageOf reads the row of an ingest.Pact, which begins with two other numbers.
func stageOf(row []byte) Stage {
	pact, _ := keyspace.DecodeRecord(row)
	r := codec.NewReader(pact.Payload)
	_, _ = r.Uint(), r.Uint()
	return Stage(r.Uint())
}

// AskRoleBody returns a read that gets ErrStale from a shard which is no master of its keys.
func AskRoleBody() []byte { return Body(Words("_count")) }

// AppendRole adds the reply to ROLE. A replica cannot name its master, which may be only a feed.
func AppendRole(dst []byte, replica bool) []byte {
	if replica {
		dst = resp.AppendInt(resp.AppendBulk(resp.AppendBulk(resp.AppendArray(dst, 5), "slave"), "?"), 0)
		return resp.AppendInt(resp.AppendBulk(dst, "connect"), -1)
	}
	dst = resp.AppendBulk(resp.AppendArray(dst, 3), "master")
	return resp.AppendArray(resp.AppendInt(dst, 0), 0)
}

// role is ROLE in a transaction or script.
func role(x *Request, _ Args) error {
	x.Out = AppendRole(x.Out, x.Shut)
	return nil
}

// spared reports whether the sweep must leave a head alone, however long ago it expired.
func spared(x *Request, h *keyspace.Head) bool {
	return x.Shut && h.Class == keyspace.KeyRows
}
