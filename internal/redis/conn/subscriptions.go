package conn

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/fifo"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/pubsub"
	"github.com/spotkv/spotkv/internal/redis/resp"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

// mailPause is how long a message waits to be written before it looks for memory again.
const mailPause = 10 * time.Millisecond

// topicBytes is about what a change takes for each topic, beyond its name.
const topicBytes = 32

// topicPrefixes begin the names of the commands and the messages of each kind of topic.
var topicPrefixes = [...]string{command.Channel: "", command.Pattern: "p", command.ShardChannel: "s"}

// changers change subscriptions. whileSubscribed are the commands that a subscriber may send in RESP2.
var (
	changers        = []string{"subscribe", "psubscribe", "ssubscribe", "unsubscribe", "punsubscribe", "sunsubscribe"}
	whileSubscribed = append([]string{"quit", "reset"}, changers...)
)

// mailbox is a connection's place in the hub. It has none until it first subscribes.
type mailbox struct {
	*pubsub.Subscriber
	// lookAt is when to look for memory again, or zero.
	lookAt time.Duration
	// changes are unanswered, oldest first.
	changes []change
	// stalled sums the long waits since the command in hand came, and the last of them ended at stalledUntil.
	stalled, stalledUntil time.Duration
}

// change is a command that changes subscriptions, and the memory that is counted for it.
type change struct {
	*pubsub.Change
	spec  *command.Spec
	bytes int
}

// onlyListens reports whether a command is one that a subscriber could not tell from a message.
func (c *session) onlyListens(spec *command.Spec) bool {
	return c.mailbox.Subscriber != nil && c.proto == resp.RESP2 && !slices.Contains(whileSubscribed, spec.Name) && c.mailbox.Subscribed()
}

func (c *session) answerListener(spec *command.Spec, args command.Args) error {
	if spec.Name != "ping" {
		return command.Errorf("Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", spec.Name)
	} else if len(args) > 2 {
		return command.ArityError(spec.Name)
	}
	c.reply(resp.AppendCommand(nil, []byte("pong"), slices.Concat(args[1:]...)))
	return nil
}

func topicsOf(kind command.TopicKind, names command.Args) (topics []command.Topic) {
	for _, name := range names {
		topics = append(topics, command.Topic{Kind: kind, Name: string(name)})
	}
	return topics
}

// subscribe returns SUBSCRIBE or one of its kin. It waits for as long as its shards do not serve, since several libraries would miss an error.
func subscribe(kind command.TopicKind) handler {
	return func(c *session, args command.Args) ([]byte, error) {
		if slices.ContainsFunc(args[1:], func(name []byte) bool {
			return len(name) >= command.MaxKeyBytes || (kind == command.Pattern && len(name) > command.MaxPatternBytes)
		}) {
			return nil, command.ErrTopicSize
		}
		c.withMailbox(func(m *mailbox) {
			var begun *pubsub.Change
			err := c.permit(command.Lookup(args[0]), args) // its rights may have changed while it waited
			if err == nil {
				begun, err = m.Subscribe(topicsOf(kind, args[1:]), c.subscribingSince())
			}
			if c.conclude(args, nil, err); err == nil {
				c.track(begun, args)
			}
		})
		return nil, nil
	}
}

// kernelTick is more than the error in Traffic.Quiet.
const kernelTick = 20 * time.Millisecond

// subscribingSince returns a time by which the command in hand had reached the socket, and those before it were answered.
// The kernel knows an earlier time than the read's if the gateway has stood still.
func (c *session) subscribingSince() time.Duration {
	quiet := c.pipe.host.Traffic().Quiet
	now := c.shared.Mono()
	arrived := min(c.came, now-quiet+kernelTick)
	return min(max(arrived, c.pipe.answeredAt+kernelTick), now)
}

// unsubscribe returns UNSUBSCRIBE or one of its kin. It waits likewise, since only its shards can say that no message is missing.
func unsubscribe(kind command.TopicKind) handler {
	return func(c *session, args command.Args) ([]byte, error) {
		c.withMailbox(func(m *mailbox) {
			if len(args) > 1 {
				c.removeTopics(topicsOf(kind, args[1:]), args)
				return
			}
			c.afterChanges(func() {
				if topics := m.Topics(kind); len(topics) > 0 {
					c.removeTopics(topics, args)
					return
				}
				none := c.proto.AppendNil(resp.AppendBulk(c.proto.AppendPush(nil, 3), topicPrefixes[kind]+"unsubscribe"))
				c.reply(resp.AppendInt(none, int64(m.Count(kind))))
			})
		})
		return nil, nil
	}
}

// removeTopics first waits for their events that are still on the way to an exchange, unless the connection ends.
func (c *session) removeTopics(topics []command.Topic, args command.Args) {
	m, came := &c.mailbox, c.shared.Mono()
	if !m.GetsEvents(topics) {
		c.track(m.Unsubscribe(topics), args)
		return
	}
	c.awaitShards(func() bool { return m.EventsSent(came) }, func() { c.track(m.Unsubscribe(topics), args) })
}

// withMailbox goes on once the earlier commands are answered, but for changes of subscriptions.
func (c *session) withMailbox(then func(*mailbox)) {
	if c.mailbox.Subscriber == nil {
		c.mailbox.Subscriber = c.shared.hub.NewSubscriber(c.pipe.host.Wake)
		c.relabel(func(l *labels) { l.subscriber = c.mailbox.Subscriber })
	}
	c.await(c.pipe.settled, func() { then(&c.mailbox) })
}

// changing reports whether a change of subscriptions is unanswered. Only another may then begin.
func (c *session) changing() bool { return len(c.mailbox.changes) > 0 }

// afterChanges goes on once the changes of subscriptions are answered.
func (c *session) afterChanges(then func()) {
	c.awaitShards(func() bool { return !c.changing() }, then)
}

// awaitShards is for every wait of a subscriber. It has no limit, unless the connection ends, and is part of the hold of the writes behind it.
func (c *session) awaitShards(ready func() bool, then func()) {
	since := max(c.began, c.mailbox.stalledUntil)
	c.await(func() bool { return c.pipe.dismissed() || ready() }, func() {
		if p, m := c.pipe, &c.mailbox; p.now-since >= min(stallTime, c.shared.WriteHold) {
			if m.stalled, m.stalledUntil = min(m.stalled+p.now-since, p.now-c.came), p.now; m.stalled > c.shared.WriteHold {
				c.began = p.now
				p.noteStale(m.stalled)
			} else {
				p.haste.stalledAt = p.now
			}
		}
		if ready() {
			then()
		} else {
			c.quitting = true
		}
	})
}

// track has the command in hand answered when its change is concluded.
func (c *session) track(begun *pubsub.Change, args command.Args) {
	next := change{Change: begun, spec: command.Lookup(args[0]), bytes: opBytes}
	for _, topic := range begun.Topics {
		next.bytes += topicBytes + len(topic.Name)
	}
	c.pipe.charge(next.bytes)
	c.mailbox.changes = append(c.mailbox.changes, next)
	c.confirm()
}

// confirm answers the changes of subscriptions whose turn has come, each ahead of any message that follows from it.
func (c *session) confirm() {
	for m := &c.mailbox; c.changing(); m.changes = fifo.Drop(m.changes, 1) {
		next := m.changes[0]
		counts, concluded, err := m.Conclude(next.Change)
		if !concluded {
			return
		}
		var reply []byte
		for i, count := range counts {
			reply = resp.AppendInt(appendBulks(c.proto.AppendPush(reply, 3), next.spec.Name, next.Topics[i].Name), int64(count))
		}
		c.pipe.charge(-next.bytes)
		if c.pipe.push(reply); err != nil {
			c.pipe.add(op{refusal: err, command: next.spec.Number})
			c.pipe.advance()
		}
	}
}

func (c *session) closeMailbox() {
	if c.mailbox.Subscriber == nil {
		return
	}
	c.mailbox.Close()
	for _, unanswered := range c.mailbox.changes {
		c.pipe.charge(-unanswered.bytes)
	}
	c.mailbox = mailbox{}
	c.relabel(func(l *labels) { l.subscriber = nil })
}

// deliver moves some messages to the output, once that is nearly written. Until then they share their memory with other subscribers'.
// It reports whether the connection must be closed.
func (c *session) deliver() (cutOff bool) {
	p, m, revoked := c.pipe, &c.mailbox, c.revoked()
	switch m.lookAt = 0; {
	case m.Subscriber == nil:
		return false
	case p.ended:
		c.closeMailbox()
		return false
	case p.broken:
		m.Close()
		return false
	case m.CutOff() || ((revoked || c.login.unfit) && (c.changing() || m.Subscribed())):
		return true
	}
	c.confirm()
	unwritten, taken := len(p.out)+p.writing, 0
	letters, more := m.Take(func(bytes int) bool {
		fits := unwritten+taken < lightBytes && c.shared.finishes(bytes-taken)
		taken = bytes
		return fits
	})
	before := len(p.out)
	for _, l := range letters {
		if c.login.user.HidesMessage(l.Channel, l.Payload) {
			continue
		}
		switch l.Topic.Kind {
		case command.Pattern:
			p.out = appendBulks(c.proto.AppendPush(p.out, 4), "pmessage", l.Topic.Name)
		case command.ShardChannel:
			p.out = resp.AppendBulk(c.proto.AppendPush(p.out, 3), "smessage")
		default:
			p.out = resp.AppendBulk(c.proto.AppendPush(p.out, 3), "message")
		}
		p.out = resp.AppendBulk(resp.AppendBulk(p.out, l.Channel), l.Payload)
	}
	p.charge(len(p.out) - before)
	c.confirm()
	p.unread.set(len(p.out)+p.writing, p.now)
	if more && len(p.out)+p.writing == 0 {
		m.lookAt = p.now + mailPause
	}
	return false
}

// describeTopics is PUBSUB.
func (c *session) describeTopics(args command.Args) ([]byte, error) {
	sub, err := command.Subcommand(args, map[string]int{"channels": -2, "shardchannels": -2, "numsub": -2, "shardnumsub": -2, "numpat": 2})
	if err != nil {
		return nil, err
	}
	kind := map[string]command.TopicKind{"shardchannels": command.ShardChannel, "shardnumsub": command.ShardChannel, "numpat": command.Pattern}[sub]
	if sub == "numsub" || sub == "shardnumsub" {
		return c.visit(reading, args, func(k command.Keyspace) ([]byte, error) {
			counts, err := topiclog.Subscribers(k, kind, args[2:])
			reply := resp.AppendArray(nil, 2*len(counts))
			for i, count := range counts {
				reply = resp.AppendInt(resp.AppendBulk(reply, args[2+i]), count)
			}
			return reply, err
		})
	}
	pattern := []byte("*")
	switch {
	case len(args) > 3:
		return nil, command.Errorf("unknown subcommand or wrong number of arguments for '%.128s'. Try PUBSUB HELP.", args[1])
	case len(args) == 3 && len(args[2]) > command.MaxPatternBytes:
		return nil, command.ErrTopicSize
	case len(args) == 3:
		pattern = args[2]
	}
	user := c.login.user
	return c.visit(reading, args, c.shared.gather(func(k command.Keyspace) ([]byte, error) {
		names, err := topiclog.Topics(k, kind, pattern)
		if kind == command.Pattern {
			return resp.AppendInt(nil, int64(len(names))), err
		}
		return resp.AppendCommand(nil, slices.DeleteFunc(names, func(name []byte) bool {
			return !user.AllowsTopic(command.Topic{Kind: kind, Name: string(name)}) || user.HidesChannel(name)
		})...), err
	}))
}

// Listening reports whether some exchange may still count a subscriber of this gateway.
func (s *Shared) Listening() bool { return !s.hub.Idle() }
