package scheduler

import "github.com/spotkv/spotkv/internal/base/wire"

// Scrub returns the job for the next bytes of the store's scrub. Like compaction it needs
// no link, and it has the least class.
func Scrub() *Job { return &Job{Work: Compact, Class: wire.Backup} }
