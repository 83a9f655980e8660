package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hibiken/asynq"
)

// asynqJobs runs tasks on two queues in each round, and cancels a running one. One more fails at first, and must have run again by the end.
func asynqJobs(t *testing.T, addr string) func(int64) {
	broker, started, retried := asynq.RedisClientOpt{Addr: addr}, make(chan string, 100), make(chan string, 1)
	client, inspector := asynq.NewClient(broker), asynq.NewInspector(broker)
	server := asynq.NewServer(broker, asynq.Config{
		Concurrency: 4, Queues: map[string]int{"urgent": 2, "default": 1}, LogLevel: asynq.ErrorLevel,
		RetryDelayFunc: func(int, error, *asynq.Task) time.Duration { return time.Second },
	})
	check(t, server.Start(asynq.HandlerFunc(func(ctx context.Context, task *asynq.Task) error {
		switch retries, _ := asynq.GetRetryCount(ctx); {
		case task.Type() != "flaky":
			started <- string(task.Payload())
		case retries == 0:
			return errors.New("declined")
		default:
			retried <- task.Type()
		}
		if task.Type() == "endless" {
			<-ctx.Done()
			started <- "cancelled"
		}
		return nil
	})))
	enqueue := func(kind, payload string, options ...asynq.Option) string {
		info, err := client.Enqueue(asynq.NewTask(kind, []byte(payload)), options...)
		check(t, err)
		return info.ID
	}
	enqueue("flaky", "")
	t.Cleanup(func() { server.Shutdown(); client.Close(); inspector.Close() })
	t.Cleanup(func() { expect(t, []string{"flaky"})(receive(retried, 1)) })
	return func(round int64) {
		orders := []string{fmt.Sprint(round, "a"), fmt.Sprint(round, "b"), fmt.Sprint(round, "c")}
		enqueue("charge", orders[0])
		enqueue("charge", orders[1], asynq.Queue("urgent"), asynq.Unique(time.Hour))
		endless := enqueue("endless", orders[2], asynq.MaxRetry(0))
		expect(t, orders)(receive(started, len(orders)))
		check(t, inspector.CancelProcessing(endless))
		expect(t, []string{"cancelled"})(receive(started, 1))
	}
}

// receive returns the next n texts, sorted.
func receive(from <-chan string, n int) (texts []string, err error) {
	for limit := time.After(patience); len(texts) < n; {
		select {
		case text := <-from:
			texts = append(texts, text)
		case <-limit:
			return nil, fmt.Errorf("only %q came, of %d", texts, n)
		}
	}
	slices.Sort(texts)
	return texts, nil
}
