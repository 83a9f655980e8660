package detsim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// Each node that runs the script stands still for a moment, which brings a takeover, and dies when the script has run for a while.
// The script is tried again for as long as its failure allows that, as a patient command is.
func TestASlowHarmfulRequestCostsTwoNodes(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{50 * time.Millisecond, 3 * time.Second, 2 * time.Minute} {
		onStage(t, func(s *stage, _ *machine) {
			s.rest()
			runs := 0
			s.workTime = 200 * time.Millisecond
			s.onLongJob = func(m *machine) {
				runs++
				p := m.process
				s.after(0, func() { s.after(30*time.Millisecond, p.pause(true)) })
				s.after(s.workTime-time.Millisecond, func() {
					s.crash(m)
					s.after(away, func() { s.boot(m) })
				})
			}
			err := s.insistOnScript("for i = 1, 1e6 do end", away+10*time.Second)
			s.workTime, s.onLongJob = 0, nil
			if cause, _ := errors.AsType[*router.Error](err); runs != 2 || cause == nil || cause.Blame != router.OnRequest {
				t.Errorf("with nodes away for %v, %d nodes ran it, and it ended with %v", away, runs, err)
			}
			s.pass(away)
		})
	}
}

// Two leaders that pause in turn while they have a request look like its casualties, until they wake.
func TestARequestIsNotBlamedForPauses(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		pauses := 0
		s.onLongJob = func(m *machine) {
			if pauses++; pauses <= 2 {
				s.after(0, func() { s.after(10*time.Second, m.process.pause(true)) })
			}
		}
		err := s.insistOnScript("for i = 1, 1e6 do end", 20*time.Second)
		if s.onLongJob = nil; err != nil || pauses <= 2 {
			t.Errorf("after %d runs it ended with %v", pauses, err)
		}
	})
}

// insistOnScript makes a call again until it succeeds, must not be made again, or has taken some time. It returns the last failure.
func (s *stage) insistOnScript(source string, limit time.Duration) (err error) {
	g := s.near
	call := router.Call{Write: true, Tag: cluster.Hash([]byte(s.key.name)), Body: command.Body([]string{"EVAL", source, "1", s.key.name})}
	for end := s.now + limit; s.now < end; {
		ended := false
		call.Holders = router.HoldersIn(err)
		call.Done = func(r router.Result) { ended, err = true, r.Err }
		g.process.post(func() { g.router.Submit(call) })
		for !ended {
			s.pass(100 * time.Millisecond)
		}
		if cause, failed := errors.AsType[*router.Error](err); !failed || cause.Blame == router.OnRequest {
			break
		}
	}
	return err
}

// Two leaders die in turn of other causes, each with the request unanswered. A third can see for itself that it is light.
func TestALightRequestOutlastsTwoLeaders(t *testing.T) {
	t.Parallel()
	onStage(t, func(s *stage, _ *machine) {
		s.rest()
		var dead []*machine
		release := s.ensnare(func(from, _ *host, f *wire.Frame) bool {
			m := s.machineAt(from)
			if len(dead) < 2 && !slices.Contains(dead, m) && slices.ContainsFunc(f.Shard, func(m wire.ShardMessage) bool { return m.Payload() > 2000 }) {
				dead = append(dead, m)
				s.after(0, func() { s.crash(m) })
			}
			return slices.Contains(dead, m)
		})
		op := s.call(s.near, s.key, request{verb: "SET", value: fmt.Sprintf("%02500d", 1)})
		if len(dead) != 2 || op.err != nil || op.end-op.start > 2*time.Second {
			t.Errorf("%d machines died, and the call ended after %v with %v", len(dead), op.end-op.start, op.err)
		}
		release(false)
		for _, m := range dead {
			s.boot(m)
		}
	})
}
