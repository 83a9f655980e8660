package audit

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"
)

// replyTimeout is far above the gateway's hold of 4 s.
const replyTimeout = 20 * time.Second

// reply is one RESP2 reply. Its kind is the type byte, or 0 if none came.
type reply struct {
	kind  byte
	text  string
	null  bool
	items []reply
}

func (r reply) ok() bool { return r.kind != 0 && r.kind != '-' }

func (r reply) is(code string) bool { return r.kind == '-' && strings.HasPrefix(r.text, code) }

func (r reply) number() int {
	n, _ := strconv.Atoi(r.text)
	return n
}

// value is a string reply's text, or absent.
func (r reply) value() string {
	if r.null {
		return absent
	}
	return r.text
}

// conn is a Redis connection that never resends.
type conn struct {
	net.Conn
	in     *bufio.Reader
	broken bool
}

// dial opens an impatient connection, since a lone read would otherwise wait, and show no refusal.
func dial(addr string) (*conn, error) { return dialAs("impatient", addr) }

func dialAs(name, addr string) (*conn, error) {
	c, err := net.DialTimeout("tcp", addr, 5*time.Second)
	if err != nil {
		return nil, err
	}
	named := &conn{Conn: c, in: bufio.NewReader(c)}
	named.pipeline(cmd("CLIENT", "SETNAME", name))
	return named, nil
}

func cmd(words ...string) []string { return words }

func encode(commands ...[]string) []byte {
	var b []byte
	for _, words := range commands {
		b = fmt.Appendf(b, "*%d\r\n", len(words))
		for _, w := range words {
			b = fmt.Appendf(b, "$%d\r\n%s\r\n", len(w), w)
		}
	}
	return b
}

// pipeline sends the commands at once, and returns a reply for each.
func (c *conn) pipeline(commands ...[]string) []reply {
	_ = c.SetDeadline(time.Now().Add(replyTimeout))
	if _, err := c.Write(encode(commands...)); err != nil {
		c.broken = true
	}
	replies := make([]reply, len(commands))
	for i := range replies {
		replies[i] = c.read()
	}
	return replies
}

func (c *conn) do(words ...string) reply { return c.pipeline(words)[0] }

func (c *conn) read() reply {
	if c.broken {
		return reply{}
	}
	line, err := c.in.ReadString('\n')
	if err != nil || len(line) < 3 {
		c.broken = true
		return reply{}
	}
	r := reply{kind: line[0], text: line[1 : len(line)-2]}
	n := r.number()
	switch {
	case r.kind != '$' && r.kind != '*':
	case n < 0:
		r.null = true
	case r.kind == '$':
		body := make([]byte, n+2)
		_, err := io.ReadFull(c.in, body)
		r.text, c.broken = string(body[:n]), err != nil
	default:
		for range n {
			r.items = append(r.items, c.read())
		}
	}
	if c.broken {
		return reply{}
	}
	return r
}

// patiently sends one command that sets a test up, or reads its result. The gateway waits for as long as a busy
// box needs, and applies the command once. So any error is a failure, and the command is never sent again.
func patiently(addr string, words ...string) reply {
	c, err := dialAs("patient", addr)
	if err != nil {
		return reply{text: err.Error()}
	}
	defer c.Close()
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	_, _ = c.Write(encode(words))
	return c.read()
}

// once sends one command on a connection of its own.
func once(addr string, words ...string) reply {
	c, err := dial(addr)
	if err != nil {
		return reply{}
	}
	defer c.Close()
	return c.do(words...)
}
