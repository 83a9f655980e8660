package conn

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Some writes in doubt must not be sent again, and yet it matters whether they have applied. An inquiry finds that out. It is a
// script that does nothing, with the write's own token. If the write has its record, the shard refuses the script as a different request.
// Otherwise the script leaves a record of its own, so the write can never apply.

// sentToken is the dated token of a write that has been sent.
type sentToken struct {
	number uint64
	born   cluster.Millis
	// keptUntil is zero until its client has timed out. The token is not settled before then, so no shard forgets it.
	keptUntil time.Duration
	// with is nil until then too.
	with *leftTogether
}

// inquiry returns the words of one. The key is the write's command.TokenKey. A read would not do, since a shut shard answers that without its token.
func (s *Shared) inquiry(token sentToken, key []byte) command.Args {
	return append(command.HiddenOnce(s.Session, token.number, token.born), []byte("eval"), []byte("return 0"), []byte("1"), key)
}

// saysUnused reports whether the reply to an inquiry shows that the write has not applied.
func saysUnused(reply []byte) bool { return len(reply) > 0 && resp.Kind(reply[0]) == resp.Integer }

// inquiring reports whether an op's body is an inquiry about itself.
func (o *op) inquiring() bool { return o.doubt != nil && o.doubt.body != nil }

// mayInquire reports whether an op is a pop in doubt with a dated token.
func (o *op) mayInquire() bool { return o.takes && o.insured && o.doubt != nil && o.token.number != 0 }

// inquire is for such a pop that may not apply now: it is behind a failed write, or its client may have closed unseen.
// But if it has applied, its client must get the reply, which holds a job.
func (p *retrier) inquire(o *op) {
	if o.inquiring() || o.doubt.applied {
		return
	}
	o.doubt.body = o.body
	o.body = command.Rewrite(o.body, func(args command.Args) command.Args { return p.shared.inquiry(o.token, command.TokenKey(args)) })
	p.charge(len(o.body)) // its own body stays counted
}

// takeVerdict handles the reply to an op's inquiry. If the write has applied, it stays queued, and its next try fetches its reply.
func (p *retrier) takeVerdict(o *op, reply []byte) {
	p.endInquiry(o)
	switch {
	case command.SaysTokenUsed(reply):
		o.doubt.applied = true
	case saysUnused(reply) && o.doubt.behind:
		o.doubt = nil
		p.refuse(o, errBehind)
	case saysUnused(reply):
		o.doubt = nil
		p.renewToken(o)
	default:
		p.refuse(o, o.doubt.failure)
	}
}

// renewToken is for an op whose token an inquiry has spent.
func (p *retrier) renewToken(o *op) {
	p.uninsure(o)
	p.shared.tokens.settle(o.datedToken)
	o.datedToken = 0
	body := command.Rewrite(o.body, func(args command.Args) command.Args { return p.shared.insure(o, args) })
	p.charge(len(body) - len(o.body))
	o.body = body
}

// endInquiry gives an op its own body back.
func (p *retrier) endInquiry(o *op) {
	if o.inquiring() {
		p.charge(-len(o.body))
		o.body, o.doubt.body = o.doubt.body, nil
	}
}
