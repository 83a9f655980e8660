package command

import "github.com/spotkv/spotkv/internal/base/cluster"

// A flush may have passed a job's note before the job began, and delete its keys all the same. So
// a job also seals each shard that it uses, with a row that every step of a flush deletes.

// Seal seals a shard, if it is not sealed. It returns the same era for as long as no flush has touched the shard.
func (k Keyspace) Seal(shard cluster.HashRange) (Era, error) {
	v, err := k.Ask(shard, true, Words("_seal"))
	return Era(v.Int), err
}

// seal loads the row of the stream that no job has.
func (m marks) seal() (head, error) { return m.row(Stream{}.name()) }

// seal is "_seal".
func seal(x *request, _ Args) error {
	h, err := marks{x}.seal()
	if err != nil {
		return err
	} else if !h.exists() {
		h.stamp = x.Stamp
	}
	h.kind, h.payload, h.expiry = stringKind, nil, x.Now.Add(NoteLife)
	x.putHead(&h)
	return x.integer(int64(h.stamp))
}

func (m marks) breakSeal() error {
	h, err := m.seal()
	if err == nil {
		m.x.saveUntil(&h, m.x.Now)
	}
	return err
}

// RecoveryArgs asks a shard for its cluster.Config.Recovery.
func RecoveryArgs() Args { return Words("_recovery") }

func tellRecovery(x *request, _ Args) error { return x.integer(int64(x.Recovery)) }
