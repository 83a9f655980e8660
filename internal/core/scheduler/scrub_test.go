package scheduler

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

func TestTheScrubLeavesABackupItsPace(t *testing.T) {
	// sent returns how much a backup sends in ten seconds in which nothing is spare.
	sent := func(scrubbing bool) (bytes int) {
		const chunk = 16 << 10
		s, backup := New(0), &Job{Work: Send, Class: wire.Backup}
		if scrubbing {
			s.Ask(0, Scrub(), chunk)
		}
		s.Ask(0, backup, chunk)
		for now := time.Duration(0); now < 10*time.Second; now += time.Millisecond {
			s.out.spare.Charge(1 << 20)
			granted := false
			if s.Grant(now, func(j *Job) { granted = granted || j == backup }); granted {
				bytes += chunk
				s.Ask(now, backup, chunk)
			}
		}
		return bytes
	}
	if alone, beside := sent(false), sent(true); alone == 0 || beside != alone {
		t.Errorf("a backup sends %d bytes alone, and %d beside the scrub", alone, beside)
	}
}
