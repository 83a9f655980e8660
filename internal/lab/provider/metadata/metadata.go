// Package metadata serves one machine's instance metadata as AWS, Google Cloud
// or Azure does, and misbehaves on request as the real services are known to.
package metadata

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// The clouds, by their names in a node's --cloud.
const (
	AWS   = "aws"
	GCP   = "gcp"
	Azure = "azure"
)

// Clouds lists them all.
var Clouds = []string{AWS, GCP, Azure}

// Fault is a way to misbehave. The empty one is none.
type Fault string

// The faults last until another is set.
const (
	// ExpiredTokens accepts each token only once.
	ExpiredTokens Fault = "expired-tokens"
	// Throttled refuses every other request.
	Throttled Fault = "throttled"
	// Hangs answers nothing.
	Hangs Fault = "hangs"
	// MalformedTime gives a notice whose time cannot be parsed.
	MalformedTime Fault = "malformed-time"
	// PastTime gives a notice whose time is an hour ago.
	PastTime Fault = "past-time"
	// ClockAhead and ClockBehind skew the service's clock by a minute.
	ClockAhead  Fault = "clock-ahead"
	ClockBehind Fault = "clock-behind"
)

// Faults lists them all.
var Faults = []Fault{ExpiredTokens, Throttled, Hangs, MalformedTime, PastTime, ClockAhead, ClockBehind}

const (
	ttlHeader   = "X-Aws-Ec2-Metadata-Token-Ttl-Seconds"
	tokenHeader = "X-Aws-Ec2-Metadata-Token"
	maxTTL      = 21600
	maxTokens   = 1024
)

// Service is one machine's endpoint. Set the exported fields before serving.
type Service struct {
	// Cloud is AWS if empty. Only AWS has tokens, and Azure has no hints.
	Cloud                          string
	InstanceID, InstanceType, Zone string
	OnDemand                       bool

	mu       sync.Mutex
	tokens   map[string]time.Time // when each expires
	deadline time.Time
	hinted   time.Time
	fault    Fault
	requests int
	changes  int
}

// SetDeadline gives notice. The zero time withdraws it.
func (s *Service) SetDeadline(t time.Time) { s.change(func() { s.deadline = t }) }

// SetHint issues a rebalance recommendation, or on Google Cloud announces maintenance. The zero time withdraws it.
func (s *Service) SetHint(t time.Time) { s.change(func() { s.hinted = t }) }

// SetFault replaces the current fault.
func (s *Service) SetFault(f Fault) { s.change(func() { s.fault = f }) }

func (s *Service) change(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
	s.changes++
}

func (s *Service) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	status, body := s.answer(w.Header(), r)
	if status == 0 {
		<-r.Context().Done()
		return
	}
	w.Header().Set("Content-Type", "text/plain")
	w.WriteHeader(status)
	_, _ = io.WriteString(w, body)
}

// answer returns a status and body, or zero to hang.
func (s *Service) answer(header http.Header, r *http.Request) (int, string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests++
	header.Set("Date", s.skewed(time.Now()).Format(http.TimeFormat))
	token := r.Header.Get(tokenHeader)
	switch {
	case s.fault == Hangs:
		return 0, ""
	case s.fault == Throttled && s.requests%2 == 0:
		return http.StatusTooManyRequests, ""
	case s.Cloud == GCP && r.Method == http.MethodGet:
		return s.answerGCP(header, r)
	case s.Cloud == Azure && r.Method == http.MethodGet:
		return s.answerAzure(r)
	case s.Cloud != GCP && s.Cloud != Azure && r.Method == http.MethodPut && r.URL.Path == "/latest/api/token":
		return s.issueToken(header, r)
	case r.Method != http.MethodGet:
		return http.StatusMethodNotAllowed, ""
	case time.Now().After(s.tokens[token]):
		return http.StatusUnauthorized, ""
	}
	if s.fault == ExpiredTokens {
		delete(s.tokens, token)
	}
	if item := s.item(r.URL.Path); item != "" {
		return http.StatusOK, item
	}
	return http.StatusNotFound, ""
}

func (s *Service) issueToken(header http.Header, r *http.Request) (int, string) {
	if r.Header.Get("X-Forwarded-For") != "" {
		return http.StatusForbidden, ""
	}
	ttl, err := strconv.Atoi(r.Header.Get(ttlHeader))
	if err != nil || ttl < 1 || ttl > maxTTL {
		return http.StatusBadRequest, ""
	}
	if s.tokens == nil || len(s.tokens) >= maxTokens {
		s.tokens = map[string]time.Time{}
	}
	token := rand.Text()
	s.tokens[token] = time.Now().Add(time.Duration(ttl) * time.Second)
	header.Set(ttlHeader, strconv.Itoa(ttl))
	return http.StatusOK, token
}

// item returns what is at a path, or nothing.
func (s *Service) item(path string) string {
	const root = "/latest/meta-data/"
	switch path {
	case root + "instance-id":
		return s.InstanceID
	case root + "instance-type":
		return s.InstanceType
	case root + "placement/availability-zone", root + "placement/availability-zone-id":
		return s.Zone
	case root + "instance-life-cycle":
		if s.OnDemand {
			return "on-demand"
		}
		return "spot"
	case root + "spot/instance-action":
		if !s.deadline.IsZero() {
			return fmt.Sprintf(`{"action": "terminate", "time": %q}`, s.statedDeadline(time.RFC3339))
		}
	case root + "spot/termination-time":
		if !s.deadline.IsZero() {
			return s.statedDeadline(time.RFC3339)
		}
	case root + "events/recommendations/rebalance":
		if !s.hinted.IsZero() {
			return fmt.Sprintf(`{"noticeTime": %q}`, s.skewed(s.hinted).Format(time.RFC3339))
		}
	}
	return ""
}

func (s *Service) statedDeadline(layout string) string {
	switch s.fault {
	case MalformedTime:
		return "soon"
	case PastTime:
		return s.deadline.Add(-time.Hour).UTC().Format(layout)
	default:
		return s.skewed(s.deadline).Format(layout)
	}
}

// skewed returns a time by the service's own clock, in UTC.
func (s *Service) skewed(t time.Time) time.Time {
	switch s.fault {
	case ClockAhead:
		return t.Add(time.Minute).UTC()
	case ClockBehind:
		return t.Add(-time.Minute).UTC()
	default:
		return t.UTC()
	}
}
