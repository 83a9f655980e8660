package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"
)

// AnchorsText says how many shards would outlive all spot machines, and what the rest need.
func (s *Status) AnchorsText() string {
	text := fmt.Sprintf("%d of %d shards are anchored on an on-demand machine", s.Shards.Anchored, s.Shards.Total)
	if s.AnchorsLack > 0 {
		text += fmt.Sprintf("; the rest need %s more on-demand disk", humanize.Bytes(uint64(s.AnchorsLack)))
	}
	return text
}
