package replica

import "github.com/spotkv/spotkv/internal/base/disk"

// StoredBytes is about what the replica takes on a disk, and so in a snapshot. Placement and space go by it.
func (r *Replica) StoredBytes() int64 {
	bytes := r.state.Ledger.Bytes
	return bytes - r.packing.Saved(bytes)
}

// storedKeyBytes leaves out the feed's unshipped changes. It also returns what compression has taken off the rest.
func (r *Replica) storedKeyBytes() (stored, saved int64) {
	bytes := r.state.Ledger.KeyBytes()
	saved = r.packing.Saved(bytes)
	return bytes - saved, saved
}

// refreshPacking takes in what checkpoints and merges have done to the replica's tables.
func (r *Replica) refreshPacking() {
	if packer, able := r.host.Disk.(disk.Packer); able {
		r.setPacking(packer.Packing(r.span))
	}
}

// expectPacking is for a replica whose rows have yet to be installed.
func (r *Replica) expectPacking(staged disk.Staged) {
	if packed, is := staged.(disk.Packed); is {
		r.setPacking(packed.Packing())
	}
}

func (r *Replica) setPacking(p disk.Packing) {
	if r.phase != closed {
		before := r.StoredBytes()
		r.packing = p
		r.host.sizes.change(before, r.StoredBytes())
	}
}

func (h *Host) tellDiskFormat() {
	if packer, able := h.Disk.(disk.Packer); able {
		packer.SetFormat(h.Format)
	}
}
