package conn

import "time"

// A gateway that stands still sounds no client, and its machine may lose a close. So may a network that is cut.
// Afterwards a client that waits looks like one that has
// gone on elsewhere. Ordinary writes are then refused. Patient writes wait, and their client is sounded, until its kernel would have sent the close again.
// Since that doubles its waits, it does so within the length of the pause, and once more within three times that.

// A kernel's first wait before it sends again is under firstResend, and none is over longestResend.
const firstResend, longestResend = time.Second, 2 * time.Minute

// pause is the last time in which a close could have been lost.
type pause struct {
	began, ended time.Duration
	// resentBy is when that close would have come again. trustAt allows for the loss of that one too.
	resentBy, trustAt time.Duration
}

// resendAfter returns when a close that was last sent at some time has been sent again.
func (p *pause) resendAfter(sent time.Duration) time.Duration {
	return sent + min(sent-p.began+firstResend, longestResend)
}

// note takes in another. One that may have swallowed what was resent for the last continues that.
func (p *pause) note(began, now time.Duration) {
	switch {
	case began >= min(p.trustAt, p.resentBy) || began < p.began:
		p.began = began
		p.resentBy = p.resendAfter(now)
	case now-p.ended < FreshFor: // it is the last one, seen in another way
		return
	default:
		// Either it has swallowed one resend, which was due by resentBy, or the wait before the last that it has swallowed lay within it.
		afterOne := p.resendAfter(min(p.resentBy, now))
		afterSeveral := now + 2*(now-began) + firstResend
		p.resentBy = min(max(afterOne, afterSeveral), p.resendAfter(now))
	}
	p.ended = now
	p.trustAt = max(p.trustAt, p.resendAfter(p.resentBy))
}

func (p *pause) hidesClose(now time.Duration) bool { return now < p.trustAt }

// noteInput takes in when input last reached the socket. If that was since the pause, a close is right behind it. Idle means that nothing older waits.
func (p *pause) noteInput(at time.Duration, idle bool) {
	switch {
	case at <= p.ended-firstResend: // the kernel's times are coarse
	case idle:
		p.trustAt = 0
	default:
		p.trustAt = min(p.trustAt, at+longestSilence)
	}
}

// noteStale takes in that the input so far has waited for some time, which is longer than its hold.
func (p *pipeline) noteStale(age time.Duration) {
	p.bans.addStale()
	p.retries.pause.note(p.now-age, p.now)
}

// readClock brings the turn's time up to date. If the gateway has stood still within the turn, the input so far is stale.
func (p *pipeline) readClock() {
	began := p.now
	p.now = p.shared.Mono()
	if p.now-began > p.shared.WriteHold {
		p.noteStale(p.now - began)
		p.refuseStale()
	}
}

// beginTurn sets the turn's time. A connection that has a command waiting has a turn every watchEvery, so a long gap shows that the gateway has stood still.
func (p *pipeline) beginTurn() {
	last := p.now
	p.now = p.shared.Mono()
	gap := p.now - last
	if gap > longestSilence && p.retries.watching() {
		p.retries.pause.note(last, p.now)
	}
	if gap > p.shared.WriteHold+watchEvery && p.ops.Len() > 0 {
		p.refuseStale()
	}
}

// watchWake returns when a connection needs a turn only so that beginTurn can tell a pause. A lone write in flight needs none, since it has its deadline.
func (p *pipeline) watchWake() time.Duration {
	if p.retries.stopSounding != nil && !p.hungUp {
		return max(p.retries.listenAt, p.now+time.Millisecond)
	}
	if p.retries.watching() || (p.haste.writing && p.ops.Len() > 0 && (p.ops.Len() > 1 || len(p.running) == 0)) {
		return p.now + watchEvery
	}
	return Never
}

// refuseStale is for a gateway that has stood still for a hold. No ordinary write that it has read so far is sent from now on.
func (p *pipeline) refuseStale() {
	p.stoodStillAt = p.now
	p.refuseLate()
	p.advance()
}
