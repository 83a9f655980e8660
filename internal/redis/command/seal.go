package command

import (
	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// A flush may have passed a job's note before the job began, and delete its keys all the same. So
// a job also seals each shard that it uses, with a row that every step of a flush deletes.

// Seal seals a shard, if it is not sealed. It returns the same era for as long as no flush has touched the shard.
func (k Keyspace) Seal(shard cluster.HashRange) (Era, error) {
	v, err := k.Ask(shard, true, Words("_seal"))
	return Era(v.Int), err
}

// seal loads the row of the stream that no job has.
func (m marks) seal() (keyspace.Head, error) { return m.x.ShardRow(Stream{}.name()) }

// seal is "_seal".
func seal(x *request, _ Args) error {
	h, err := marks{x}.seal()
	if err != nil {
		return err
	} else if !h.Exists() {
		h.Stamp = x.Stamp
	}
	h.Kind, h.Payload, h.Expiry = keyspace.StringKind, nil, x.Now.Add(NoteLife)
	x.PutHead(&h)
	return x.integer(int64(h.Stamp))
}

func (m marks) breakSeal() error {
	h, err := m.seal()
	if err == nil {
		m.x.SaveUntil(&h, m.x.Now)
	}
	return err
}

// RecoveryArgs asks a shard for its cluster.Config.Recovery.
func RecoveryArgs() Args { return Words("_recovery") }

func tellRecovery(x *request, _ Args) error { return x.integer(int64(x.Recovery)) }
