package ingest

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/codec"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Restore writes entries that all belong to one shard. The last call is safe to repeat.
// With a Mark, several entries may weigh RestoreWeight together.
//
// A key's entries must come in order, in any number of calls, and may be of any size.
// The key is built out of sight, and appears whole with its last entry.
func Restore(k command.Keyspace, shard cluster.HashRange, entries []command.Entry, how Load) (t command.Tally, err error) {
	unmarked := Load{Overwrite: how.Overwrite, Erase: how.Erase, Run: how.Run, Stream: how.Stream, Lease: how.Lease} // for all requests but the last
	request, weight := command.Args{[]byte("_restore"), unmarked.encode()}, 0
	send := func() error {
		v, err := k.Ask(shard, true, request)
		if err != nil {
			return err
		}
		if len(v.Items) != 3 {
			return resp.ErrMalformed
		}
		t.Add(command.Tally{Written: v.Items[0].Int, Kept: v.Items[1].Int, Expired: v.Items[2].Int})
		request, weight = request[:2:2], 0
		return nil
	}
	for i := range entries {
		if !entries[i].Valid() {
			return t, command.Errorf("the entry for '%.128s' is not valid", entries[i].Name)
		}
		for piece := range entries[i].Pieces {
			if weight > 0 && weight+piece.Weight() > command.RestoreWeight {
				if err := send(); err != nil {
					return t, err
				}
			}
			request, weight = append(request, piece.Append(nil)), weight+piece.Weight()
		}
	}
	if request[1] = how.encode(); weight > 0 {
		err = send()
	}
	return t, err
}

// restoreStep is "_restore load entry...". It replies with a Tally.
func restoreStep(x *command.Request, args command.Args) error {
	how, err := decodeLoad(args[1])
	if err != nil {
		return err
	}
	if how.Run != 0 && how.Lease == 0 {
		return errOldRestore
	}
	isNew, err := marks{x}.advance(&how)
	if err != nil {
		return err
	}
	r := command.NewRestorer(x, command.RestoreRules{Overwrite: how.Overwrite, Erase: how.Erase, Run: how.Run, Lease: how.Lease, Job: how.Stream.Job})
	for _, encoded := range args[2:] {
		e, err := command.DecodeEntry(encoded)
		if err != nil || e.Kind == command.ScriptEntry {
			return command.ErrMalformed
		}
		if !isNew {
			r.Written += int64(codec.Flag(!e.More && e.IsKey()))
		} else if err := r.Apply(&e); err != nil {
			return err
		}
	}
	if err := r.Settle(isNew && (r.Written > 0 || (how.Erase && r.Expired > 0)), r.Kept > 0); err != nil {
		return err
	}
	x.Out = resp.AppendInt(resp.AppendInt(resp.AppendArray(x.Out, 3), r.Written), r.Kept)
	return x.Integer(r.Expired)
}

// errOldRestore refuses release 0.8, whose runs take no lease.
const errOldRestore resp.Error = "ERR this program is too old to restore or import into this cluster: use the release that the nodes run"
