package command

import (
	"cmp"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/redis/keyspace"
)

// This file has what a shard's leader does to rows without a command. Package keyspace does
// the work, and leaves to a housekeeper the rows that belong to tokens and to events.

// FindGarbage implements eval.Evaluator.
func (e *Evaluator) FindGarbage(c *eval.Call, s eval.Search, limit int) eval.Findings {
	x := e.begin(c)
	defer survive(x, &c.Err)
	if s.Alarms != 0 {
		return findAlarmed(x, s, limit)
	}
	return x.FindGarbage(housekeeper{x}, s, limit)
}

// RemoveGarbage implements eval.Evaluator.
func (e *Evaluator) RemoveGarbage(c *eval.Call, all []eval.Garbage, limit int) (left []eval.Garbage) {
	x := e.begin(c)
	defer survive(x, &c.Err)
	left = x.RemoveGarbage(housekeeper{x}, all, limit)
	x.Admitted, x.Refused = true, nil // no limit takes back what has been removed
	x.capture()
	x.endCapture()
	if x.Unfinished {
		c.Err = cmp.Or(c.Err, error(keyspace.ErrDeferred))
	}
	return left
}

// Divide implements eval.Evaluator.
func (e *Evaluator) Divide(c *eval.Call, d *eval.Division, step eval.DivisionStep) {
	x := e.begin(c)
	defer survive(x, &c.Err)
	x.Divide(d, step, keyspace.PactName, leasesName, keyspace.RefilledName, keyspace.LostName, horizonName)
	x.Call = nil
}

// Recount implements eval.Evaluator.
func (e *Evaluator) Recount(c *eval.Call) {
	x := e.begin(c)
	defer survive(x, &c.Err)
	x.Recount()
	x.Call = nil
}

// NoteLost implements eval.Evaluator.
func (e *Evaluator) NoteLost(c *eval.Call, lost []cluster.HashRange, recreated bool) {
	x := e.begin(c)
	defer survive(x, &c.Err)
	c.Err = x.NoteLost(lost, recreated)
	x.Call = nil
}

// housekeeper implements keyspace.Housekeeper.
type housekeeper struct{ x *Request }

func (k housekeeper) Spares(h keyspace.Head) bool { return spared(k.x, &h) }

func (k housekeeper) Reached(h keyspace.Head) {
	if tokenBirth(&h) != 0 {
		reprieve(k.x, h)
	}
}

func (k housekeeper) Swept(g eval.Garbage, done bool) {
	if done && g.Alarm != nil {
		resetAlarm(k.x, &g)
	}
	events(k).swept()
}
