package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/conn"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// Each connection's first command is never answered, so all the replies behind it must be held.
func TestRepliesOnTheirWayStayInTheBudget(t *testing.T) {
	const limit, clients, keys, valueBytes = 4 << 20, 8, 50, 60_000
	backend := &heldBackend{Cluster: commandtest.NewCluster(16)}
	addr, _ := start(t, backend, Options{Unordered: true, Memory: budget.Gateway{Heap: 4 * limit, Connections: limit, Commands: limit}})
	commands := []string{"get first"}
	for i := range keys {
		commands = append(commands, fmt.Sprint("get k", i))
	}
	for range clients {
		dial(t, addr).send(commands...)
	}
	eventually(t, "every call", func() bool { return backend.count() == clients*len(commands) })
	backend.mu.Lock()
	calls := backend.calls
	backend.calls = nil
	backend.mu.Unlock()
	defer backend.release()
	reply := resp.AppendBulk(nil, strings.Repeat("v", valueBytes))
	for _, c := range calls {
		if strings.HasSuffix(string(c.Body[command.HeaderLen:]), "first") {
			backend.Submit(c)
		} else {
			c.Done(router.Result{Body: reply})
		}
	}
	if held := dial(t, addr).infoField("mem_clients_normal"); held > limit || held < limit/2 {
		t.Errorf("the gateway holds %d bytes, want from half to all of %d", held, limit)
	}
}

func TestMemoryLimitsTheClients(t *testing.T) {
	addr, _ := start(t, commandtest.NewCluster(1), Options{Memory: budget.Gateway{Heap: 1 << 20, Connections: 4 * leanBytes, Commands: 1 << 20}})
	for range 3 {
		p := dial(t, addr)
		for i := range 100 {
			p.send(fmt.Sprint("set k", i, " v"))
		}
		for range 100 {
			p.expect("+OK")
		}
	}
	dial(t, addr).expect("-ERR max number of clients")
	if all := conn.MostClients(budget.ForGateway(DefaultMemory), false); all < DefaultMaxClients {
		t.Errorf("the default memory allows %d clients, want %d", all, DefaultMaxClients)
	}
}
