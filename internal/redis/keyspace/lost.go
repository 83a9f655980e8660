package keyspace

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/base/rows"
)

// A shard from which a recovery has taken keys is marked by cluster.Config.Recreated, for good. Two of its own rows say what it still awaits:
//
//   - With the row of RefilledName it awaits nothing.
//   - Otherwise it awaits the keys of the hashes in the row of LostName.
//   - With neither row it awaits all its keys. So a shard that loses those rows errs on the safe side.

// Awaited returns the hashes whose lost keys a marked shard awaits.
func Awaited(from rows.Reader, shard cluster.HashRange) []cluster.HashRange {
	if _, refilled := from.Get(AppendRowKey(nil, shard.First, StagedRows, RefilledName)); refilled {
		return nil
	}
	value, _ := from.Get(AppendRowKey(nil, shard.First, StagedRows, LostName))
	record, sound := DecodeRecord(value)
	if !sound {
		return []cluster.HashRange{shard}
	}
	payload := codec.NewReader(record.Payload)
	return shard.Clip(ReadHashRanges(&payload))
}

// AppendHashRanges appends what ReadHashRanges reads.
func AppendHashRanges(dst []byte, ranges []cluster.HashRange) []byte {
	for _, r := range ranges {
		dst = codec.AppendUints(dst, r.First, r.Last)
	}
	return dst
}

// ReadHashRanges takes all that is left of its input.
func ReadHashRanges(from *codec.Reader) (ranges []cluster.HashRange) {
	for from.More() && from.Err() == nil {
		ranges = append(ranges, cluster.HashRange{First: from.Uint(), Last: from.Uint()})
	}
	return ranges
}

// hashes returns the shard's.
func (x *Access) hashes() cluster.HashRange {
	shard := cluster.HashRange{First: RowHash(x.Span.Lo), Last: cluster.AllHashes.Last}
	if len(x.Span.Hi) == cluster.RowPrefixLen {
		shard.Last = RowHash(x.Span.Hi) - 1
	}
	return shard
}

// NoteLost is eval.Evaluator's. Below the format of LostName, the shard then awaits all its keys.
func (x *Access) NoteLost(lost []cluster.HashRange, recreated bool) error {
	if recreated {
		lost = append(cluster.Without(Awaited(&x.Tx, x.hashes()), lost...), lost...)
	}
	refilled, err := x.ShardRow(RefilledName)
	if err != nil {
		return err
	}
	if refilled.Exists() {
		x.RemoveHead(&refilled)
	}
	if x.Format < cluster.Format9 {
		return nil
	}
	return x.putLost(lost)
}

// NoteRegained takes some hashes off those that a marked shard awaits.
func (x *Access) NoteRegained(regained []cluster.HashRange) error {
	return x.putLost(cluster.Without(Awaited(&x.Tx, x.hashes()), regained...))
}

func (x *Access) putLost(lost []cluster.HashRange) error {
	h, err := x.ShardRow(LostName)
	if err != nil {
		return err
	}
	h.Kind = StringKind
	h.Payload = AppendHashRanges(nil, lost)
	x.PutHead(&h)
	return nil
}
