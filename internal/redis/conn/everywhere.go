package conn

import (
	"bytes"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// CLIENT LIST, CLIENT KILL and SLOWLOG cover all gateways. Each runs the command on its own
// connections or log, and the one that was asked merges their replies.

// maxSharedBytes bounds such a command, which goes to every gateway.
const maxSharedBytes = 64 << 10

// everywhere answers the command in hand with all gateways' replies to args, merged. It then calls a function in the connection's turn.
func (c *session) everywhere(args command.Args, merge func([]resp.Value) ([]byte, error), then func()) {
	if command.EncodedLen(args) > maxSharedBytes {
		c.refuse(command.Errorf("a command for all gateways cannot exceed %d bytes", maxSharedBytes), args, true)
		return
	}
	s, me := c.shared, c.pipe.id
	words := make(command.Args, len(args)) // since a message may outlast the command
	for i, word := range args {
		words[i] = bytes.Clone(word)
	}
	run := func(Caller, time.Duration) ([]byte, error) {
		replies, err := s.askAll(words, me)
		if err != nil {
			return nil, err
		}
		return merge(replies)
	}
	c.work(op{hash: noKeys}, run, func(reply []byte, err error) {
		c.conclude(args, reply, err)
		then()
	})
}

// askAll runs the command here first, so that a kill works here even if the others cannot be reached.
func (s *Shared) askAll(args command.Args, asker int64) ([]resp.Value, error) {
	encoded := [][]byte{s.runHere(args, asker)}
	if s.AskOthers != nil {
		others, err := s.AskOthers(args)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, others...)
	}
	replies := make([]resp.Value, len(encoded))
	for i := range encoded {
		var err error
		replies[i], err = command.Reply(encoded[i])
		if err != nil {
			return nil, err
		}
	}
	return replies, nil
}

// AnswerOther returns this gateway's reply to a command that another has passed on. It may wait.
func (s *Shared) AnswerOther(args command.Args) []byte { return s.runHere(args, 0) }

func (s *Shared) runHere(args command.Args, asker int64) []byte {
	var reply []byte
	var err error = command.ErrSyntax
	switch {
	case len(args) < 2:
	case command.Is(args[0], "slowlog"):
		reply, err = s.slow.run(args)
	case command.Is(args[0], noticeCommand):
		reply, err = s.takeNotices(args)
	case command.Is(args[0], "client"):
		reply, err = s.runOnClients(args, asker)
	}
	if err != nil {
		return resp.AppendError(nil, err)
	}
	return reply
}

func sum(replies []resp.Value) (total int64) {
	for _, reply := range replies {
		total += reply.Int
	}
	return total
}
