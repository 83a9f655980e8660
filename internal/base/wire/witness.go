package wire

// Progress tells a machine how far the sender's log is durable. The receiver
// remembers that, to show up an old disk after the sender's next start.
type Progress struct {
	// Run names the sender's process, and Batch is the last one that it has synced.
	Run, Batch uint64
	// Ask wants a Recollection.
	Ask bool `cbor:",omitempty"`
	// Old means that the sender's disk is marked as old. Its batches count only against disks that are marked too.
	Old bool `cbor:",omitempty"`
}

// Recollection answers a Progress of run Run with the latest batch that any other run of that node reported.
type Recollection struct{ Run, Batch uint64 }

// Claim asks a witness for the right to continue the sender's run that stopped gracefully at a batch.
type Claim struct {
	Batch    uint64
	Claimant uint32
}

// ClaimReply answers a Claim. A grant is durable.
type ClaimReply struct {
	Claim   Claim
	Granted bool
}
