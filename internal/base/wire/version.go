package wire

import "fmt"

// Versions is the range of the protocol's versions that a build speaks. A new
// field or kind that older builds can safely ignore needs no new version. Anything
// else raises Newest, and may be sent only to a peer that agreed on it.
type Versions struct{ Oldest, Newest uint8 }

// Spoken is this build's range.
var Spoken = Versions{Oldest: 2, Newest: 2}

// Agree returns the newest version that both sides speak, or says which side to upgrade.
func (v Versions) Agree(peer Versions) (uint8, error) {
	switch agreed := min(v.Newest, peer.Newest); {
	case agreed < v.Oldest:
		return 0, fmt.Errorf("it speaks the protocol up to version %d, and this build needs %d or later: upgrade the peer", peer.Newest, v.Oldest)
	case agreed < peer.Oldest:
		return 0, fmt.Errorf("it needs version %d of the protocol or later, and this build speaks up to %d: upgrade this program", peer.Oldest, v.Newest)
	default:
		return agreed, nil
	}
}
