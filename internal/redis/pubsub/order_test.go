package pubsub

import (
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/router"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/topiclog"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// One publisher has used every exchange, and only one of them has been heard.
func TestHeldMessagesTakeAboutWhatTheyCountFor(t *testing.T) {
	h := New(Options{
		Submit: func(...router.Call) {}, Format: func() cluster.Format { return cluster.BuildFormats.Newest }, Mono: func() time.Duration { return 1 },
		FenceKey: func([]byte) func() { return nil },
		After:    func(time.Duration, func()) {}, Fence: func(uint64) func() { return func() {} }, SubscribedBytes: 1 << 20, UnreadBytes: 1 << 30,
	})
	s := h.NewSubscriber(func() {})
	change, _ := s.Subscribe([]command.Topic{{Kind: command.Pattern, Name: "*"}}, 0)
	for i := range change.subs[0].members {
		change.subs[0].members[i].become(active)
	}
	publisher := command.Publisher{ID: 1}
	heard, before := h.feeds[command.Topic{Name: "0"}.Exchanges()[0]], liveBytes()
	for n := range 640_000 {
		args := command.Words("publish", strconv.Itoa(n%1000), "v")
		if args = publisher.WithTurn(args, 1); (command.Topic{Name: string(args[1])}).Exchanges()[0] == heard.Exchange {
			heard.deliver(topiclog.Message{Channel: args[1], Payload: args[2], Turn: args[3][2:]}, map[*topic][]*member{})
		}
	}
	if took := liveBytes() - before; len(heard.held) < 5000 || took > 4*h.unread {
		t.Errorf("%d held messages take %d bytes, and count for %d", len(heard.held), took, h.unread)
	}
}
