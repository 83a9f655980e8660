package cloud

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/core/node"
)

// mock is a metadata service on loopback.
type mock struct {
	mu    sync.Mutex
	items map[string]string
	// header must have this value on every GET. A PUT hands it out as a token.
	header, value string
	status        int // answers everything, if set
	hang          bool
	// broken is a path that gets a server error.
	broken string
	// delay comes before every answer. It is not changed while the service runs.
	delay time.Duration
}

func (m *mock) set(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	item, found := m.items[r.URL.Path]
	value, status, hang := m.value, m.status, m.hang
	if r.URL.Path == m.broken {
		status = http.StatusInternalServerError
	}
	m.mu.Unlock()
	time.Sleep(m.delay)
	switch {
	case hang:
		<-r.Context().Done()
	case status != 0:
		w.WriteHeader(status)
	case r.Method == http.MethodPut:
		w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "300")
		fmt.Fprint(w, value)
	case r.Header.Get(m.header) != value:
		w.WriteHeader(http.StatusUnauthorized)
	case !found:
		w.WriteHeader(http.StatusNotFound)
	default:
		fmt.Fprint(w, item)
	}
}

func serve(t *testing.T, m *mock) string {
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	return server.URL
}

func expect(t *testing.T, p Provider, last, want Word) {
	t.Helper()
	got, err := p.Poll(t.Context(), last)
	if err != nil || got.Doomed != want.Doomed || !got.Deadline.Equal(want.Deadline) || got.Hint != want.Hint {
		t.Fatalf("got %+v and %v, want %+v", got, err, want)
	}
}

func expectPlace(t *testing.T, p Provider, want Place) {
	t.Helper()
	if got, err := p.Describe(t.Context()); err != nil || got != want {
		t.Fatalf("got %+v and %v, want %+v", got, err, want)
	}
}

var noon = Word{Doomed: true, Deadline: time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)}

func TestAWS(t *testing.T) {
	const root = "/latest/meta-data/"
	m := &mock{header: "X-Aws-Ec2-Metadata-Token", value: "first", items: map[string]string{
		root + "instance-type": "m6i.large", root + "placement/availability-zone-id": "use1-az2",
	}}
	p := AWS(serve(t, m))
	expectPlace(t, p, Place{"m6i.large", "m6i", "use1-az2"})
	expect(t, p, Word{}, Word{})
	m.set(func() { m.items[root+"spot/instance-action"] = `{"action":"terminate","time":"2030-01-02T12:00:00Z"}` })
	expect(t, p, Word{}, noon)
	m.set(func() { m.value = "second" })
	expect(t, p, Word{}, noon)

	for _, status := range []int{http.StatusTooManyRequests, http.StatusForbidden, http.StatusServiceUnavailable, 0} {
		m.set(func() { m.status, m.hang = status, status == 0 })
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if word, err := p.Poll(ctx, noon); err == nil || word != noon {
			t.Fatalf("status %d: %+v and %v", status, word, err)
		}
		cancel()
	}
	m.set(func() { m.hang, m.items[root+"spot/instance-action"] = false, `{"time":"soon"` })
	expect(t, p, noon, Word{Doomed: true})
	m.set(func() { m.items = map[string]string{root + "events/recommendations/rebalance": "x"} })
	expect(t, p, noon, Word{Hint: "rebalance x"})

	m.set(func() { m.items = map[string]string{root + "autoscaling/target-lifecycle-state": "InService"} })
	expect(t, p, noon, Word{})
	m.set(func() { m.items[root+"autoscaling/target-lifecycle-state"] = "Terminated" })
	removed, err := p.Poll(t.Context(), Word{})
	if err != nil || !removed.Doomed || time.Until(removed.Deadline) < time.Minute {
		t.Fatal(removed, err)
	}
	expect(t, p, removed, removed)

	tokenless := AWS(serve(t, &mock{status: http.StatusNotFound}))
	if word, err := tokenless.Poll(t.Context(), noon); err == nil || word != noon {
		t.Fatalf("a service without tokens withdrew a notice: %+v and %v", word, err)
	}
}

func TestAnErrorOnOneAWSItemHidesNoOther(t *testing.T) {
	const (
		root                  = "/latest/meta-data/"
		action, state         = root + "spot/instance-action", root + "autoscaling/target-lifecycle-state"
		maintenance, moveAway = root + "events/maintenance/scheduled", root + "events/recommendations/rebalance"
	)
	hinted, removed := Word{Hint: "rebalance x"}, Word{Doomed: true, Removed: true}
	for i, c := range []struct {
		broken     string
		items      map[string]string
		last, want Word
	}{
		{broken: action, items: map[string]string{moveAway: "x"}, want: hinted},
		{broken: state, items: map[string]string{moveAway: "x"}, want: hinted},
		{broken: maintenance, items: map[string]string{moveAway: "x"}, want: hinted},
		{broken: action, items: map[string]string{state: "Terminated"}, want: removed},
		{broken: state, last: noon},
		// What the broken item has said stays.
		{broken: action, last: noon, want: noon},
		{broken: state, last: removed, want: removed},
		{broken: maintenance, last: Word{Hint: "system-reboot"}, want: Word{Hint: "system-reboot"}},
		{broken: moveAway, last: hinted, want: hinted},
	} {
		p := AWS(serve(t, &mock{header: "X-Aws-Ec2-Metadata-Token", value: "token", items: c.items, broken: c.broken}))
		got, err := p.Poll(t.Context(), c.last)
		if err == nil || got.Doomed != c.want.Doomed || got.Removed != c.want.Removed || got.Hint != c.want.Hint {
			t.Errorf("case %d: got %+v and %v, want %+v", i, got, err, c.want)
		}
	}
}

func TestGCP(t *testing.T) {
	const root = "/computeMetadata/v1/instance/"
	m := &mock{header: "Metadata-Flavor", value: "Google", items: map[string]string{
		root + "preempted": "FALSE", root + "zone": "projects/1/zones/us-west1-b", root + "machine-type": "projects/1/machineTypes/n2-standard-8",
	}}
	p := GCP(serve(t, m), 0)
	expectPlace(t, p, Place{"n2-standard-8", "n2", "us-west1-b"})
	expect(t, p, noon, Word{})
	m.set(func() { m.items[root+"preempted"] = "TRUE\n" })
	word, err := p.Poll(t.Context(), Word{})
	if err != nil || !word.Doomed || time.Until(word.Deadline) > gcpNotice || word.Deadline.IsZero() {
		t.Fatal(word, err)
	}
	expect(t, p, word, word)
}

func TestAzure(t *testing.T) {
	m := &mock{header: "Metadata", value: "true", items: map[string]string{
		"/metadata/instance/compute": `{"name":"vm1","vmSize":"Standard_D8s_v5","location":"westus","zone":"2"}`,
	}}
	p := Azure(serve(t, m))
	expectPlace(t, p, Place{"Standard_D8s_v5", "Standard_Ds_v5", "westus-2"})
	for event, want := range map[string]Word{
		`"Preempt","Resources":["vm1"],"NotBefore":"Wed, 02 Jan 2030 12:00:00 GMT"`: noon,
		`"Preempt","Resources":["vm2"]`:                                             {},
		`"Freeze","Resources":["vm1"],"NotBefore":"Wed, 02 Jan 2030 12:00:00 GMT"`:  {},
	} {
		m.set(func() { m.items["/metadata/scheduledevents"] = `{"Events":[{"EventType":` + event + `}]}` })
		expect(t, p, Word{}, want)
	}
}

func TestAnnouncedMaintenanceIsAHintOnceItIsNear(t *testing.T) {
	aws := func(state string, in time.Duration) Provider {
		at := time.Now().Add(in).UTC().Format("2 Jan 2006 15:04:05 GMT")
		return AWS(serve(t, &mock{header: "X-Aws-Ec2-Metadata-Token", value: "token", items: map[string]string{
			"/latest/meta-data/events/maintenance/scheduled": `[{"Code":"instance-retirement","State":"` + state + `","NotBefore":"` + at + `"}]`,
		}}))
	}
	azure := func(kind string, in time.Duration) Provider {
		at := time.Now().Add(in).UTC().Format(http.TimeFormat)
		return Azure(serve(t, &mock{header: "Metadata", value: "true", items: map[string]string{
			"/metadata/instance/compute": `{"name":"vm1"}`,
			"/metadata/scheduledevents":  `{"Events":[{"EventType":"` + kind + `","Resources":["vm1"],"NotBefore":"` + at + `"}]}`,
		}}))
	}
	gcp := func(event string) Provider {
		return GCP(serve(t, &mock{header: "Metadata-Flavor", value: "Google", items: map[string]string{
			"/computeMetadata/v1/instance/preempted": "FALSE", "/computeMetadata/v1/instance/maintenance-event": event,
		}}), 0)
	}
	for name, c := range map[string]struct {
		provider Provider
		hinted   bool
	}{
		"retirement in a minute": {aws("active", time.Minute), true},
		"retirement overdue":     {aws("active", -time.Hour), true},
		"retirement in a week":   {aws("active", 7*24*time.Hour), false},
		"retirement cancelled":   {aws("canceled", time.Minute), false},
		"live migration":         {gcp("MIGRATE_ON_HOST_MAINTENANCE"), true},
		"stop for maintenance":   {gcp("TERMINATE_ON_HOST_MAINTENANCE"), true},
		"no maintenance":         {gcp("NONE"), false},
		"freeze in a minute":     {azure("Freeze", time.Minute), true},
		"reboot in a minute":     {azure("Reboot", time.Minute), true},
		"reboot in 15 minutes":   {azure("Reboot", 15*time.Minute), false},
	} {
		if word, err := c.provider.Poll(t.Context(), Word{}); err != nil || word.Doomed || (word.Hint != "") != c.hinted {
			t.Errorf("%s: got %+v and %v, want a hint: %v", name, word, err, c.hinted)
		}
	}
}

// script is a provider that gives one word at each poll, and fails for nil.
type script struct {
	Provider
	words []*Word
}

func (s *script) Poll(_ context.Context, last Word) (Word, error) {
	if len(s.words) == 0 {
		return last, nil
	}
	word := s.words[0]
	if s.words = s.words[1:]; word == nil {
		return last, errors.New("throttled")
	}
	return *word, nil
}

func TestWatchTellsOnlyOfChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		doomed := &Word{Doomed: true, Deadline: time.Now().Add(time.Minute), Dated: true}
		at := cluster.Millis(doomed.Deadline.UnixMilli())
		past := &Word{Doomed: true, Deadline: time.Now().Add(-time.Hour)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var got []node.Notice
		Watch(ctx, &script{words: []*Word{{}, {Hint: "a"}, {Hint: "a"}, doomed, nil, doomed, {}, past, {Doomed: true}, {}}},
			slog.New(slog.DiscardHandler), func(n node.Notice) { got = append(got, n) })
		want := []node.Notice{{AtRisk: true}, {Doomed: true, Left: time.Minute - 3*pollInterval, At: at}, {}, {Doomed: true}, {Doomed: true}, {}}
		if !slices.Equal(got, want) {
			t.Fatalf("got %+v", got)
		}
	})
}

// Its time is garbled, or had passed when the node first saw it.
func TestANoticeThatIsAlreadyDueStands(t *testing.T) {
	for _, deadline := range []time.Time{{}, bubbleStart.Add(-time.Minute)} {
		if got := watchForAnHour(t, &script{words: []*Word{{Doomed: true, Deadline: deadline}}}); !slices.Equal(got, []node.Notice{{Doomed: true}}) {
			t.Errorf("%d notices, the first %+v", len(got), got[0])
		}
	}
}

// bubbleStart is the time at which synctest begins.
var bubbleStart = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

func watchForAnHour(t *testing.T, provider Provider) (got []node.Notice) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		Watch(ctx, provider, slog.New(slog.DiscardHandler), func(n node.Notice) { got = append(got, n) })
	})
	return got
}

func TestOutlivingAnEarliestTimeIsNoFalseAlarm(t *testing.T) {
	aws := func(state, action string) Provider {
		items := map[string]string{"/latest/meta-data/autoscaling/target-lifecycle-state": state}
		if action != "" {
			items["/latest/meta-data/spot/instance-action"] = action
		}
		return AWS(serve(t, &mock{header: "X-Aws-Ec2-Metadata-Token", value: "token", items: items}))
	}
	azure := func(notBefore string) Provider {
		return Azure(serve(t, &mock{header: "Metadata", value: "true", items: map[string]string{
			"/metadata/instance/compute": `{"name":"vm1"}`,
			"/metadata/scheduledevents":  `{"Events":[{"EventType":"Preempt","Resources":["vm1"],"NotBefore":"` + notBefore + `"}]}`,
		}}))
	}
	for name, p := range map[string]Provider{
		"group":          aws("Terminated", ""),
		"group and spot": aws("Terminated", `{"time":"2022-04-11T22:26:58Z"}`),
		"warm pool":      aws("Warmed:Stopped", ""),
		"gcp":            GCP(serve(t, &mock{header: "Metadata-Flavor", value: "Google", items: map[string]string{"/computeMetadata/v1/instance/preempted": "TRUE"}}), 0),
		"azure, late":    azure("Mon, 11 Apr 2022 22:26:58 GMT"),
		"azure, started": azure(""),
	} {
		word, err := p.Poll(t.Context(), Word{Doomed: true, Deadline: time.Date(2022, 4, 11, 22, 26, 58, 0, time.UTC)})
		if err != nil || !word.Doomed || word.Deadline.After(time.Now()) {
			t.Errorf("%s: %+v and %v", name, word, err)
		}
	}
}

// outage is a provider that gives one word, and then fails each poll after a while.
type outage struct {
	Provider
	word  Word
	takes time.Duration
}

func (o outage) Poll(_ context.Context, last Word) (Word, error) {
	if !last.Doomed {
		return o.word, nil
	}
	time.Sleep(o.takes)
	return last, errors.New("unavailable")
}

func TestALastingNoticeOutlastsAnOutageOfTheService(t *testing.T) {
	for _, takes := range []time.Duration{0, 4 * pollTimeout} {
		got := watchForAnHour(t, outage{word: Word{Doomed: true, Deadline: bubbleStart.Add(20 * time.Second)}, takes: takes})
		if !slices.Equal(got, []node.Notice{{Doomed: true, Left: 20 * time.Second}}) {
			t.Errorf("with polls of %v: %+v", takes, got)
		}
	}
}

// The hint changes after the deadline.
func TestASpotNoticeStandsUntilItIsWithdrawn(t *testing.T) {
	due := bubbleStart.Add(20 * time.Second)
	got := watchForAnHour(t, &script{words: slices.Concat(slices.Repeat([]*Word{{Doomed: true, Deadline: due}}, 100),
		slices.Repeat([]*Word{{Doomed: true, Deadline: due, Hint: "a"}}, 1000), []*Word{{}})})
	if !slices.Equal(got, []node.Notice{{Doomed: true, Left: 20 * time.Second}, {Doomed: true, AtRisk: true}, {}}) {
		t.Errorf("got %+v", got)
	}
}

func TestASlowAWSServiceHidesNoNotice(t *testing.T) {
	t.Parallel()
	p := AWS(serve(t, &mock{header: "X-Aws-Ec2-Metadata-Token", value: "token", delay: 600 * time.Millisecond, items: map[string]string{
		"/latest/meta-data/spot/instance-action": `{"action":"terminate","time":"2030-01-02T12:00:00Z"}`,
	}}))
	var word Word
	var err error
	for try := 0; try < 5 && !word.Doomed; try++ { // as Watch does, should this machine stall
		word, err = p.Poll(t.Context(), word)
	}
	if !word.Doomed {
		t.Fatal(err)
	}
}

// Go never sends loopback traffic to a proxy, so a mock could not show this.
func TestMetadataIsNotAskedThroughAProxy(t *testing.T) {
	if unproxied().GetTransport().Proxy != nil || direct.Transport.(*http.Transport).Proxy != nil {
		t.Fatal("a client obeys HTTP_PROXY")
	}
}
