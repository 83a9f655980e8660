package conn

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/pubsub"
)

// Celery's get() awaits no confirmation of its SUBSCRIBE, and would wait for good for a result that was published before that.
// So its result is recalled. But a task's id may be used again, and the stored result is then the last run's.

// resultSlack allows for a worker's clock, and for the time between a result's date and its write.
const resultSlack = time.Second

// recallOf returns nil unless a topic is one of Celery's results.
func (c *session) recallOf(t command.Topic) *pubsub.Recall {
	if t.Kind != command.Channel || !strings.HasPrefix(c.pipe.labels.Load().library, "redis-py") || !strings.Contains(t.Name, "celery-task-meta-") {
		return nil
	}
	get := command.Words("get", t.Name)
	if c.login.user.Check(command.Lookup(get[0]), get) != nil {
		return nil
	}
	shared, came, sent := c.shared, c.came, c.sentAfter()
	return &pubsub.Recall{Read: command.Body(c.tx.db.In(get)), Older: func(payload []byte) bool {
		var result struct {
			Done time.Time `json:"date_done"`
		}
		// After a stall a date says nothing, since the result's write may have waited too.
		now := shared.Now()
		return now.Mono-came < resultSlack && json.Unmarshal(payload, &result) == nil && !result.Done.IsZero() &&
			time.UnixMilli(int64(now.Wall)).Sub(result.Done) > now.Mono-sent+resultSlack
	}}
}

// sentAfter returns a time before which the command in hand had not reached the socket, even if the gateway has stood still since.
func (c *session) sentAfter() time.Duration {
	if t := c.pipe.host.Traffic(); t.Known && t.Unread == 0 && !c.pipe.in.pending() {
		return min(c.came, c.pipe.now-t.Quiet)
	}
	return min(c.came, c.pipe.in.emptyAt)
}
