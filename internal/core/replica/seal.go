package replica

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/membership"
)

// An admission names a nonce, and a nonce names its disk's cluster.Seal. From its lowest bit up, a nonce has:
//
//	 1 bit   blankBit
//	 1 bit   unsealedBit
//	18 bits  random
//	12 bits  the seal, or random if unsealedBit is set
//	32 bits  the node's lineage
//
// unsealedBit stands for the seal zero. Release 0.9 sets it in every nonce, so its admissions name the disks that they were given to.
const (
	unsealedBit = 2
	sealShift   = 32 - cluster.SealBits
)

func newNonce(lineage uint32, seal cluster.Seal, random uint32) uint64 {
	low := random | unsealedBit
	if seal != 0 {
		low = uint32(seal)<<sealShift | random%(1<<sealShift)&^unsealedBit
	}
	return (uint64(lineage)<<32 | uint64(low)) &^ blankBit
}

func sealOf(nonce uint64) cluster.Seal {
	if nonce&unsealedBit != 0 {
		return 0
	}
	return cluster.Seal(uint32(nonce) >> sealShift)
}

// admitsOtherDisk reports whether a member's admission names another disk than a seal does. A founder has no admission at first.
func admitsOtherDisk(a membership.Admission, seal cluster.Seal) bool {
	return a.Nonce != 0 && sealOf(a.Nonce) != seal
}

// weigh completes a doubtful member's standing by this replica's own log, committed or not.
// The member cannot judge that itself: an original does not know that a copy was admitted in its place.
func (v *voice) weigh(id cluster.ReplicaID, nonce uint64, s cluster.Standing) cluster.Standing {
	seal := sealOf(nonce)
	other := admitsOtherDisk(v.r.state.Admissions[id], seal) || admitsOtherDisk(v.admissions[id], seal)
	if other && s&cluster.Vouched == 0 {
		s |= cluster.Copied
	}
	return s
}

// Copied reports whether the replica would vote but for its doubt, and its disk is a copy or may be a clone.
// The seal of a possible clone is its original's, so other voters know only that its disk counts as old.
func (r *Replica) Copied() bool {
	v := &r.voice
	return v.doubt != 0 && v.doubt&blankBit == 0 && !r.host.TrustCopy && (r.host.Readdressed || v.hasOtherSeal())
}

// knownCopy leaves out the disks that only may be clones.
func (r *Replica) knownCopy() bool { return r.Copied() && r.voice.hasOtherSeal() }

// hasOtherSeal reports whether a doubtful replica's last admission names another disk.
func (v *voice) hasOtherSeal() bool { return v.weigh(v.r.ID(), v.doubt, 0) != 0 }

// TakesForCopy reports whether this replica's log has admitted another disk than that of a doubtful member.
func (r *Replica) TakesForCopy(other *Replica) bool {
	return other.Doubtful() && r.voice.weigh(other.ID(), other.voice.doubt, other.voice.standing())&cluster.Copied != 0
}

// Copied reports whether the node's disk is a copy that some shard has yet to admit.
func (h *Host) Copied() bool { return slices.ContainsFunc(h.ordered, (*Replica).Copied) }
