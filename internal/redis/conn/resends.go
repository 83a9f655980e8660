package conn

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// No client says what its timeout is, so a pipeline may outlast it. Several libraries then close the connection, and send it all again.
// So a gateway remembers how a pipeline began whose client has left it after its hold. The next that begins with the same bytes does
// not run, and its writes get UNKNOWN. That is true of a resend, and of another caller's too.
// It is forgotten once one has had those replies, since a resend may be left in its turn.
//
// A patient write can outlast any timeout, alone or among other callers' commands. So if its client leaves while it may have applied,
// the write itself is remembered too, and the next equal write gets UNKNOWN. If it is sure not to have applied, its resend waits in its place.

const (
	// openingBytes of a pipeline come in its first packet.
	openingBytes = 1 << 10
	// resendTime outlasts the pause of a library that sends again.
	resendTime = 2 * time.Second
	// patientResendTime outlasts the later and longer pauses, in an outage that needs several resends.
	patientResendTime = 12 * time.Second
	// mostAbandoned bounds those that are remembered.
	mostAbandoned = 1 << 12
)

// opening tells one pipeline from most others. A patient write's has no bytes, and its identity as the digest.
type opening struct {
	user   string
	db     command.DB
	bytes  int
	digest uint64
}

// volley is what a client has sent since it last had all its replies.
type volley struct {
	opening
	// began leaves out the long waits that its client has asked for. One is under way since waitsSince, unless that is zero.
	began, waitsSince time.Duration
	// exposed means that one of its writes would apply again.
	exposed bool
	// resent means that it is taken for one that was left, and has yet to be answered.
	resent bool
}

// abandoned are the volleys that may be sent again. It is safe for concurrent use.
type abandoned struct {
	// until is when the last is forgotten.
	until atomic.Int64
	mu    sync.Mutex
	left  []leftVolley
}

type leftVolley struct {
	opening
	until time.Duration
}

func (a *abandoned) add(o opening, now, life time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.left) > 0 && (len(a.left) >= mostAbandoned || now >= a.left[0].until) {
		a.left = a.left[1:]
	}
	a.left = append(a.left, leftVolley{o, now + life})
	a.until.Store(max(a.until.Load(), int64(now+life)))
}

// find reports whether a volley with some opening was left just now, and may forget that one.
func (a *abandoned) find(o opening, now time.Duration, forget bool) bool {
	if int64(now) >= a.until.Load() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	i := slices.IndexFunc(a.left, func(v leftVolley) bool { return v.opening == o && now < v.until })
	if i >= 0 && forget {
		a.left = slices.Delete(a.left, i, i+1)
	}
	return i >= 0
}

// beginVolley takes the first input of one.
func (c *session) beginVolley(input []byte) {
	p, first := c.pipe, input[:min(len(input), openingBytes)]
	p.volley = volley{opening: opening{c.login.user.Name, c.tx.db, len(first), xxhash.Sum64(first)}, began: p.now}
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

// guardResend is for the op of a client's command or transaction. It refuses a patient write that repeats one which was left.
// A resend has the same identity.
func (c *session) guardResend(o *op, args, identity command.Args) {
	p := c.pipe
	if !o.write || command.HasToken(args) {
		return
	} else if !c.patient {
		p.volley.exposed = true
		return
	}
	o.identity = xxhash.Sum64(command.Append([]byte(c.login.user.Name), c.tx.db.In(identity)...))
	write := opening{digest: o.identity}
	if c.shared.abandoned.find(write, p.now, false) {
		o.refusal = errResent
		c.shared.abandoned.find(write, p.now, !p.host.Traffic().Closed) // unless this resend has been left too
	}
}

// leave is for when the client has closed. One that closes at once has not timed out.
func (v *volley) leave(p *pipeline) {
	timeout, life := p.shared.WriteHold, resendTime
	if p.retries.watching() {
		timeout, life = stallTime, patientResendTime
	}
	if cmp.Or(v.waitsSince, p.now)-v.began <= timeout {
		return
	}
	if v.exposed && p.company > 1 && !p.caughtUp() {
		p.shared.abandoned.add(v.opening, p.now, life)
	}
	for o := range p.ops.Iter() {
		if o.identity != 0 && !o.answered() && (o.batch != nil || o.doubt != nil) {
			p.shared.abandoned.add(opening{digest: o.identity}, p.now, life)
		}
	}
}

// caughtUp reports whether all input so far is answered.
func (p *pipeline) caughtUp() bool { return p.ops.Len() == 0 && !p.in.stalled && !p.in.pending() }
