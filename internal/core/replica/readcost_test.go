//go:build !race

package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Each step answers two polls, whose values share the memory of the step.
func TestAVoterAnswersAPollWithNoAllocation(t *testing.T) {
	team := newTeam(t, 1, 1)
	var datagrams, values [][]byte
	for i := range uint64(2) {
		key, value := fmt.Sprint("key:", i), bytes.Repeat([]byte{'a' + byte(i)}, 1024)
		team.writes[i].Body = command.Body([]string{"SET", key, string(value)})
		poll := wire.Frame{Requests: []wire.Request{{Seq: i, Poll: wire.Poll{Want: wire.WantValue}, Body: command.Body([]string{"GET", key})}}}
		datagrams, values = append(datagrams, poll.Append(nil)), append(values, value)
	}
	team.run(time.Second/10, 1)
	team.run(time.Second, 0)
	right, voter, frames := 0, team.members[1], make([]*wire.Frame, len(datagrams))
	team.polled = func(reply *wire.Reply) {
		if bytes.Contains(reply.Body, values[reply.Seq]) {
			right++
		}
	}
	const steps = 1000
	n := testing.AllocsPerRun(steps-1, func() {
		voter.begin(team.now, storyEpoch.Add(team.now))
		for i, datagram := range datagrams {
			frames[i], _ = new(wire.Stream).DecodeCopy(datagram)
			voter.Serving.Serve(clientID, &frames[i].Requests[0])
		}
		voter.Out.Flush()
		voter.Serving.Sent()
		for _, f := range frames {
			f.Recycle()
		}
	})
	if n > 0 || right != steps*len(datagrams) {
		t.Errorf("%d answers were right, with %v allocations a step", right, n)
	}
}
