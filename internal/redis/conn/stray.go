package conn

import (
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/txn"
)

// startStrayed hands the first command of a tag's lane to the coordinator, since its script has come to other tags.
// To the lane that is a call like any other.
func (p *pipeline) startStrayed(l *lane) {
	o := l.ops[0]
	request := p.requestOf(o)
	request.Deadline, request.Roams = p.deadline(o, o.write), p.sight.roaming(p.fence)
	l.sent, l.write, l.sentAt, l.stream = 1, o.write, p.now, p.shared.coordinator.NewStream()
	p.inFlight++
	p.shared.calls.Add(1)
	l.stream.Run([]txn.Request{request}, func(results []txn.Result) { l.done(router.Result{Body: results[0].Reply, Err: results[0].Err}) })
}
