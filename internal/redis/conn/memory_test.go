package conn

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

const (
	testMemory = 8 << 20
	largeReply = 1 << 20
)

// onPipelines runs a test with a way to add connections' pipelines to one gateway.
func onPipelines(t *testing.T, test func(s *Shared, add func() *pipeline)) {
	synctest.Test(t, func(t *testing.T) {
		s := newWorld(t, 1, Options{Memory: budget.Gateway{Connections: testMemory, Commands: testMemory}}).shared
		test(s, func() *pipeline {
			p := &pipeline{}
			p.init(s, nil, 0, &input{})
			return p
		})
	})
}

// Each connection stands for a thread that has looked for room, and has yet to take its reply in.
func TestRepliesThatArriveTogetherDoNotFindTheSameRoom(t *testing.T) {
	onPipelines(t, func(s *Shared, add func() *pipeline) {
		reply := make([]byte, largeReply)
		var admitted []*pipeline
		for range 20 {
			p := add()
			if !p.lacksRoom(&op{}, reply) {
				admitted = append(admitted, p)
			}
		}
		for _, p := range admitted {
			p.takeResult(&op{}, txn.Result{Reply: reply})
		}
		const want = testMemory * 3 / 4
		if len(admitted)*largeReply != want || s.held.Load() != want {
			t.Errorf("%d replies were admitted, and %d bytes are counted; want %d bytes of them", len(admitted), s.held.Load(), want)
		}
	})
}

// watchedProcess calls a function as each command's reply moves to the output.
type watchedProcess struct {
	Process
	look func()
}

func (w watchedProcess) Observe(bool, time.Duration) { w.look() }

func TestAReplyStaysCountedOnItsWayToTheOutput(t *testing.T) {
	onPipelines(t, func(s *Shared, add func() *pipeline) {
		const replies = 3
		p := add()
		for range replies {
			p.add(op{body: []byte("get"), reply: make([]byte, largeReply)})
		}
		var seen []int64
		s.Process = watchedProcess{s.Process, func() { seen = append(seen, s.held.Load()) }}
		p.advance()
		if len(seen) != replies || slices.Min(seen) < replies*largeReply {
			t.Errorf("other threads would have seen these bytes counted: %v", seen)
		}
	})
}
