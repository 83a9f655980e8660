package cluster

// Seal tells a data directory from its copies. It is zero in the directory that a node began with.
// The store draws another whenever it finds itself copied, or on another machine.
//
// Every admission names the seal of the disk that it admits. Doubtful voters elect only if
// those on their admitted disks are a majority. docs/replication.md has the argument.
type Seal uint16

// SealBits is the size of a Seal. Two copies of one disk draw the same once in 4,094 times, and then pass for one disk that was reverted in place.
const SealBits = 12

// OfCopy returns the seal for a copy of a disk, from a random number. It is neither zero nor the disk's own.
func (s Seal) OfCopy(random uint64) Seal {
	const nonZero = 1<<SealBits - 1
	step := 1 + random%(nonZero-1)
	return Seal((uint64(s)+step-1)%nonZero + 1)
}
