package follow

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	dialTimeout = 3 * time.Second
	// answerTimeout is how long a server may be silent when it owes an answer.
	answerTimeout = 15 * time.Second
	// maxBulkBytes is Redis's own limit on a string. No reply that is asked for nests deeper than maxDepth.
	maxBulkBytes, maxDepth = 512 << 20, 4
)

// Source says how to reach the servers that are followed.
type Source struct {
	// Addrs are any of them. The others are found from there.
	Addrs          []string
	User, Password string
	// TLS is nil for plain connections. Its ServerName is expected of servers that are known only by number.
	TLS *tls.Config
	// Retired is the operator's word that these servers will take no more writes, though they do not answer or cannot save a fence.
	Retired []string
}

// ParseSource reads URLs of the form redis[s]://[USER@]HOST[:PORT]. Its errors never quote one.
func ParseSource(urls []string) (s Source, err error) {
	for i, text := range urls {
		u, err := url.Parse(text)
		if err != nil || (u.Scheme != "redis" && u.Scheme != "rediss") || u.Hostname() == "" || strings.Trim(u.Path, "/")+u.RawQuery+u.Fragment != "" {
			return s, errors.New("a source is redis://[USER@]HOST[:PORT], or rediss:// for TLS, with no database: all are copied")
		} else if _, has := u.User.Password(); has {
			return s, errors.New("a password in a URL shows in the list of processes: use --source-password-file")
		}
		if i > 0 && (s.User != u.User.Username() || (s.TLS != nil) != (u.Scheme == "rediss")) {
			return s, errors.New("the source's URLs must have the same scheme and user")
		} else if i == 0 && u.Scheme == "rediss" {
			s.TLS = &tls.Config{ServerName: u.Hostname()}
		}
		s.User, s.Addrs = u.User.Username(), append(s.Addrs, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379")))
	}
	return s, nil
}

// errLink marks a failure of the source that may pass.
var errLink = errors.New("no link to the server")

// conn is a connection to one server. One goroutine may read while another sends.
type conn struct {
	addr   string
	socket net.Conn
	in     *bufio.Reader
	// patient lifts answerTimeout.
	patient bool
	close   func()
	// bytesRead have come, the last of them at heardAt. With streamStart they make the offset, once a master's stream has begun.
	bytesRead   atomic.Int64
	heardAt     atomic.Pointer[time.Time]
	streamStart atomic.Pointer[int64]
}

// dial logs in. The connection ends with ctx.
func (s *Source) dial(ctx context.Context, addr string) (*conn, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	dial := dialer.DialContext
	if s.TLS != nil {
		config := s.TLS.Clone()
		if host, _, _ := net.SplitHostPort(addr); net.ParseIP(host) == nil || net.ParseIP(config.ServerName) != nil {
			config.ServerName = host
		}
		dial = (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext
	}
	socket, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errLink, err)
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	c := &conn{addr: addr, socket: socket, close: func() { stop(); _ = socket.Close() }}
	c.in = bufio.NewReaderSize(c, 64<<10)
	if s.User+s.Password == "" {
		return c, nil
	}
	if _, err = c.do("AUTH", cmp.Or(s.User, "default"), s.Password); err == nil {
		return c, nil
	}
	c.close()
	if refusal, ok := errors.AsType[resp.Error](err); ok && !errors.Is(err, errLink) {
		return nil, fmt.Errorf("%s refuses the user and password (%s)", addr, codeOf(refusal)) // the rest may quote them
	}
	return nil, err
}

func codeOf(refusal resp.Error) string {
	code, _, _ := strings.Cut(string(refusal), " ")
	return code
}

// Read is the socket's, for in.
func (c *conn) Read(b []byte) (int, error) {
	var deadline time.Time
	if !c.patient {
		deadline = time.Now().Add(answerTimeout)
	}
	_ = c.socket.SetReadDeadline(deadline) // a closed socket fails the read too
	n, err := c.socket.Read(b)
	if n > 0 {
		c.bytesRead.Add(int64(n))
		c.heardAt.Store(new(time.Now()))
	}
	return n, c.broken(err)
}

func (c *conn) broken(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w at %s: %w", errLink, c.addr, err)
}

func (c *conn) send(commands []byte) error {
	_ = c.socket.SetWriteDeadline(time.Now().Add(answerTimeout))
	_, err := c.socket.Write(commands)
	return c.broken(err)
}

// receive returns the next reply. A refusal is an error that wraps a resp.Error.
func (c *conn) receive() (resp.Value, error) {
	v, _, err := readValue(c.in, maxDepth)
	switch refusal, refused := errors.AsType[resp.Error](v.Err()); {
	case err != nil || !refused:
		return v, err
	case slices.Contains([]string{"LOADING", "BUSY", "MASTERDOWN", "NOMASTERLINK", "CLUSTERDOWN", "MOVED", "ASK"}, codeOf(refusal)):
		return v, c.broken(refusal)
	default:
		return v, fmt.Errorf("%s says: %w", c.addr, refusal)
	}
}

func (c *conn) do(words ...string) (resp.Value, error) {
	if err := c.send(resp.AppendCommand(nil, words...)); err != nil {
		return resp.Value{}, err
	}
	return c.receive()
}

// readLine passes over the empty lines with which a master shows that it is alive, and counts all bytes.
func readLine(in *bufio.Reader) (line []byte, size int, err error) {
	for len(line) == 0 && err == nil {
		line, err = in.ReadSlice('\n')
		line, size = bytes.TrimRight(line, "\r\n"), size+len(line)
	}
	return line, size, err
}

// readValue reads one value of RESP2, and says how many bytes that took.
func readValue(in *bufio.Reader, depth int) (v resp.Value, size int, err error) {
	line, size, err := readLine(in)
	if err != nil {
		return v, 0, err
	}
	n, isNumber := resp.ParseInt(line[1:])
	switch v.Kind = resp.Kind(line[0]); {
	case v.Kind == resp.Simple || v.Kind == resp.Failure:
		v.Text = bytes.Clone(line[1:])
	case isNumber && v.Kind == resp.Integer:
		v.Int = n
	case isNumber && n < 0:
		v.Kind = resp.Nil
	case isNumber && v.Kind == resp.Bulk && n <= maxBulkBytes:
		text := make([]byte, n+2)
		_, err = io.ReadFull(in, text)
		v.Text, size = text[:n], size+len(text)
	case isNumber && v.Kind == resp.Array && depth > 0:
		for v.Items = make([]resp.Value, 0, min(n, 1024)); n > 0 && err == nil; n-- {
			item, more, failure := readValue(in, depth-1)
			v.Items, size, err = append(v.Items, item), size+more, failure
		}
	default:
		err = fmt.Errorf("the source sent a %w", resp.ErrMalformed)
	}
	return v, size, err
}

// info returns the fields of some sections of INFO.
func (c *conn) info(sections ...string) (map[string]string, error) {
	v, err := c.do(append([]string{"INFO"}, sections...)...)
	fields := map[string]string{}
	for line := range strings.Lines(string(v.Text)) {
		if name, value, ok := strings.Cut(strings.TrimSpace(line), ":"); ok {
			fields[name] = value
		}
	}
	return fields, err
}

// setting returns one of CONFIG's.
func (c *conn) setting(name string) (string, error) {
	v, err := c.do("CONFIG", "GET", name)
	if err != nil || len(v.Items) != 2 {
		return "", cmp.Or(err, fmt.Errorf("%s has no setting %s", c.addr, name))
	}
	return string(v.Items[1].Text), nil
}
