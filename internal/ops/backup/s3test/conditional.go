package s3test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// Conditional returns an endpoint in front of the server that heeds "If-None-Match: *" as Amazon does, which rclone ignores.
func (s Server) Conditional(t *testing.T) string {
	target, err := url.Parse(s.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	// rclone shows a file while it is being written, so no read may overlap such a write.
	var creating sync.RWMutex
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-None-Match") != "*" {
			creating.RLock()
			defer creating.RUnlock()
			proxy.ServeHTTP(w, r)
			return
		}
		creating.Lock()
		defer creating.Unlock()
		if _, err := os.Stat(filepath.Join(s.Dir, r.URL.Path)); err != nil {
			proxy.ServeHTTP(w, r)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusPreconditionFailed)
		_, _ = io.WriteString(w, "<Error><Code>PreconditionFailed</Code><Message>The object exists.</Message></Error>")
	}))
	t.Cleanup(front.Close)
	return front.URL
}
