package monitor

import (
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestIdleConnectionsKeepNoProbeOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port, err := Start(listener, Process{Healthy: func() error { return nil }}, Options{Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	for i := range 2 * maxConnections {
		client := &http.Client{Transport: &http.Transport{}, Timeout: time.Minute}
		defer client.CloseIdleConnections()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodHead, "http://"+listener.Addr().String()+"/healthz", nil)
		reply, err := client.Do(request)
		if err != nil {
			t.Fatalf("probe %d: %v", i, err)
		}
		reply.Body.Close()
	}
}
