package detsim

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

var (
	waiterSeeds = flag.Uint64("waiter-seeds", 0, "play so many seeds of TestWaitersAndSubscribersUnderFaults")
	waiterTrace = flag.Bool("waiter-trace", false, "trace them")
)

// Consumers and subscribers on real connections go through a seed's faults. In every third, no wake-up arrives.
func TestWaitersAndSubscribersUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range max(*waiterSeeds, 3*seeds(10)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &depot{world: newWorld(seed, traced()), fronts: map[*process]*front{}, deaf: seed%3 == 2}
			s.judged(t, s.play)
			t.Logf("%d jobs, %d messages heard", len(s.jobs), s.heard)
		})
	}
}

// depot is a run with queues and channels.
type depot struct {
	*world
	fronts  map[*process]*front
	callers []*caller
	// deaf means that the gateways get no wake-up. Producers end once quiet, and all others once closed.
	deaf, quiet, closed bool
	// struck, if not nil, is called as the faults begin.
	struck func()

	jobs        []*sent
	moves       []*move
	channels    []*channel
	subscribers []*subscriber
	heard       int
}

var depotQueues = []string{"{mail}jobs", "orders"}

// judged reports a broken check, unless an operator has recovered a shard without all its writes.
func (s *depot) judged(t *testing.T, play func()) {
	if *waiterTrace {
		s.trace = Trace{To: t.Output(), Messages: true}
	}
	defer func() {
		if cause := recover(); cause != nil && s.reached["state: recovery that warns of loss"] == 0 {
			f := asFailure(cause)
			t.Errorf("%s: %s\nat %v of %v", f.Check, f.Detail, s.now, &s.setup)
		}
	}()
	play()
}

func (s *depot) play() {
	if s.setup = s.drawSetup(); s.setup.profile == beyond {
		s.setup.profile = mixed
	}
	s.found()
	s.startTraffic()
	s.startCrossTraffic()
	for i, queue := range depotQueues {
		s.produce(s.newCaller(i), queue)
		for n := range 4 {
			s.consume(s.newCaller(n), queue, n >= 2)
		}
	}
	s.startChannels()
	events := s.startEvents()
	s.splits.left = 6
	if s.struck != nil {
		s.struck()
	}
	s.strike()
	s.heal()
	s.quiet = true
	s.pass(2 * hold)
	s.checkJobs()
	s.checkMessages()
	events.check()
	s.checkPromptness()
	events.checkPromptness()
	s.closed = true
	for _, c := range s.callers {
		c.hangUp()
	}
	s.awaitStandbys()
	s.awaitEmptyQueues()
	for _, g := range s.gateways {
		if f := s.fronts[g.process]; f != nil && !s.await(hold, func() bool { return !f.shared.Listening() }) {
			fail("a gateway without subscribers still listens", "%s", g.name)
		}
	}
}

// deafRouter loses every reply to a watch after the first.
type deafRouter struct {
	logic
	answered map[uint64]bool
}

func (r deafRouter) Receive(f *wire.Frame) {
	f.Replies = slices.DeleteFunc(f.Replies, func(reply wire.Reply) bool {
		late := r.answered[reply.Seq]
		r.answered[reply.Seq] = late || reply.Status == wire.OK
		return late
	})
	r.logic.Receive(f)
}

// caller is an application's connection, which it opens again when that breaks.
type caller struct {
	*depot
	gateway *gateway
	socket  *socket
	// then gets the last of the replies that are due.
	due  int
	then func(resp.Value)
	// pushed gets what comes while none is.
	pushed func(resp.Value)
}

var connectionLost = resp.Value{Kind: resp.Failure, Text: []byte("LOST")}

func (s *depot) newCaller(n int) *caller {
	c := &caller{depot: s, gateway: s.gateways[n%gateways]}
	s.callers = append(s.callers, c)
	c.watchSocket()
	return c
}

func (c *caller) watchSocket() {
	if c.socket != nil && c.socket.broken() {
		if c.socket.front.p.alive() && c.now < topiclog.MessageLife {
			fail("a gateway closed a connection", "%s, subscribed: %t", c.gateway.name, c.pushed != nil)
		}
		if c.hangUp(); c.pushed != nil {
			c.pushed(connectionLost)
		}
	}
	if !c.closed {
		c.after(200*time.Millisecond, c.watchSocket)
	}
}

func (c *caller) hangUp() {
	if c.socket != nil {
		c.socket.close()
	}
	if c.socket = nil; c.due > 0 {
		c.due = 0
		c.then(connectionLost)
	}
}

// do sends commands that are parted by semicolons.
func (c *caller) do(commands string, then func(resp.Value)) {
	g := c.gateway
	switch {
	case c.closed:
		return
	case c.socket == nil && !g.listens():
		c.after(100*time.Millisecond, func() { c.do(commands, then) })
		return
	case c.socket == nil:
		if c.fronts[g.process] == nil {
			if c.fronts[g.process] = newFront(g); c.deaf {
				g.process.logic = deafRouter{g.router, map[uint64]bool{}}
			}
		}
		c.traffic.clock++
		c.socket = c.fronts[g.process].dial(c.traffic.clock, c.hear)
	}
	c.tracef(&g.host, 0, "connection %d sends %s", slices.Index(c.callers, c), commands)
	for command := range strings.SplitSeq(commands, ";") {
		c.socket.send(strings.Fields(command))
		c.due, c.then = c.due+1, then
	}
}

func (c *caller) hear(v resp.Value) {
	c.tracef(&c.gateway.host, 0, "connection %d gets %v", slices.Index(c.callers, c), v)
	if c.due == 0 || (len(v.Items) > 0 && strings.HasSuffix(string(v.Items[0].Text), "message")) {
		c.pushed(v)
	} else if c.due--; c.due == 0 {
		c.then(v)
	}
}

// ask repeats a command until it is answered, and returns the words of its reply.
func (s *depot) ask(command string) (words []string) {
	c := s.newCaller(0)
	defer c.hangUp()
	var try func()
	try = func() {
		c.do(command, func(v resp.Value) {
			if v.Err() == nil {
				words = appendWords([]string{}, v)
			} else {
				s.after(300*time.Millisecond, try)
			}
		})
	}
	if try(); !s.await(4*hold, func() bool { return words != nil }) {
		fail("a healthy cluster does not answer", "%s", command)
	}
	return words
}

// sent is a numbered job or message.
type sent struct {
	at time.Duration
	// It is neither saved nor refused while its outcome is unknown.
	saved, refused bool
	taken          bool
}

func (s *sent) answer(v resp.Value) {
	s.saved, s.refused = v.Err() == nil, strings.HasPrefix(string(v.Text), "NOTAPPLIED")
	if v.Err() != nil && !s.refused && !strings.HasPrefix(string(v.Text), "UNKNOWN") && string(v.Text) != "LOST" {
		fail("a command got an unexpected error", "%v", v)
	}
}

// soon does something after a pause, which comes in bursts.
func (s *depot) soon(do func()) {
	s.after(s.between(0, pick(s.world, time.Millisecond, 50*time.Millisecond, time.Second)), func() {
		if s.traffic.resting {
			s.soon(do)
		} else {
			do()
		}
	})
}

func (s *depot) push(c *caller, queue string, then func()) *sent {
	job := &sent{at: s.now}
	s.jobs = append(s.jobs, job)
	c.do(fmt.Sprint("lpush ", queue, " ", len(s.jobs)-1), func(v resp.Value) { job.answer(v); then() })
	return job
}

func (s *depot) produce(c *caller, queue string) {
	s.soon(func() {
		if !s.quiet {
			s.push(c, queue, func() { s.produce(c, queue) })
		}
	})
}

// move is one BLMOVE, whose destination is its own unless it is known to have taken a job.
type move struct {
	sent
	destination string
	// got are the jobs that its consumer has been told of there.
	got []string
}

// consume takes jobs. A restless consumer has timeouts, and closes its connection now and then.
func (s *depot) consume(c *caller, queue string, restless bool) {
	var next func()
	var m *move
	next = func() {
		if restless && s.quiet {
			return
		} else if m == nil || (!m.saved && !m.refused) {
			m = &move{destination: fmt.Sprint("{mail}", len(s.moves))} // so the second queue's cross tags
			s.moves = append(s.moves, m)
		}
		timeout, began := "0", s.now
		if m.sent = (sent{at: began}); restless {
			timeout = pick(s.world, "0.001", "0.1", "1")
			s.after(s.between(0, 3*time.Second), func() {
				if m.at == began && c.due > 0 {
					c.hangUp()
				}
			})
		}
		c.do(fmt.Sprint("blmove ", queue, " ", m.destination, " right right ", timeout), func(v resp.Value) {
			if m.answer(v); v.Kind == resp.Bulk {
				m.got = append(m.got, string(v.Text))
				s.take(string(v.Text))
			} else if v.Kind == resp.Nil && !restless {
				fail("a wait without a timeout ended", "%s", m.destination)
			}
			s.soon(next)
		})
	}
	next()
}

func (s *depot) take(number string) {
	n, _ := strconv.Atoi(number)
	if job := s.jobs[n]; job.taken || job.refused {
		fail("a job was taken twice, or after its refusal", "job %d", n)
	}
	s.jobs[n].taken = true
}

// checkJobs requires that the waiters empty the queues, and that only a BLMOVE without an answer has taken a job unseen.
func (s *depot) checkJobs() {
	for _, queue := range depotQueues {
		for left, since := "", s.now; left != "0"; s.pass(time.Second) {
			if now := s.ask("llen " + queue)[0]; now != left {
				left, since = now, s.now
			} else if s.now-since > 2*wire.WatchLife+time.Second {
				fail("jobs are left while consumers wait", "%s has %s", queue, left)
			}
		}
	}
	for _, m := range s.moves {
		has, unseen := s.ask("lrange "+m.destination+" 0 -1"), 1
		if m.saved || m.refused {
			unseen = 0
		}
		if len(has) < len(m.got) || len(has) > len(m.got)+unseen || !slices.Equal(has[:len(m.got)], m.got) {
			fail("a consumer has other jobs than it was told of", "%s has %v, not %v", m.destination, has, m.got)
		}
		for _, job := range has[len(m.got):] {
			s.take(job)
		}
	}
	if n := slices.IndexFunc(s.jobs, func(job *sent) bool { return job.saved && !job.taken }); n >= 0 {
		fail("a job was lost", "job %d", n)
	}
}

// checkPromptness requires that in the calm a job wakes its consumer.
func (s *depot) checkPromptness() {
	if s.deaf {
		return
	}
	c, slow := s.newCaller(0), 0
	for range 8 {
		s.pass(time.Second + s.between(0, wire.WatchLife))
		var savedAt time.Duration
		job := s.push(c, depotQueues[0], func() { savedAt = s.now })
		if s.await(2*hold, func() bool { return savedAt != 0 && job.taken }); s.now-savedAt > 300*time.Millisecond {
			slow++
		}
	}
	if slow > 1 { // a move may have met one
		fail("consumers are woken late", "%d of 8 jobs", slow)
	}
}

// channel has one publisher, which numbers its messages, and pushes each on a list in the same transaction.
type channel struct {
	name, publish string
	messages      []*sent
}

// subscriber is one subscription, from its confirmation.
type subscriber struct {
	// answered counts the messages that were before its SUBSCRIBE.
	answered int
	channel  *channel
	// until is when it asked to unsubscribe, or zero. Lost means that its connection broke.
	from, until time.Duration
	lost        bool
	// got has the messages, and on their channels.
	got, on []string
}

func (s *depot) startChannels() {
	s.channels = []*channel{
		{name: "news:a", publish: "multi;rpush @:log #;publish @ #;exec"},
		{name: "news:b", publish: "eval redis.call('rpush',KEYS[1],#)redis.call('publish','@',#) 1 @:log"},
		{name: "{c}", publish: "multi;rpush @:log #;spublish @ #;exec"},
	}
	for i, ch := range s.channels {
		s.publish(s.newCaller(i), ch)
		for n, topic := range [][]string{{"subscribe news:a", "psubscribe n*a", "subscribe news:a"}, {"psubscribe *:b", "subscribe news:b", "subscribe news:b"}, {"ssubscribe {c}", "ssubscribe {c}", "ssubscribe {c}"}}[i] {
			s.subscribe(s.newCaller(n), ch, topic, n == 2)
		}
	}
}

func (s *depot) publish(c *caller, ch *channel) {
	s.soon(func() {
		if !s.quiet {
			m := &sent{at: s.now}
			commands := strings.NewReplacer("@", ch.name, "#", fmt.Sprint(len(ch.messages))).Replace(ch.publish)
			ch.messages = append(ch.messages, m)
			c.do(commands, func(v resp.Value) { m.answer(v); s.publish(c, ch) })
		}
	})
}

// subscribe keeps a subscription. A restless one ends and begins again.
func (s *depot) subscribe(c *caller, ch *channel, command string, restless bool) {
	sub := &subscriber{channel: ch, answered: len(ch.messages) - 1} // the last may be under way
	again := func(v resp.Value) {
		if c.pushed = nil; v.Err() != nil && string(v.Text) != "LOST" {
			fail("a command got an unexpected error", "%s: %v", command, v)
		}
		sub.lost = v.Err() != nil
		s.soon(func() { s.subscribe(c, ch, command, restless) })
	}
	c.do(command, func(v resp.Value) {
		if v.Err() != nil {
			again(v)
			return
		}
		sub.from, s.subscribers = s.now, append(s.subscribers, sub)
		c.pushed = func(v resp.Value) {
			if v.Err() != nil {
				again(v)
			} else {
				sub.on = append(sub.on, string(v.Items[len(v.Items)-2].Text))
				sub.got, s.heard = append(sub.got, string(v.Items[len(v.Items)-1].Text)), s.heard+1
			}
		}
		s.soon(func() {
			if restless && !sub.lost && !s.quiet {
				sub.until = s.now
				c.do(strings.Replace(command, "subscribe", "unsubscribe", 1), again)
			}
		})
	})
}

// checkMessages requires that each subscriber got an unbroken part of its channel's list, with all that was published in its time.
func (s *depot) checkMessages() {
	s.pass(2 * wire.WatchLife)
	for _, ch := range s.channels {
		saved := s.ask("lrange " + ch.name + ":log 0 -1")
		for _, sub := range s.subscribers {
			if sub.channel != ch {
				continue
			}
			if all, part := " "+strings.Join(saved, " ")+" ", " "+strings.Join(sub.got, " ")+" "; len(sub.got) > 0 && !strings.Contains(all, part) {
				fail("a subscriber got other messages than were saved", "%s: %v of %v", ch.name, sub.got, saved)
			}
			for n, m := range ch.messages {
				if n < sub.answered && m.saved && slices.Contains(sub.got, fmt.Sprint(n)) {
					fail("a subscriber got a message from before its SUBSCRIBE", "%s: %d is in %v", ch.name, n, sub.got)
				}
				ended := sub.until != 0 && (n+1 == len(ch.messages) || ch.messages[n+1].at > sub.until)
				if m.saved && m.at > sub.from && !ended && !sub.lost && !slices.Contains(sub.got, fmt.Sprint(n)) {
					fail("a subscriber missed a message", "%s: %d is not in %v", ch.name, n, sub.got)
				}
			}
		}
	}
}
