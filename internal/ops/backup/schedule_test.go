package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhenScheduledBackupsBegin(t *testing.T) {
	for name, c := range map[string]struct {
		age      time.Duration
		failures int
		want     string
	}{
		"after a restart":      {age: 20 * time.Minute, want: "[40m0s 1h40m0s]"},
		"when one is overdue":  {age: 5 * time.Hour, want: "[0s 1h0m0s 2h0m0s]"},
		"after a wrong date":   {age: -100 * time.Hour, want: "[0s 1h0m0s 2h0m0s]"},
		"through two failures": {age: time.Hour, failures: 2, want: "[0s 11m0s 23m0s 1h23m0s 2h23m0s]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			covered, failures := start.Add(-c.age), 0
			var begun []time.Duration
			ctx, cancel := context.WithTimeout(t.Context(), 150*time.Minute)
			defer cancel()
			Schedule{
				Every:   time.Hour,
				Covered: func(context.Context) (time.Time, error) { return covered, nil },
				Failed:  func(error, time.Duration) { failures++ },
				Take: func(context.Context) error {
					began := time.Now()
					begun = append(begun, began.Sub(start))
					time.Sleep(10 * time.Minute)
					if failures < c.failures {
						return errors.New("a shard is down")
					}
					covered = began
					return nil
				},
			}.Run(ctx)
			if fmt.Sprint(begun) != c.want {
				t.Errorf("%s they began at %v, not %s", name, begun, c.want)
			}
		})
	}
}

func TestABaseThatIsAwaitedIsTriedAgainWithinMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Hour)
		defer cancel()
		var longest time.Duration
		Schedule{
			Every:   6 * time.Hour,
			Wake:    make(chan struct{}),
			Covered: func(context.Context) (time.Time, error) { return time.Time{}, nil },
			Take:    func(context.Context) error { return errors.New("a shard waits for its keys") },
			Failed:  func(_ error, pause time.Duration) { longest = max(longest, pause) },
		}.Run(ctx)
		if longest != longestAwaitedRetry {
			t.Errorf("it pauses for up to %v", longest)
		}
	})
}
