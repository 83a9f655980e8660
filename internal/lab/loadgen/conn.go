package loadgen

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"time"
)

// maxReply bounds the length that a reply may claim.
const maxReply = 64 << 20

// ErrProtocol means that the server sent something other than RESP2.
var ErrProtocol = errors.New("malformed reply")

// Conn is a RESP2 connection that never retries and does not allocate for each
// request. It shares no code with the gateway, whose answers it is there to
// check. One goroutine may send while another receives.
type Conn struct {
	net.Conn
	in   *bufio.Reader
	out  []byte
	body []byte
}

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, addr string) (net.Conn, error)

// Dial connects, and authenticates if there is a password. Replies that fit in
// the buffer are not copied.
func Dial(ctx context.Context, dial DialFunc, addr, password string, buffer int) (*Conn, error) {
	socket, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: socket, in: bufio.NewReaderSize(socket, buffer)}
	if password == "" {
		return c, nil
	}
	c.Command(2, "AUTH").Text(password)
	if err := c.expectOK(ctx); err != nil {
		return nil, fmt.Errorf("authenticate to %s: %w", addr, err)
	}
	return c, nil
}

// Name asks a gateway to refuse this connection's reads as soon as its writes, so that refusals can be counted. With unordered, it
// may also apply its commands on different keys in any order. To other servers it is only a name. If it fails, the connection is closed.
func (c *Conn) Name(ctx context.Context, unordered bool) error {
	name := "impatient"
	if unordered {
		name += ":unordered"
	}
	c.Command(3, "CLIENT").Text("SETNAME").Text(name)
	if err := c.expectOK(ctx); err != nil {
		return fmt.Errorf("name the connection to %s: %w", c.RemoteAddr(), err)
	}
	return nil
}

// expectOK sends one command, and closes the connection unless it succeeds.
func (c *Conn) expectOK(ctx context.Context) (err error) {
	deadline, _ := ctx.Deadline()
	var reply Reply
	if err = errors.Join(c.SetDeadline(deadline), c.Flush()); err == nil {
		reply, err = c.Receive()
	}
	if err == nil && reply.Type != '+' {
		err = errors.New(reply.String())
	}
	if err = errors.Join(err, c.SetDeadline(time.Time{})); err != nil {
		c.Close()
	}
	return err
}

func (c *Conn) header(kind byte, n int) {
	c.out = append(strconv.AppendInt(append(c.out, kind), int64(n), 10), '\r', '\n')
}

// Command starts a command of so many words, its name included.
func (c *Conn) Command(words int, name string) *Conn {
	c.header('*', words)
	return c.Text(name)
}

// Text adds a word.
func (c *Conn) Text(word string) *Conn {
	c.header('$', len(word))
	c.out = append(append(c.out, word...), '\r', '\n')
	return c
}

// Value adds a word made by AppendValue.
func (c *Conn) Value(salt, id uint64, size int) *Conn { return c.Formatted(Noise, salt, id, size) }

// Formatted adds a value in some format.
func (c *Conn) Formatted(f Format, salt, id uint64, size int) *Conn {
	c.header('$', size)
	c.out = append(f.Append(c.out, salt, id, size), '\r', '\n')
	return c
}

// Flush sends the commands added so far.
func (c *Conn) Flush() error {
	_, err := c.Write(c.out)
	c.out = c.out[:0]
	return err
}

// Reply is one reply, or the head of an array, whose elements follow it.
type Reply struct {
	// Type is the protocol's first byte, or Nil.
	Type byte
	// N is an integer's value or an array's length.
	N int64
	// Data is valid until the next Receive.
	Data []byte
}

// Nil is the Type of a null reply.
const Nil = '_'

func (r Reply) String() string {
	switch r.Type {
	case '-':
		return fmt.Sprintf("%.200s", r.Data)
	case Nil:
		return "nil"
	}
	return fmt.Sprintf("%c%.40q", r.Type, r.Data)
}

// Receive reads the next reply.
func (c *Conn) Receive() (Reply, error) {
	line, err := c.in.ReadSlice('\n')
	if err != nil {
		return Reply{}, err
	}
	if len(line) < 3 {
		return Reply{}, ErrProtocol
	}
	r := Reply{Type: line[0], Data: line[1 : len(line)-2]}
	if r.Type == '+' || r.Type == '-' {
		return r, nil
	}
	r.N, err = strconv.ParseInt(string(r.Data), 10, 64)
	switch {
	case err == nil && r.Type == ':':
		return r, nil
	case err != nil || r.N > maxReply || (r.Type != '$' && r.Type != '*'):
		return Reply{}, fmt.Errorf("%w: %.40q", ErrProtocol, line)
	case r.N < 0:
		return Reply{Type: Nil}, nil
	case r.Type == '*':
		return r, nil
	}
	size := int(r.N) + 2
	if size <= c.in.Size() {
		if r.Data, err = c.in.Peek(size); err == nil {
			_, err = c.in.Discard(size)
		}
	} else {
		c.body = slices.Grow(c.body[:0], size)[:size]
		r.Data = c.body
		_, err = io.ReadFull(c.in, r.Data)
	}
	if err != nil {
		return Reply{}, err
	}
	r.Data = r.Data[:r.N]
	return r, nil
}
