package boat

import (
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

var ok = []byte(resp.OK)

// serve runs all the commands that one read brought at once, and answers them in one write.
func (h *Host) serve(conn net.Conn) {
	defer conn.Close()
	var (
		reader   = resp.Reader{Limits: resp.Limits{Args: 3, Bytes: 1 << 20}}
		commands [][3][]byte
		out      []byte
	)
	for reader.Fill(conn) == nil {
		for commands = commands[:0]; ; {
			words, err := reader.Next()
			if err != nil {
				return
			} else if words == nil {
				break
			}
			commands = append(commands, [3][]byte{})
			copy(commands[len(commands)-1][:], words)
		}
		if len(commands) == 0 {
			continue
		}
		var running sync.WaitGroup
		replies := make([][]byte, len(commands))
		for i := 1; i < len(commands); i++ {
			running.Go(func() { replies[i] = h.answer(commands[i]) })
		}
		replies[0] = h.answer(commands[0])
		running.Wait()
		out = out[:0]
		for _, reply := range replies {
			out = append(out, reply...)
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

func (h *Host) answer(words [3][]byte) []byte {
	reply, err := ok, error(nil)
	switch name, key := words[0], words[1]; string(name) {
	case "GET":
		reply, err = h.read(shardOf(key), key)
	case "SET":
		err = h.write(shardOf(key), key, words[2])
	default:
		shard, _ := resp.ParseInt(words[1])
		host, _ := resp.ParseInt(words[2])
		if uint64(shard) < Shards && uint64(host) < Hosts {
			err = h.operate(step(name), uint64(shard), int(host))
		} else {
			err = errors.New("no such shard or host")
		}
	}
	if err != nil {
		return resp.AppendError(nil, fmt.Errorf("ERR %q", err.Error()))
	}
	return reply
}
