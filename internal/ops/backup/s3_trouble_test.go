package backup

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
)

func TestAServerThatPrefersHTTP2(t *testing.T) {
	mock := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if _, _ = io.Copy(io.Discard, r.Body); r.ProtoMajor != 1 {
			t.Errorf("the request came by %s, on which a stall goes unnoticed", r.Proto)
		}
	}))
	mock.EnableHTTP2 = true
	mock.StartTLS()
	defer mock.Close()
	s3test.Isolate(t, mock.URL)
	bundle := filepath.Join(t.TempDir(), "bundle.pem")
	must(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: mock.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundle)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	storage, err := OpenStorage(t.Context(), "s3://bucket", S3Options{Endpoint: mock.URL})
	must(t, err)
	must(t, storage.Put(t.Context(), "file", strings.NewReader("content")))
}

func TestEveryServerErrorThatMayPassIsWaitedOut(t *testing.T) {
	for status, repeated := range map[int]bool{507: true, 520: true, 522: true, 524: true, http.StatusNotImplemented: false} {
		var asked atomic.Int64
		storage := bucketAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, _ = io.Copy(io.Discard, r.Body); asked.Add(1) == 1 {
				w.WriteHeader(status)
				fmt.Fprint(w, "<html><body>from a proxy</body></html>")
			}
		})))
		if err := testOptions.put(t.Context(), storage, "file", strings.NewReader("content")); (err == nil) != repeated {
			t.Errorf("after %d: %v", status, err)
		}
	}
}

func TestAnErrorReplyThatBreaksOffIsAskedForAgain(t *testing.T) {
	const reply = "<Error><Code>NoSuchKey</Code></Error>"
	var asked atomic.Int64
	storage := bucketAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
		w.WriteHeader(http.StatusNotFound)
		if fmt.Fprint(w, reply[:10]); asked.Add(1) > 1 {
			fmt.Fprint(w, reply[10:])
		}
	})))
	if found, err := testOptions.exists(t.Context(), storage, "file"); found || err != nil {
		t.Errorf("found %t, with the error %v", found, err)
	}
}

func TestASlowMetadataServiceGivesCredentials(t *testing.T) {
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut:
			w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "60")
			fmt.Fprint(w, "token")
		case strings.HasSuffix(r.URL.Path, "/"):
			fmt.Fprint(w, "role")
		default:
			time.Sleep(700 * time.Millisecond)
			fmt.Fprint(w, `{"Code": "Success", "AccessKeyId": "id", "SecretAccessKey": "secret", "Expiration": "2099-01-01T00:00:00Z"}`)
		}
	}))
	defer mock.Close()
	s3test.Isolate(t, mock.URL)
	b, err := openBucket(t.Context(), "bucket", S3Options{Endpoint: mock.URL, MachineRole: true})
	must(t, err)
	_, err = b.client.Options().Credentials.Retrieve(t.Context())
	must(t, err)
}
