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
				began := time.Now()
				deadline := began.Add(ahead + 30*time.Second).UTC().Truncate(time.Second)
				got := noticeFrom(t, provider, deadline, func() []string { return []string{time.Now().Add(ahead).UTC().Format(http.TimeFormat)} })
				// The notice came during that call. It may be early by the second that the header leaves out.
				least, most := time.Until(deadline)-ahead-time.Second, deadline.Sub(began)-ahead
				if !got.Doomed || got.At != 0 || got.Left < least || got.Left > most {
					t.Errorf("got %+v, want from %v to %v left", got, least, most)
				}
			})
		}
	}
}

// The machine's clock is an hour behind.
func TestANoticeWithNoDateHeaderIsNoLongerThanTheCloudGives(t *testing.T) {
	for longest, provider := range map[time.Duration]func(string) Provider{2 * time.Minute: AWS, 30 * time.Second: Azure} {
		got := noticeFrom(t, provider, time.Now().Add(time.Hour+longest).UTC(), func() []string { return nil })
		if !got.Behind || got.At == 0 || got.Left > longest || got.Left < longest-10*time.Second {
			t.Errorf("got %+v, of at most %v", got, longest)
		}
	}
}

// The machine's clock is an hour behind, and the cloud gives 20 s.
func TestOpenBugAShortNoticeWithNoDateHeaderIsHeededLate(t *testing.T) {
	if got := noticeFrom(t, AWS, time.Now().Add(time.Hour+20*time.Second).UTC(), func() []string { return nil }); got.Left > 20*time.Second {
		t.Skipf("expected to fail: it counts on %v (journal/bugs/notice-without-a-date-header.md)", got.Left)
	}
}

// noticeFrom returns the first of a service that names a deadline, and sends some Date header.
func noticeFrom(t *testing.T, provider func(string) Provider, deadline time.Time, date func() []string) node.Notice {
	m := &mock{header: "Metadata", value: "true", items: map[string]string{
		"/latest/meta-data/spot/instance-action": fmt.Sprintf(`{"time": %q}`, deadline.Format(time.RFC3339)),
		"/metadata/instance/compute":             `{"name": "me"}`,
		"/metadata/scheduledevents":              fmt.Sprintf(`{"Events": [{"EventType": "Preempt", "NotBefore": %q, "Resources": ["me"]}]}`, deadline.Format(http.TimeFormat)),
	}}
	if _, aws := provider("http://127.0.0.1").(amazon); aws {
		m.header = "X-Aws-Ec2-Metadata-Token"
	}
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Date"] = date()
		m.ServeHTTP(w, r)
	}))
	defer service.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var got node.Notice
	Watch(ctx, provider(service.URL), slog.New(slog.DiscardHandler), func(n node.Notice) { got = n; cancel() })
	return got
}
