package gateway

import (
	"bytes"
	"os"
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
