// Package topiclog is a shard's side of publish and subscribe: the rows of the exchanges, through which messages and
// keyspace events pass. It also has the requests by which a gateway (package pubsub) listens at them.
// A node or gateway answers those, and PUBLISH, once it has imported this package. It does no I/O and reads no clock.
package topiclog

import "github.com/spotkv/spotkv/internal/redis/command"

func init() {
	const reads command.Flags = 0
	none, one := command.KeyRange{}, command.KeyRange{First: 1, Last: 1, Step: 1}
	command.RegisterHidden("_listen", -2, command.Write|command.PassesDoor, none, listen)
	command.RegisterHidden("_rung", 2, reads, none, rung)
	command.RegisterHidden("_hear", -2, reads, none, hear)
	command.RegisterHidden("_audience", 4, reads, one, countAudience)
	command.RegisterHidden("_topics", -4, reads, one, listTopics)
	command.RegisterHidden("_unsent", 1, reads, none, command.Outwaiting(tellUnsent))
	command.RegisterHidden("_events", 2, command.Write|command.PassesDoor, one, publishEvents)
	command.RegisterBroker(logs{})
}

// logs is the command.Broker.
type logs struct{}

// Publish implements command.Broker.
func (logs) Publish(x *command.Request, hash uint64, kind command.TopicKind, channel, payload []byte, turn command.Turn) error {
	e := openExchange(x, hash)
	if err := e.notePublication(); err != nil {
		return err
	}
	_ = x.Integer(e.publish(Message{Kind: kind, Channel: channel, Payload: payload, Turn: turn}, true))
	return e.commit()
}
