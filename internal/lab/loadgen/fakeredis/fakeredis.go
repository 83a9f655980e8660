// Package fakeredis is a small Redis for tests, which can be made to misbehave.
package fakeredis

import (
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Hook stands between a command and the store. It returns the reply, or nil to
// close the connection. Hooks of different connections run at the same time.
// Of a transaction it sees only EXEC, which applies the commands that were queued.
type Hook func(command []string, apply func(command ...string) []byte) []byte

// Server knows the commands that the load generators send.
type Server struct {
	Addr     string
	password string
	hook     Hook

	mu    sync.Mutex
	keys  map[string]entry
	conns []net.Conn
}

type entry struct {
	text    string
	fields  map[string]string
	expires time.Time
}

// Start serves on loopback until the test ends. The password and hook may be empty.
func Start(t testing.TB, password string, hook Hook) *Server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &Server{Addr: listener.Addr().String(), password: password, hook: hook, keys: map[string]entry{}}
	t.Cleanup(func() {
		listener.Close()
		s.HangUp()
	})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			s.mu.Lock()
			s.conns = append(s.conns, conn)
			s.mu.Unlock()
			go s.serve(conn)
		}
	}()
	return s
}

// HangUp closes every connection, as a restart would.
func (s *Server) HangUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.conns {
		conn.Close()
	}
	s.conns = nil
}

func (s *Server) serve(conn net.Conn) {
	defer conn.Close()
	in := resp.Reader{Limits: resp.Limits{Args: 100, Bytes: 4 << 20}}
	var queued [][]string // nil outside a MULTI
	apply := func(command ...string) []byte {
		s.mu.Lock()
		defer s.mu.Unlock()
		if command[0] != "EXEC" {
			return s.applyLocked(command)
		}
		reply := resp.AppendArray(nil, len(queued))
		for _, command := range queued {
			reply = append(reply, s.applyLocked(command)...)
		}
		return reply
	}
	for trusted := s.password == ""; in.Fill(conn) == nil; {
		for args, _ := in.Next(); args != nil; args, _ = in.Next() {
			var command []string
			for _, arg := range args {
				command = append(command, string(arg))
			}
			var reply []byte
			switch {
			case command[0] == "AUTH" && command[1] == s.password:
				trusted, reply = true, []byte("+OK\r\n")
			case !trusted:
				reply = []byte("-WRONGPASS wrong or no password\r\n")
			case command[0] == "CLIENT":
				reply = []byte("+OK\r\n")
			case command[0] == "MULTI":
				queued, reply = [][]string{}, []byte("+OK\r\n")
			case queued != nil && command[0] != "EXEC":
				queued, reply = append(queued, command), []byte("+QUEUED\r\n")
			case s.hook != nil:
				reply = s.hook(command, apply)
			default:
				reply = apply(command...)
			}
			if command[0] == "EXEC" {
				queued = nil
			}
			if _, err := conn.Write(reply); err != nil || reply == nil {
				return
			}
		}
	}
}

func (s *Server) applyLocked(command []string) []byte {
	key, args := command[1], command[2:]
	if e := s.keys[key]; !e.expires.IsZero() && time.Now().After(e.expires) {
		delete(s.keys, key)
	}
	e, exists := s.keys[key]
	old := resp.RESP2.AppendNil(nil)
	if exists {
		old = resp.AppendBulk(nil, e.text)
	}
	switch command[0] {
	case "GET":
		return old
	case "DEL":
		delete(s.keys, key)
		return resp.AppendInt(nil, 1)
	case "INCR":
		n, _ := strconv.ParseInt(e.text, 10, 64)
		s.keys[key] = entry{text: strconv.FormatInt(n+1, 10)}
		return resp.AppendInt(nil, n+1)
	case "SET":
		next := entry{text: args[0]}
		if len(args) == 3 { // PX
			millis, _ := strconv.Atoi(args[2])
			next.expires = time.Now().Add(time.Duration(millis) * time.Millisecond)
		}
		swap := len(args) == 4 // IFEQ GET
		if !swap || (exists && e.text == args[2]) {
			s.keys[key] = next
		}
		if swap {
			return old
		}
		return []byte("+OK\r\n")
	case "HSET":
		if !exists {
			e.fields = map[string]string{}
			s.keys[key] = e
		}
		before := len(e.fields)
		for pair := range slices.Chunk(args, 2) {
			e.fields[pair[0]] = pair[1]
		}
		return resp.AppendInt(nil, int64(len(e.fields)-before))
	case "HGETALL":
		reply := resp.AppendArray(nil, 2*len(e.fields))
		for field, value := range e.fields {
			reply = resp.AppendBulk(resp.AppendBulk(reply, field), value)
		}
		return reply
	}
	return []byte("-ERR unknown command\r\n")
}
