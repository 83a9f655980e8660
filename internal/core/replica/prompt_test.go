package replica

import (
	"testing"
	"time"
)

func TestWritesGoAroundAStoppedVoterAtNoCost(t *testing.T) {
	team := newTeam(t, 1, 1)
	const steps = 20
	cost := func() (frames, waiting int) {
		before := team.sent
		team.run(steps*storyStep, 1)
		return team.sent - before, int(team.seq) - team.saved
	}
	team.run(time.Second, 1)
	calmFrames, calmWaiting := cost()
	term, stopped := team.members[0].Replica(0).Term(), team.members[1]

	stopped.stopped = true
	team.run(20*storyStep, 1)
	if frames, waiting := cost(); frames > calmFrames+steps/2 || waiting > calmWaiting {
		t.Errorf("%d frames were sent and %d writes wait, for %d and %d in the calm", frames, waiting, calmFrames, calmWaiting)
	}

	stopped.stopped = false
	team.run(5*storyStep, 1)
	team.members[4].stopped = true // its stand-in
	if _, waiting := cost(); waiting > calmWaiting || len(team.members[0].hurries.late) > 0 || team.members[0].Replica(0).Term() != term {
		t.Errorf("it is not back in its team: %d writes wait", waiting)
	}
}
