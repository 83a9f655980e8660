package node

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

const (
	// leastLead is longer than a cloud takes to bring a new machine.
	leastLead = 10 * time.Minute
	// leadRate, in bytes a second, is what the cell is sure to copy: an eighth of a link of 1 Gbit/s, or of a slower one.
	leadRate = 125_000_000 / 8
)

// leadFor returns how long before its deadline a machine that holds some bytes asks to be emptied. Until then its
// notice is only a hint, since its copies outlast any wave that comes meanwhile.
func leadFor(bytes int64, self *cluster.Machine) time.Duration {
	rate := int64(leadRate)
	if self.LinkRate > 0 {
		rate = min(rate, self.LinkRate/8+1)
	}
	return leastLead + time.Duration(bytes/rate)*time.Second
}
