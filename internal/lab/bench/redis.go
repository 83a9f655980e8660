package bench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

const (
	redisTimeout = 30 * time.Second
	// socketBytes is what a socket is sure to take without the server reading.
	socketBytes = 64 << 10
)

// Redis returns a Dialer for the Redis protocol, which deals connections round some addresses.
func Redis(addrs []string, password string) Dialer {
	return RedisOver(new(net.Dialer).DialContext, addrs, password)
}

// RedisOver is Redis with another way to open connections, such as TLS.
func RedisOver(dial loadgen.DialFunc, addrs []string, password string) Dialer {
	return func(ctx context.Context, n int) (Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, redisTimeout)
		defer cancel()
		conn, err := loadgen.Dial(ctx, dial, addrs[n%len(addrs)], password, socketBytes)
		if err != nil {
			return nil, err
		}
		return &redisConn{Conn: conn}, nil
	}
}

// Unordered has the connections of a Dialer from Redis or RedisOver opt out of a gateway's order across keys.
// They are Impatient too.
func Unordered(dial Dialer) Dialer { return named(dial, true) }

// Impatient has them ask that reads be refused under overload, where a lone one would wait.
func Impatient(dial Dialer) Dialer { return named(dial, false) }

func named(dial Dialer, unordered bool) Dialer {
	return func(ctx context.Context, n int) (Conn, error) {
		conn, err := dial(ctx, n)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, redisTimeout)
		defer cancel()
		if err := conn.(*redisConn).Name(ctx, unordered); err != nil {
			return nil, err
		}
		return conn, nil
	}
}

var replyTypes = [...]byte{Get: '$', Set: '+', Incr: ':'}

type redisConn struct {
	*loadgen.Conn
	deadline time.Time
}

func (c *redisConn) Do(ops []Op, reply func(*Op, []byte, error)) error {
	size := 0
	for i := range ops {
		switch op := &ops[i]; op.Kind {
		case Get:
			c.Command(2, "GET").Text(op.Key)
		case Incr:
			c.Command(2, "INCR").Text(op.Key)
		case Set:
			c.Command(3, "SET").Text(op.Key).Value(op.Salt, op.ID, op.Size)
			size += op.Size
		}
		size += len(ops[i].Key) + 32
	}
	// Moving the deadline for every request would show in a profile.
	if time.Until(c.deadline) < redisTimeout/2 {
		c.deadline = time.Now().Add(redisTimeout)
		if err := c.SetDeadline(c.deadline); err != nil {
			return err
		}
	}
	if size < socketBytes {
		if err := c.Flush(); err != nil {
			return err
		}
		return c.receive(ops, reply)
	}
	// The server may stop reading until its first replies are taken.
	flushed := make(chan error, 1)
	go func() { flushed <- c.Flush() }()
	if err := c.receive(ops, reply); err != nil {
		return err
	}
	return <-flushed
}

func (c *redisConn) receive(ops []Op, reply func(*Op, []byte, error)) error {
	for i := range ops {
		r, err := c.Receive()
		switch op := &ops[i]; {
		case err != nil:
			return err
		case r.Type == '-':
			reply(op, nil, errors.New(r.String()))
		case r.Type == replyTypes[op.Kind] || (r.Type == loadgen.Nil && op.Kind == Get):
			reply(op, r.Data, nil)
		default:
			return fmt.Errorf("%s: unexpected reply %v", op.Key, r)
		}
	}
	return nil
}
