package cloud

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"time"
)

// gcpNotice is the most that Google allows after a preemption, by default.
const gcpNotice = 30 * time.Second

var errNoItem = errors.New("the service has no such item")

// service is a metadata service that needs only a header on each request.
type service struct {
	url, header, value string
	dater              *dater
}

// direct ignores any proxy, which could not reach a machine's own service.
var direct = &http.Client{
	Transport:     &http.Transport{},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func (s service) get(ctx context.Context, path string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(s.url, "/")+path, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set(s.header, s.value)
	response, err := s.dater.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return "", fmt.Errorf("read %s: %w", path, errNoItem)
	} else if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("read %s: %s", path, response.Status)
	}
	b, err := io.ReadAll(io.LimitReader(response.Body, maxItemBytes))
	return strings.TrimSpace(string(b)), err
}

// optional returns "" for an item that the service lacks. It limits its own time.
func (s service) optional(ctx context.Context, path string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	item, err := s.get(ctx, path)
	if errors.Is(err, errNoItem) {
		return "", nil
	}
	return item, err
}

type google struct {
	service
	notice time.Duration
}

// GCP returns Compute Engine's metadata server at a URL, or at its usual address. The server does
// not say how long a notice is, so the caller does, or passes zero for Google's default.
func GCP(url string, notice time.Duration) Provider {
	return google{service{cmp.Or(url, "http://metadata.google.internal"), "Metadata-Flavor", "Google", &dater{client: direct}}, cmp.Or(notice, gcpNotice)}
}

func (g google) Poll(ctx context.Context, last Word) (Word, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	preempted, err := g.get(ctx, "/computeMetadata/v1/instance/preempted")
	switch {
	case err != nil:
		return last, err
	case preempted == "FALSE":
		return g.pollMaintenance(ctx, last)
	case preempted != "TRUE":
		return last, fmt.Errorf("preempted is %.40q", preempted)
	case last.Doomed:
		return Word{Doomed: true, Deadline: last.Deadline, Untimed: true}, nil
	}
	return Word{Doomed: true, Deadline: time.Now().Add(g.notice - pollInterval), Untimed: true}, nil
}

// pollMaintenance takes work on the machine's host for a hint. Google names no time, and the
// machine is usually only paused while it is moved, or else restarted.
func (g google) pollMaintenance(ctx context.Context, last Word) (Word, error) {
	event, err := g.get(ctx, "/computeMetadata/v1/instance/maintenance-event")
	switch {
	case errors.Is(err, errNoItem) || (err == nil && event == "NONE"):
		return Word{}, nil
	case err != nil:
		return Word{Hint: last.Hint}, err
	case !strings.HasSuffix(event, "_ON_HOST_MAINTENANCE"):
		return Word{Hint: last.Hint}, fmt.Errorf("maintenance-event is %.40q", event)
	}
	return Word{Hint: maintenanceHint(event, time.Now())}, nil
}

func (g google) Instance(ctx context.Context) (string, error) {
	return g.optional(ctx, "/computeMetadata/v1/instance/id")
}

func (g google) Describe(ctx context.Context) (Place, error) {
	kind, err := g.get(ctx, "/computeMetadata/v1/instance/machine-type")
	if err != nil {
		return Place{}, err
	}
	zone, err := g.get(ctx, "/computeMetadata/v1/instance/zone")
	family, _, _ := strings.Cut(path.Base(kind), "-")
	return Place{path.Base(kind), family, path.Base(zone)}, err
}
