package conn

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// No client says what its timeout is, so a pipeline may outlast it. Several libraries then close the connection, and send it all again.
// So a gateway remembers how a pipeline began whose client has left it after its hold. The next that begins with the same bytes does
// not run, and its writes get UNKNOWN. That is true of a resend, and of another caller's too.
// It is forgotten once one has had those replies, since a resend may be left in its turn.
//
// A patient write can outlast any timeout, alone or among other callers' commands. So if its client leaves while it may have applied,
// the write itself is remembered too, with its hidden token. The next equal write first asks the shard about that token. If the token
// is unused, the question spends it, and the write runs. Otherwise it gets UNKNOWN: it may be another caller's, so the first reply is not its own.

const (
	// openingBytes of a pipeline come in its first packet.
	openingBytes = 1 << 10
	// resendTime outlasts the pause of a library that sends again.
	resendTime = 2 * time.Second
	// patientResendTime outlasts the later and longer pauses, in an outage that needs several resends.
	patientResendTime = 12 * time.Second
)

// volley is what a client has sent since it last had all its replies.
type volley struct {
	// opening is a digest of its user, database and first bytes, which tells it from most others.
	opening uint64
	// began leaves out the long waits that its client has asked for. One is under way since waitsSince, unless that is zero.
	began, waitsSince time.Duration
	// exposed means that one of its writes would apply again.
	exposed bool
	// resent means that it is taken for one that was left, and has yet to be answered.
	resent bool
}

// beginVolley takes the first input of one.
func (c *session) beginVolley(input []byte) {
	p, first := c.pipe, input[:min(len(input), openingBytes)]
	opening := xxhash.Sum64(first) + 3*xxhash.Sum64String(c.login.user.Name) + uint64(c.tx.db)
	p.volley = volley{opening: opening, began: min(p.now, p.in.earliest)}
	if p.volley.resent = c.shared.abandoned.find(p.volley.opening, p.now, false); p.volley.resent {
		p.bans.addResent()
	}
}

// beginWait is for a command that blocks, with a timeout or zero. A client that asks for more than a hold has no shorter patience.
func (v *volley) beginWait(p *pipeline, timeout time.Duration) {
	if timeout == 0 || timeout > p.shared.WriteHold {
		v.waitsSince = p.now
	}
}

func (v *volley) endWait(now time.Duration) {
	v.began, v.waitsSince = v.began+now-cmp.Or(v.waitsSince, now), 0
}

// noteOutput is for when replies are about to be written.
func (v *volley) noteOutput(p *pipeline) {
	if v.resent && !p.hungUp && p.caughtUp() {
		v.resent = false
		p.shared.abandoned.find(v.opening, p.now, true)
	}
}

// sentToken is the dated token of a write that has been sent.
type sentToken struct {
	number uint64
	born   cluster.Millis
	// keptUntil is a time before which no shard forgets it, even if it is settled.
	keptUntil time.Duration
}

// submitUnlessResent is submit for the op of a client's command or transaction. A resend has the same identity.
func (c *session) submitUnlessResent(o op, args, identity command.Args, then func()) {
	p := c.pipe
	repeatsHarm := o.write && !command.HasToken(args)
	if !repeatsHarm || !c.patient {
		p.volley.exposed = p.volley.exposed || repeatsHarm
		c.submit(o, args, then)
		return
	}
	o.identity = xxhash.Sum64(command.Append([]byte(c.login.user.Name), c.tx.db.In(identity)...))
	if !c.shared.abandoned.find(o.identity, p.now, false) {
		c.submit(o, args, then)
		return
	}
	first, found := c.shared.abandoned.findToken(o.identity, p.now, !p.host.Traffic().Closed) // unless this resend has been left too
	switch {
	case !found: // another resend has just taken its place
	case p.now < first.keptUntil:
		c.submitIfUnused(first, o, args, then)
		return
	default:
		o.refusal = errResent
	}
	c.submit(o, args, then)
}

// submitIfUnused has a resend run only if the first write has not applied, and now never will. It asks that by a read
// with the first write's token. The read gets an error if that write has its record, and otherwise leaves a record of its own.
func (c *session) submitIfUnused(first sentToken, resend op, args command.Args, then func()) {
	key := command.TokenKey(args)
	once := command.HiddenOnce(c.shared.Session, first.number, first.born)
	unused := false
	question := op{
		hash: cluster.Hash(key), write: true, recorded: true, mayWait: true,
		identity: resend.identity, token: first, // so that it is remembered again, if this client leaves too
		tokenLife: command.HiddenTokenLife, doubt: &doubt{failure: errResent, until: first.keptUntil},
		mutes: func(reply []byte) bool {
			unused = len(reply) > 0 && resp.Kind(reply[0]) == resp.Integer
			return true
		},
	}
	c.enqueueWords(question, append(once, []byte("exists"), key), func() {
		if !unused {
			resend.refusal = errResent
		}
		c.submit(resend, args, then)
	})
}

// leave is for when the client has closed. One that closes at once has not timed out.
func (v *volley) leave(p *pipeline) {
	timeout, life := p.shared.WriteHold, resendTime
	if p.retries.watching() || p.owesPatientReply() {
		timeout, life = stallTime, patientResendTime
	}
	if cmp.Or(v.waitsSince, p.now)-v.began <= timeout {
		return
	}
	if v.exposed && p.company > 1 && !p.caughtUp() {
		p.shared.abandoned.add(v.opening, sentToken{}, p.now, life)
	}
	for o := range p.ops.Iter() {
		if o.identity != 0 && !o.answered() && (o.batch != nil || o.doubt != nil) {
			p.shared.abandoned.add(o.identity, o.token, p.now, life)
		}
	}
}

// owesPatientReply reports whether a patient command is unanswered, if only behind an ordinary one.
func (p *pipeline) owesPatientReply() bool {
	return p.ops.Index(func(o *op) bool { return o.patient && !o.answered() }) >= 0
}

// caughtUp reports whether all input so far is answered.
func (p *pipeline) caughtUp() bool { return p.ops.Len() == 0 && !p.in.stalled && !p.in.pending() }
