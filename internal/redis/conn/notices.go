package conn

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// A long pipeline can outlast its client's timeout with no fault, and behind a balancer its resend reaches another gateway.
// That one must know it for a resend too (resends.go), and it comes sooner than any message about the close could. So:
//
//  1. Shortly before its hold is over, a long volley with writes is announced to the other gateways.
//  2. They are told when it has ended, and whether its client has left it.
//  3. A volley that begins like an announced one waits a moment for such word, before any of it runs.
//
// Word that is lost or late only lets a resend run, as it would on Valkey.

const (
	// announcedFor is how long other gateways remember an announcement whose end they do not hear of.
	announcedFor = time.Minute
	// wordWait is how long a volley waits to hear that the one like it was left, and wordPoll how often it looks.
	wordWait, wordPoll = 250 * time.Millisecond, 5 * time.Millisecond
	// noticesApart is the least time between two of a gateway's messages, each of which has up to mostNotices signatures of each kind.
	noticesApart, mostNotices = 50 * time.Millisecond, 1024

	noticeCommand = "_volleys"
	digestBytes   = 8
)

// notices are the signatures of volleys that the other gateways have yet to be told of. It is safe for concurrent use.
type notices struct {
	mu                sync.Mutex
	slow, left, ended []byte
	sending           bool
}

// tellOthers adds a signature to one of those lists, and has them sent.
func (s *Shared) tellOthers(list *[]byte, signature uint64) {
	n := &s.notices
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.AskOthers == nil || len(*list) == mostNotices*digestBytes {
		return
	}
	*list = binary.BigEndian.AppendUint64(*list, signature)
	if !n.sending {
		n.sending = true
		s.After(0, s.sendNotices)
	}
}

func (s *Shared) sendNotices() {
	n := &s.notices
	n.mu.Lock()
	message := command.Args{[]byte(noticeCommand), n.slow, n.left, n.ended}
	n.sending = len(n.slow)+len(n.left)+len(n.ended) > 0
	n.slow, n.left, n.ended = nil, nil, nil
	sending := n.sending
	n.mu.Unlock()
	if sending {
		_, _ = s.AskOthers(message)
		s.After(noticesApart, s.sendNotices)
	}
}

// takeNotices handles another gateway's message. Its reply is a count, so that a repeat of the message is not handled again.
func (s *Shared) takeNotices(args command.Args) ([]byte, error) {
	if len(args) != 4 {
		return nil, command.ErrSyntax
	}
	now := s.Mono()
	for _, signature := range signaturesIn(args[1]) {
		s.announced.add(signature, sentToken{}, now, announcedFor)
	}
	for _, signature := range signaturesIn(args[2]) {
		s.abandoned.add(signature, sentToken{}, now, resendTime)
	}
	for _, signature := range signaturesIn(args[3]) {
		s.announced.find(signature, now, true)
	}
	return resp.AppendInt(nil, 0), nil
}

func signaturesIn(list []byte) (signatures []uint64) {
	for ; len(list) >= digestBytes; list = list[digestBytes:] {
		signatures = append(signatures, binary.BigEndian.Uint64(list))
	}
	return signatures
}

// announce is for the end of each turn.
func (v *volley) announce(p *pipeline) {
	if v.signature == 0 || !v.exposed {
		return
	}
	s := p.shared
	switch {
	case p.hungUp || p.caughtUp():
		v.withdraw(s)
	case !v.announced && p.company > 1 && p.now-v.began > s.WriteHold-watchEvery:
		v.announced = true
		s.tellOthers(&s.notices.slow, v.signature)
	}
}

// withdraw is for a volley that has ended.
func (v *volley) withdraw(s *Shared) {
	if v.announced {
		v.announced = false
		s.tellOthers(&s.notices.ended, v.signature)
	}
}

// noteLeft has the volley remembered, so that its resend does not run.
func (v *volley) noteLeft(p *pipeline, life time.Duration) {
	s := p.shared
	s.abandoned.add(v.opening, sentToken{}, p.now, life)
	if v.announced {
		s.tellOthers(&s.notices.left, v.signature)
	}
}

// sign takes the first command of a long volley, and reports whether the volley may be the resend of another gateway's.
// The opening alone may be no more than the source of a script that many callers send.
func (v *volley) sign(p *pipeline, first command.Args) bool {
	const mostWords, endBytes = 64, 256
	v.signature = v.opening
	for _, word := range first[:min(len(first), mostWords)] {
		v.signature = v.signature*spreading + xxhash.Sum64(word[max(len(word)-endBytes, 0):])
	}
	v.signature |= 1
	v.wordDue = p.now + wordWait
	s := p.shared
	return !v.resent && (s.announced.find(v.signature, p.now, false) || s.abandoned.find(v.signature, p.now, false))
}

// awaitWord goes on with the first command of a volley that is like an announced one.
func (c *session) awaitWord(then func()) {
	p, v := c.pipe, &c.pipe.volley
	v.resent = c.shared.abandoned.find(v.signature, p.now, false)
	if v.resent {
		p.bans.addResent()
	}
	if v.resent || p.now >= v.wordDue || p.dismissed() {
		then()
		return
	}
	next := p.now + wordPoll
	c.pausedUntil = next
	c.await(func() bool { return p.now >= next }, func() { c.awaitWord(then) })
}
