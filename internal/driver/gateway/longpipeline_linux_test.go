package gateway

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// echoes returns a pipeline of about some size, whose replies are as large.
func echoes(size int) (pipeline []byte, commands int) {
	const each = 8 << 10
	return bytes.Repeat(resp.AppendCommand(nil, "echo", strings.Repeat("v", each)), size/each), size / each
}

func TestAPipelineIsReadOnWhileItsRepliesAreUnread(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(1), Options{Memory: budget.ForGateway(2 * DefaultMemory)})
	p := dial(t, addr)
	pipeline, commands := echoes(2 * connectionBytes)
	p.write(pipeline)
	for i := range commands {
		if v := p.read(); v.Err() != nil {
			t.Fatalf("reply %d is %s", i, v)
		}
	}
}

func TestAPipelineThatIsTooLongToHoldEndsSoon(t *testing.T) {
	p := dial(t, target(t))
	pipeline, _ := echoes(connectionBytes / 4)
	for {
		_ = p.SetWriteDeadline(time.Now().Add(clientTimeout - jamTime))
		if _, err := p.Write(pipeline); os.IsTimeout(err) {
			t.Fatal("it hangs")
		} else if err != nil {
			return
		}
	}
}

func TestAPipelineThatIsBeingServedIsNotCut(t *testing.T) {
	addr, _ := start(t, intercepted(func(_ router.Call, apply applyFunc) router.Result {
		time.Sleep(50 * time.Millisecond)
		return apply()
	}), Options{})
	p := dial(t, addr)
	unread, _ := echoes(connectionBytes * 3 / 4)
	p.write(unread)
	writes := bytes.Repeat(resp.AppendCommand(nil, "set", "k", strings.Repeat("v", 400)), 1000)
	_ = p.SetWriteDeadline(time.Now().Add(jamTime + 3*time.Second))
	for {
		if _, err := p.Write(writes); os.IsTimeout(err) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestWithoutMemoryLongPipelinesOnSharedKeysAreServed(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		const clients, rounds, keys = 4, 300, 50
		o.Memory, o.WriteHold = budget.Gateway{Heap: 16 << 20, Connections: 16 << 20, Commands: 4 << 20}, patient
		addr, _ := start(t, commandtest.NewCluster(16), o)
		var round []byte
		for _, c := range numbered(keys, "set k%d "+strings.Repeat("v", 1000)) {
			round = resp.AppendCommand(round, strings.Fields(c)...)
		}
		var peers []*peer
		for range clients {
			p := dial(t, addr)
			peers = append(peers, p)
			_ = p.SetDeadline(time.Now().Add(patient))
			go func() { _, _ = p.Write(bytes.Repeat(round, rounds)) }() // on failure, so will a read
		}
		for _, p := range peers {
			p.expect(slices.Repeat([]string{"+OK"}, rounds*keys)...)
		}
	})
}

func TestWithoutMemoryAPipelineOnKeysOfItsOwnIsServed(t *testing.T) {
	inBothOrders(t, func(t *testing.T, o Options) {
		const commands = 8 * window
		o.Memory = budget.Gateway{Heap: 16 << 20, Connections: 16 << 20, Commands: 1 << 20}
		addr, _ := start(t, commandtest.NewCluster(16), o)
		p := dial(t, addr)
		p.send(numbered(commands, "set k%d "+strings.Repeat("v", 500))...)
		p.expect(slices.Repeat([]string{"+OK"}, commands)...)
	})
}
