package commandtest

import (
	"bytes"
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
	"github.com/spotkv/spotkv/internal/core/router"
)

// A Cluster follows a leader's rules for transactions, but a call waits for a lock without limit.

// Open returns how many transactions are prepared or recorded in all shards.
func (c *Cluster) Open() (n int) {
	for _, r := range c.owners.Load().Ranges() {
		c.locks[r.Shard].Lock()
		n += c.shards[r.Shard].txns.Len()
		c.locks[r.Shard].Unlock()
	}
	return n
}

// run carries a call out, now or once it meets no lock. After a step, it tries the calls that wait.
func (c *Cluster) run(call router.Call) {
	if call.Watch != 0 {
		time.AfterFunc(time.Millisecond, func() { c.watch(call, wire.WatchLife) }) // behind the calls before it, as on a connection
		return
	}
	var again []router.Call
	id, served := c.lockFor(call)
	if !served {
		call.Done(router.Result{Err: router.ErrRegroup})
		return
	}
	s := c.shards[id]
	now := cluster.Millis(time.Now().UnixMilli()) - s.Lead
	var reply []byte
	s.Last.Blocked, s.operator = nil, call.Operator
	if step := wire.DecodeStep(call.Body); step != nil && step.Kind == wire.Glance {
		call.Body = step.Body
	}
	if step := wire.DecodeStep(call.Body); step == nil {
		reply = s.Evaluate(now, call.Write, bytes.Clone(call.Body))
	} else {
		riders, ownEnd := txns.Riders(step)
		moved := s.turns.Take(step, clock()) || slices.ContainsFunc(riders, s.txns.Awaits)
		for i := range riders {
			c.step(id, now, &riders[i], nil)
		}
		if s.turns.Holds(step) {
			s.Last.Blocked = eval.AllLocks
			time.AfterFunc(router.DefaultHold, func() { c.expireMarks(id) })
		} else {
			reply = c.step(id, now, step, riders)
		}
		if ownEnd != nil && s.txns.Awaits(*ownEnd) {
			c.step(id, now, ownEnd, nil)
		}
		if moved || s.Last.Blocked == nil {
			again, c.blocked[id] = c.blocked[id], nil
		}
	}
	blocked := s.Last.Blocked != nil
	if blocked {
		c.blocked[id] = append(c.blocked[id], call)
	}
	c.locks[id].Unlock()
	if c.forward(id); !blocked {
		call.Done(router.Result{Body: reply})
	}
	for _, call := range again {
		c.run(call)
	}
}

func clock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// expireMarks frees the calls that wait behind a mark whose removal was lost.
func (c *Cluster) expireMarks(id cluster.ShardID) {
	var again []router.Call
	c.locks[id].Lock()
	if c.shards[id].turns.Expire(clock()) {
		again, c.blocked[id] = c.blocked[id], nil
	}
	c.locks[id].Unlock()
	for _, call := range again {
		c.run(call)
	}
}

func (c *Cluster) step(id cluster.ShardID, now cluster.Millis, step *wire.Step, riders []wire.Step) (reply []byte) {
	s := c.shards[id]
	if step.Kind == wire.Enqueue {
		return s.turns.Reply(step)
	}
	ruling := s.txns.Rule(id, step)
	if len(ruling.Evaluate) > 0 {
		reply = s.evaluate(now, true, ruling.Evaluate, txns.Owner(step.ID))
		switch holder := s.txns.Holder(s.Last.Blocked); {
		case holder != nil && !txns.MayWait(step, riders, holder):
			ruling, reply, s.Last.Blocked = txns.Ruling{Outcome: wire.StepConflict}, nil, nil
		case holder != nil:
			return nil
		case step.Kind.Locks():
			ruling.Evaluated(s.Last.Prepared)
		}
	}
	if ruling.Log != nil {
		s.txns = s.txns.Apply(ruling.Log, s.stamp)
	}
	txn := s.txns.Get(step.ID)
	if txn != nil && ruling.Log != nil {
		time.AfterFunc(txn.Patience, func() { c.settle(id, txn) })
	}
	if !txn.Prepared() {
		s.turns.Leave(step.ID)
	}
	if ruling.Answer != nil && (step.Kind != wire.Commit || step.Birth != 0) { // only an errand's commit has a birth
		c.send(wire.Errand{To: ruling.AnswerTo, Step: ruling.Answer.Append(nil)})
	}
	return s.txns.Reply(ruling.Outcome, riders, now, reply)
}

// settle sends errands about a transaction until it has moved on.
func (c *Cluster) settle(id cluster.ShardID, txn *txns.Txn) {
	c.locks[id].Lock()
	defer c.locks[id].Unlock()
	if table := c.shards[id].txns; table.Get(txn.ID) == txn {
		for _, e := range table.Settle(id, txn, false, false) {
			c.send(e)
		}
		time.AfterFunc(50*time.Millisecond, func() { c.settle(id, txn) })
	}
}

func (c *Cluster) send(e wire.Errand) {
	run := func() {
		c.run(router.Call{To: c.owners.Load().Start(e.To), Write: true, Body: e.Step, Done: func(router.Result) {}})
	}
	if c.Carry != nil {
		c.Carry(e, run)
	} else {
		go run()
	}
}
