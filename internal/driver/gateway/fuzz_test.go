package gateway

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// FuzzSession pipelines a few commands, one to a line. Each must get one reply.
func FuzzSession(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var lines []string
		for range 6 {
			lines = append(lines, strings.Join(draw(random, false), "\t"))
		}
		f.Add(strings.Join(lines, "\n"))
	}
	for _, spec := range command.All() {
		f.Add("multi\n" + spec.Name + "\t1\nexec\n" + spec.Name + "\t" + strings.ReplaceAll(strings.ToLower(spec.Syntax), " ", "\t"))
	}
	p := dial(f, target(f))
	f.Fuzz(func(t *testing.T, lines string) {
		var packet []byte
		sent := 0
		for _, line := range strings.SplitN(lines, "\n", 16) {
			if words := strings.Split(line, "\t"); hasOnePromptReply(command.Words(words...)) {
				packet, sent = resp.AppendCommand(packet, words...), sent+1
			}
		}
		p.t = t
		p.write(packet)
		for range sent {
			p.raw()
		}
		p.send("reset", "flushall", "echo end")
		p.expect("+RESET", "+OK", "$end")
	})
}

// QUIT, and the first words of HTTP, close the connection.
func hasOnePromptReply(args command.Args) bool {
	spec, err := command.Find(args)
	if err == nil {
		if block, _ := spec.Block(args); block != nil {
			return block.Timeout == time.Millisecond
		}
	}
	return spec != nil && spec.Name != "quit" && !strings.HasSuffix(spec.Name, "subscribe")
}
