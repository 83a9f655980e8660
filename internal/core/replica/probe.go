package replica

// probeBytes is about what an empty write takes of the log.
const probeBytes = 48

// ProbeDisk makes an empty write to the log. Only a checkpoint frees its space, and a node that holds nothing has no other reason for one.
func (h *Host) ProbeDisk(done func()) {
	h.checkpoints.bytes += probeBytes
	h.Disk.Append(nil, done)
}
