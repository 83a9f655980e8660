package main

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// asCommand, in the environment, makes the test binary run as spotkv.
const asCommand = "RUN_AS_SPOTKV"

func TestMain(m *testing.M) {
	if os.Getenv(asCommand) != "" {
		main()
		return
	}
	m.Run()
}

// noticeHeard runs a node against a mock of a metadata service, and returns the time that its first notice leaves it.
func noticeHeard(t *testing.T, service http.HandlerFunc, flags ...string) time.Duration {
	t.Parallel()
	mock := httptest.NewServer(service)
	defer mock.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	node := exec.CommandContext(ctx, os.Args[0], append([]string{
		"node", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--pool", "p", "--zone", "z", "--metadata-url", mock.URL,
	}, flags...)...)
	node.Env = append(os.Environ(), asCommand+"=1")
	stderr, err := node.StderrPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := node.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { cancel(); _ = node.Wait() }()
	var log []string
	notice := regexp.MustCompile(`doomed=true left=(\S+)`)
	for lines := bufio.NewScanner(stderr); lines.Scan(); log = append(log, lines.Text()) {
		if match := notice.FindStringSubmatch(lines.Text()); match != nil {
			left, _ := time.ParseDuration(match[1])
			return left
		}
	}
	t.Fatalf("the node heard no notice:\n%s", strings.Join(log, "\n"))
	return 0
}

func TestNodeWaitsForAzuresFirstAnswer(t *testing.T) {
	left := noticeHeard(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/metadata/scheduledevents" {
			fmt.Fprint(w, `{"name":"vm1"}`)
			return
		}
		select {
		case <-r.Context().Done():
		case <-time.After(3 * time.Second): // longer than any later poll may take
			notBefore := time.Now().Add(time.Minute).UTC().Format(http.TimeFormat)
			fmt.Fprintf(w, `{"Events":[{"EventType":"Preempt","Resources":["vm1"],"NotBefore":%q}]}`, notBefore)
		}
	}, "--cloud", "azure")
	if left < 30*time.Second || left > time.Minute {
		t.Errorf("%v left, want nearly a minute", left)
	}
}

func TestNodeTakesGooglesLongNotice(t *testing.T) {
	left := noticeHeard(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "TRUE") }, "--cloud", "gcp", "--gcp-notice", "120s")
	if left < 90*time.Second || left > 120*time.Second {
		t.Errorf("%v left, want nearly 2 minutes", left)
	}
}
