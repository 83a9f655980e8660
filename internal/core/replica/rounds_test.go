package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
)

func TestALeaderConfirmsItsReadsWithItsTeam(t *testing.T) {
	team := newTeam(t, 3, 1)
	team.run(time.Second, 0)
	for i := range team.writes {
		team.writes[i].Write, team.writes[i].Body = false, command.Body([]string{"GET", fmt.Sprint("key:", i)})
	}
	asked := 0
	team.spy = func(f *wire.Frame) {
		if slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Kind == wire.ReadIndex }) {
			if asked++; f.To > 3 {
				t.Errorf("%d asks the lazy voter %d", f.From, f.To)
			}
		}
	}
	team.step(len(team.writes))
	team.spy, team.members[1].stopped = nil, true // the others still answer
	if team.run(time.Second/10, 0); asked != 6 || team.saved == 0 {
		t.Errorf("three leaders sent %d frames, and %d reads were answered", asked, team.saved)
	}
}
