package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/lab/loadgen"
)

type request struct {
	key  int64
	read bool
}

// caller is one connection, which it dials again when that has failed.
type caller struct {
	tally          *tally
	conn           net.Conn
	replies        *bufio.Reader
	out, value, in []byte
}

func valueOf(b []byte, key int64) []byte {
	b = b[:0]
	if *carts {
		return loadgen.Cart.Append(b, uint64(key), 1, *size)
	}
	for x := uint64(key)*0x9e3779b97f4a7c15 + 1; len(b) < *size; {
		x ^= x << 13
		x ^= x >> 7
		x ^= x << 17
		b = binary.LittleEndian.AppendUint64(b, x)
	}
	return b[:*size]
}

func (c *caller) dial() error {
	conn, err := net.DialTimeout("tcp", *addr, 5*time.Second)
	if err != nil {
		return err
	}
	if *secure { // the handshake comes with the first command, within its timeout
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}) //nolint:gosec // a benchmark's own server
	}
	c.conn = conn
	if c.replies == nil {
		c.replies = bufio.NewReaderSize(conn, 2048**pipe)
	}
	c.replies.Reset(conn)
	if *unordered {
		_, _ = io.WriteString(conn, "CLIENT SETNAME unordered\r\n") // on failure, so will the read
		_, err = c.replies.ReadSlice('\n')
	}
	return err
}

func (c *caller) add(words ...string) {
	c.out = append(strconv.AppendInt(append(c.out, '*'), int64(len(words)), 10), '\r', '\n')
	for _, word := range words {
		c.out = append(strconv.AppendInt(append(c.out, '$'), int64(len(word)), 10), '\r', '\n')
		c.out = append(append(c.out, word...), '\r', '\n')
	}
}

// exchange reports whether all of a batch was answered without an error.
func (c *caller) exchange(batch []request, due time.Time) bool {
	if c.conn == nil && c.dial() != nil {
		c.tally.count("nodial", len(batch))
		time.Sleep(50 * time.Millisecond)
		return false
	}
	sent := time.Now()
	c.send(batch)
	served := 0
	for i, q := range batch {
		failure, err := c.receive(q)
		switch {
		case err != nil:
			c.tally.count("broken", len(batch)-i)
			c.conn.Close()
			c.conn = nil
			return false
		case failure != "":
			c.tally.fail(failure, time.Since(sent))
		default:
			served++
		}
	}
	if served > 0 {
		c.tally.serve(served, time.Since(due))
	}
	return served == len(batch)
}

func (c *caller) send(batch []request) {
	c.out = c.out[:0]
	for _, q := range batch {
		key := *prefix + strconv.FormatInt(q.key, 10)
		if q.read {
			c.add("GET", key)
			continue
		}
		c.value = valueOf(c.value, q.key)
		c.add(append([]string{"SET", key, string(c.value)}, strings.Fields(*extra)...)...)
	}
	timeout := time.Minute
	if *retries > 0 {
		timeout = *patience
	}
	_ = c.conn.SetDeadline(time.Now().Add(timeout)) // on failure of either, so will the read
	_, _ = c.conn.Write(c.out)
}

// receive reads one reply, and returns its text if it is an error.
func (c *caller) receive(q request) (failure string, err error) {
	line, err := c.replies.ReadSlice('\n')
	switch {
	case err != nil:
		return "", err
	case line[0] == '-':
		words := strings.FieldsFunc(string(line[1:]), func(r rune) bool { return r < 'A' })
		return strings.Join(words[:min(len(words), 8)], "_"), nil
	case line[0] != '$':
		return "", nil
	}
	n, err := strconv.Atoi(string(line[1 : len(line)-2]))
	if err != nil || n < 0 {
		c.tally.count("nil", 1)
		return "", err
	}
	c.in = slices.Grow(c.in[:0], n+2)[:n+2]
	_, err = io.ReadFull(c.replies, c.in)
	c.value = valueOf(c.value, q.key)
	if err == nil && !bytes.Equal(c.value, c.in[:n]) {
		c.tally.count("WRONG", 1)
	}
	return "", err
}
