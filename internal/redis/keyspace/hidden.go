package keyspace

import "bytes"

// Heads of StagedRows are hidden from users. The first byte of such a name says whose it is, so all are listed here.
// One that starts with a database's number is a key that a restore is building.
const (
	// OfRun is added to that number if the restore keeps its keys apart from those of other runs.
	OfRun = 0x80
	// OfTrace starts the trace that a write to one of Sidekiq's queues leaves for late writes.
	OfTrace = 0xf7
	// OfEdits starts the feed's records of large collections among a transaction's staged changes. It is never stored.
	OfEdits = 0xf8
	// OfFollow starts a row of a follow of another server.
	OfFollow = 0xf9
	// OfAlarm starts an alarm, which wakes the sweep when a key expires.
	OfAlarm = 0xfa
	// OfEvent starts an event among a transaction's staged changes. It is never stored.
	OfEvent = 0xfb
	// OfExchange starts a row of an exchange, through which messages pass.
	OfExchange = 0xfc
	// OfToken starts the record of a request's token.
	OfToken = 0xfd
	// OfNote starts a job's note, or something that a shard knows about itself.
	OfNote = 0xfe
	// OfMark starts a restore's progress.
	OfMark = 0xff
)

// These rows belong to restores and follows, but splits or flushes have to know them too.
var (
	// PactName names a shard's record of its latest follow. A child inherits it.
	PactName = []byte{OfFollow}
	// RefilledName names the row that says that a recreated shard has its keys again. A child inherits it.
	RefilledName = []byte{OfNote, 'r'}
	// LostName names the row with the hashes whose keys such a shard awaits, if those are not all. A child inherits it.
	LostName = []byte{OfNote, 'a'}
	// SealName names the row by which a restore notices a flush, since every step of one deletes it.
	SealName = []byte{OfMark, 0, 0}
)

// NoteName names a restore's note, which a flush deletes. It lies among the ScriptRows, where no SHA-1 can clash with it.
const NoteName = "restore"

// AlarmKeyOffset is where an alarm's name has its key's row, after OfAlarm, a time and an OwnerID.
const AlarmKeyOffset = 1 + 8 + IDLen

// ShardRow loads a hidden head that belongs to the whole shard, and so lies at its first hash.
func (x *Access) ShardRow(name []byte) (Head, error) {
	return x.LoadHead(Head{Hash: RowHash(x.Span.Lo), Class: StagedRows, Name: name})
}

// PutExcused stores a head that a full machine takes too, since it must not refuse lifetimes.
func (x *Access) PutExcused(h *Head) {
	added, stored := x.AddedBytes, x.StoredBytes
	x.PutHead(h)
	x.ExcusedBytes, x.StoredBytes = x.ExcusedBytes+x.AddedBytes-added, stored
}

// ArmingName names the head, among the deleted collections, by which the sweep gives each key an alarm.
var ArmingName = []byte("arm")

func (h *Head) isArming() bool { return h.Class == GarbageRows && bytes.Equal(h.Name, ArmingName) }

// InExchange reports whether the head belongs to an exchange.
func (h *Head) InExchange() bool {
	return h.Class == StagedRows && len(h.Name) > 1 && h.Name[0] == OfExchange
}

// IsToken reports whether the head is the record of a request's token.
func (h *Head) IsToken() bool {
	return h.Class == StagedRows && len(h.Name) > 1 && h.Name[0] == OfToken
}
