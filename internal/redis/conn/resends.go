package conn

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// No client says what its timeout is, so a pipeline may outlast it. Several libraries then close the connection, and send it all again.
// So a gateway remembers how a pipeline began whose client has left it after its hold. The next that begins with the same bytes does
// not run, and its writes get UNKNOWN. That is true of a resend, and of another caller's too.
// It is forgotten once one has had those replies, since a resend may be left in its turn.
//
// A patient write can outlast any timeout, alone or among other callers' commands. So if its client leaves while it may have applied,
// the write itself is remembered too, with its hidden token. The next equal write first asks the shard about that token. If the token
// is unused, the inquiry spends it, and the write runs. Otherwise it gets UNKNOWN: it may be another caller's, so the first reply is not its own.
// A short pipeline whose writes are all patient is judged write by write, so that the resend of one that has not applied still runs.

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
	// came is no later than the arrival of its first input.
	came time.Duration
	// began leaves out the long waits that its client has asked for. One is under way since waitsSince, unless that is zero.
	began, waitsSince time.Duration
	// exposed means that one of its writes would apply again, and is not among answered.
	exposed bool
	// answered has the identities of its patient writes that are answered, and may have applied.
	answered []uint64
	// resent means that it is taken for one that was left, and has yet to be answered.
	resent bool
	// mayBeLeft means that it is remembered only because its input has ended.
	mayBeLeft bool
	// long means that its opening has all of openingBytes, and announced that other gateways were told of it: see notices.go.
	long, announced bool
	// signature is zero until a long one's first command has been taken, and then is a digest of that command too.
	signature uint64
	// wordDue is how long it waits to hear whether it is the resend of another gateway's.
	wordDue time.Duration
}

// beginVolley takes the first input of one.
func (c *session) beginVolley(input []byte) {
	p, first := c.pipe, input[:min(len(input), openingBytes)]
	opening := xxhash.Sum64(first) + 3*xxhash.Sum64String(c.login.user.Name) + uint64(c.tx.db)
	p.volley.withdraw(c.shared)
	came := min(p.now, p.in.earliest)
	p.volley = volley{opening: opening, came: came, began: came, answered: p.volley.answered[:0]}
	v := &p.volley
	v.long = len(first) == openingBytes
	v.resent = c.shared.abandoned.find(opening, p.now, false)
	if v.resent {
		p.bans.addResent()
	}
}

// mostAnswered bounds volley.answered.
const mostAnswered = 64

// noteAnswered is for a patient write that may have applied.
func (v *volley) noteAnswered(identity uint64) {
	if len(v.answered) < mostAnswered {
		v.answered = append(v.answered, identity)
	} else {
		v.exposed = true
	}
}

// digestOf stands for one of its answered writes. Only a resend of the whole volley repeats that, since its client may have the reply.
func (v *volley) digestOf(identity uint64) uint64 { return v.opening*spreading + identity }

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
		p.shared.abandoned.find(v.signature, p.now, v.signature != 0)
	}
}

// submitUnlessResent is submit for the op of a client's command or transaction. A resend has the same identity.
func (c *session) submitUnlessResent(o op, args, identity command.Args, then func()) {
	p := c.pipe
	// If such a resend got UNKNOWN, Sidekiq would add the job once more, with that error in it.
	addsOnce := c.addsJobs && command.AddsJobsOnce(args)
	repeatsHarm := o.write && !addsOnce && !command.HasToken(args)
	if !repeatsHarm || !c.patient {
		p.volley.exposed = p.volley.exposed || repeatsHarm
		c.submit(o, args, then)
		return
	}
	o.identity = xxhash.Sum64(command.Append([]byte(c.login.user.Name), c.tx.db.In(identity)...))
	digest := p.volley.digestOf(o.identity)
	if !c.shared.abandoned.find(digest, p.now, false) {
		digest = o.identity
	}
	if !c.shared.abandoned.find(digest, p.now, false) {
		c.submit(o, args, then)
		return
	}
	first, found := c.shared.abandoned.findToken(digest, p.now, !p.host.Traffic().Closed) // unless this resend has been left too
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

// submitIfUnused has a resend run only if the first write has not applied, and now never will. See inquiry.go.
func (c *session) submitIfUnused(first sentToken, resend op, args command.Args, then func()) {
	key := command.TokenKey(args)
	unused := false
	inquiry := op{
		hash: cluster.Hash(key), write: true, recorded: true, mayWait: true,
		identity: resend.identity, token: first, // so that it is remembered again, if this client leaves too
		tokenLife: command.HiddenTokenLife, doubt: &doubt{failure: errResent, until: first.keptUntil},
		mutes: func(reply []byte) bool {
			unused = saysUnused(reply)
			return true
		},
	}
	c.enqueueWords(inquiry, c.shared.inquiry(first, key), func() {
		if !unused {
			resend.refusal = errResent
		}
		c.submit(resend, args, then)
	})
}

// noteEnd is for an end of the input that is taken for a half-close. If it is a timeout after all, the resend may come before the reset does.
func (v *volley) noteEnd(p *pipeline) {
	if p.now-v.began > stallTime && !p.caughtUp() {
		v.mayBeLeft = true
		p.shared.abandoned.add(v.opening, sentToken{}, p.now, resendTime)
	}
}

// noteAlive is for when such a client has turned out to read on.
func (v *volley) noteAlive(p *pipeline) {
	if v.mayBeLeft {
		v.mayBeLeft = false
		p.shared.abandoned.find(v.opening, p.now, true)
	}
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
	switch {
	case p.company <= 1 || p.caughtUp():
	case v.exposed:
		v.noteLeft(p, life)
	default:
		for _, identity := range v.answered {
			p.shared.abandoned.add(v.digestOf(identity), sentToken{}, p.now, life)
		}
	}
	p.leaveOrphans(v.came) // a pause of the gateway may have hidden the close since
	together := new(leftTogether)
	for o := range p.ops.Iter() {
		if o.identity == 0 || o.answered() || (o.batch == nil && o.doubt == nil) {
			continue
		}
		if o.recorded { // an inquiry. The writes behind it have not been read, so nothing else would remember them anew
			p.shared.abandoned.renew(o.token.with, p.now, life)
		} else {
			if o.insured && o.datedToken != 0 {
				o.token.keptUntil = p.now + doubtfulFor
			}
			o.token.with, together.digests = together, append(together.digests, o.identity)
		}
		p.shared.abandoned.add(o.identity, o.token, p.now, life)
	}
}

// owesPatientReply reports whether a patient command is unanswered, if only behind an ordinary one.
func (p *pipeline) owesPatientReply() bool {
	return p.ops.Index(func(o *op) bool { return o.patient && !o.answered() }) >= 0
}

// caughtUp reports whether all input so far is answered.
func (p *pipeline) caughtUp() bool { return p.ops.Len() == 0 && !p.in.stalled && !p.in.pending() }
