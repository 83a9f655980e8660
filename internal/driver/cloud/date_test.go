package cloud

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/core/node"
)

func TestANoticeCountsFromTheCloudsOwnClock(t *testing.T) {
	for name, provider := range map[string]func(string) Provider{"aws": AWS, "azure": Azure} {
		for _, ahead := range []time.Duration{0, time.Hour, -time.Minute} {
			t.Run(fmt.Sprint(name, ahead), func(t *testing.T) {
				deadline := time.Now().Add(ahead + 30*time.Second).UTC().Truncate(time.Second)
				m := &mock{header: "Metadata", value: "true", items: map[string]string{
					"/latest/meta-data/spot/instance-action": fmt.Sprintf(`{"time": %q}`, deadline.Format(time.RFC3339)),
					"/metadata/instance/compute":             `{"name": "me"}`,
					"/metadata/scheduledevents":              fmt.Sprintf(`{"Events": [{"EventType": "Preempt", "NotBefore": %q, "Resources": ["me"]}]}`, deadline.Format(http.TimeFormat)),
				}}
				if name == "aws" {
					m.header = "X-Aws-Ec2-Metadata-Token"
				}
				service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					w.Header().Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
					m.ServeHTTP(w, r)
				}))
				defer service.Close()
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				var got node.Notice
				Watch(ctx, provider(service.URL), slog.New(slog.DiscardHandler), func(n node.Notice) { got = n; cancel() })
				if early := time.Until(deadline) - ahead - got.Left; !got.Doomed || got.At != 0 || early < -250*time.Millisecond || early > time.Second {
					t.Errorf("%+v is early by %v", got, early)
				}
			})
		}
	}
}
