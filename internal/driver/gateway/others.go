package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/switchboard"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// A question is repeated at askAgain. askFor outlasts a change of planner and the wait for a gateway that has died.
	askAgain = 250 * time.Millisecond
	askFor   = 2 * switchboard.GoneAfter
	// mostAskers bounds the gateways whose last question is remembered.
	mostAskers = 1024

	errUnanswered resp.Error = "ERR some gateways did not answer in time: the planner that connects them is away or asked too often, or they are overloaded"
	errNoRoom     resp.Error = "ERR the replies of all gateways are too large together: ask for less, as with a filter"
)

// others is a gateway's way to the other gateways.
type others struct {
	tell   func(wire.Control)
	format func() cluster.Format
	// turn has an item while a call is under way.
	turn chan struct{}

	mu    sync.Mutex
	calls uint64
	// call is nil between calls. Its replies go to replied once they are all there.
	call    *switchboard.Call
	replied chan [][]byte
}

// reachable is false for a gateway on its own, and while some node may not know the messages.
func (o *others) reachable() bool { return o.tell != nil && o.format() >= cluster.Format8 }

// ask is for conn.Options.AskOthers.
func (o *others) ask(args command.Args) ([][]byte, error) {
	if !o.reachable() {
		return nil, nil
	}
	limit := time.After(askFor)
	select {
	case o.turn <- struct{}{}:
	case <-limit:
		return nil, errUnanswered
	}
	replied := make(chan [][]byte, 1)
	o.mu.Lock()
	o.calls++
	call := switchboard.NewCall(o.calls, args)
	o.call, o.replied = call, replied
	o.mu.Unlock()
	defer o.endCall()
	for {
		o.mu.Lock()
		o.tell(call.Question())
		o.mu.Unlock()
		select {
		case replies := <-replied:
			return replies, nil
		case <-limit:
			return nil, errUnanswered
		case <-time.After(askAgain):
		}
	}
}

func (o *others) endCall() {
	o.mu.Lock()
	o.call = nil
	o.mu.Unlock()
	<-o.turn
}

// listen takes what the planner passes on, until the context ends. It answers the others' questions with a function.
func (o *others) listen(ctx context.Context, heard <-chan wire.Control, run func(command.Args) []byte) {
	// A repeated question gets the same count, since to run it again might close more connections.
	counted := map[cluster.NodeID]*wire.Answer{}
	for {
		var message wire.Control
		select {
		case <-ctx.Done():
			return
		case message = <-heard:
		}
		q, isQuestion := message.(*wire.Question)
		if !isQuestion {
			o.receive(message)
			continue
		}
		answer := counted[q.Asker]
		if answer == nil || answer.Number != q.Number {
			answer = &wire.Answer{Asker: q.Asker, Number: q.Number, Reply: run(q.Words)}
		}
		if len(answer.Reply) > q.Room {
			answer.Reply = resp.AppendError(nil, errNoRoom)
		}
		if len(counted) == mostAskers {
			clear(counted)
		}
		if resp.Kind(answer.Reply[0]) == resp.Integer {
			counted[q.Asker] = answer
		}
		o.tell(answer)
	}
}

func (o *others) receive(message wire.Control) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.call == nil {
		return
	}
	o.call.Receive(message)
	replies, all := o.call.Replies()
	if all {
		o.replied <- replies
		o.call = nil
	}
}
