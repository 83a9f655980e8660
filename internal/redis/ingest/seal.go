package ingest

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A flush may have passed a job's note before the job began, and delete its keys all the same. So
// a job also seals each shard that it uses, with a row that every step of a flush deletes.

// Seal seals a shard, if it is not sealed. It returns the same era for as long as no flush has touched the shard.
func Seal(k command.Keyspace, shard cluster.HashRange) (Era, error) {
	v, err := k.Ask(shard, true, command.Words("_seal"))
	return Era(v.Int), err
}

// seal is "_seal".
func seal(x *command.Request, _ command.Args) error {
	h, err := x.ShardRow(keyspace.SealName)
	if err != nil {
		return err
	} else if !h.Exists() {
		h.Stamp = x.Stamp
	}
	h.Kind, h.Payload, h.Expiry = keyspace.StringKind, nil, x.Now.Add(command.NoteLife)
	x.PutHead(&h)
	return x.Integer(int64(h.Stamp))
}

// RecoveryArgs asks a shard for its cluster.Config.Recovery.
func RecoveryArgs() command.Args { return command.Words("_recovery") }

func tellRecovery(x *command.Request, _ command.Args) error { return x.Integer(int64(x.Recovery)) }

// RevivalArgs asks a shard for its cluster.Config.LastRevival. It needs cluster format 9.
func RevivalArgs() command.Args { return command.Words("_revival") }

func tellRevival(x *command.Request, _ command.Args) error { return x.Integer(int64(x.Revival)) }
