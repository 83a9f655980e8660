package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
)

// These mocks do what Amazon's and Google's documents, and their users' reports, say that they do.

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func mockBucket(t *testing.T, options S3Options, serve http.HandlerFunc) *bucket {
	mock := httptest.NewServer(serve)
	t.Cleanup(mock.Close)
	s3test.Isolate(t, mock.URL)
	writeKeys(t, "first")
	options.Endpoint = mock.URL
	b, err := openBucket(t.Context(), "bucket/file", options)
	must(t, err)
	return b
}

func writeKeys(t *testing.T, id string) {
	must(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte("[default]\naws_access_key_id = "+id+"\naws_secret_access_key = secret\n"), 0o600))
}

func TestOnlyNewObjectsAskForEncryptionAndAClass(t *testing.T) {
	var begun atomic.Int32
	options := S3Options{NewObjects: NewObjects{"aws:kms", "alias/shop", "STANDARD_IA"}, largestUpload: partsPerUpload}
	b := mockBucket(t, options, func(w http.ResponseWriter, r *http.Request) {
		got := r.Header.Get("X-Amz-Server-Side-Encryption") + r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") + r.Header.Get("X-Amz-Storage-Class")
		want, signed := "", r.Header.Get("Authorization")
		if r.URL.Query().Has("uploads") || r.URL.Query().Get("x-id") == "PutObject" {
			want = "aws:kmsalias/shopSTANDARD_IA"
			begun.Add(1)
		}
		if got != want || strings.Contains(signed, "x-amz-storage-class") != (want != "") {
			t.Errorf("%s %s has %q, signed as %s", r.Method, r.URL, got, signed)
		}
		if strings.Contains(signed, "accept-encoding") || r.Header.Get("Accept-Encoding") != "identity" {
			t.Errorf("Google would refuse or compress %s %s", r.Method, r.URL)
		}
		fmt.Fprint(w, "<Result><UploadId>1</UploadId></Result>")
	})
	must(t, b.Put(t.Context(), "", strings.NewReader("small")))
	must(t, b.Put(t.Context(), "", strings.NewReader("more than one part")))
	_, err := b.sizeOf(t.Context(), "")
	must(t, err)
	if begun.Load() != 2 {
		t.Errorf("%d files were begun", begun.Load())
	}
}

func TestBadSettingsForNewObjects(t *testing.T) {
	for objects, want := range map[NewObjects]string{
		{Encryption: "kms"}: "is AES256", {Encryption: "AES256", KMSKey: "k"}: "needs --s3-encryption", {StorageClass: "DEEP_ARCHIVE"}: "cannot be read",
	} {
		_, err := OpenStorage(t.Context(), "s3://bucket", S3Options{NewObjects: objects})
		wantError(t, err, want)
	}
}

func TestKeysThatAreRenewedInTheirFile(t *testing.T) {
	var valid atomic.Value
	valid.Store("first")
	b := mockBucket(t, S3Options{fileKeysTime: 1}, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "="+valid.Load().(string)+"/") {
			refuse(w, http.StatusBadRequest, "ExpiredToken")
		}
	})
	must(t, b.Put(t.Context(), "", strings.NewReader("x")))
	valid.Store("second")
	// The program that renews them is late, and is then caught between emptying the file and writing it.
	o, failures := testOptions, 0
	o.Retrying = func(error) {
		if failures++; failures == 1 {
			must(t, os.Truncate(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), 0))
		} else {
			writeKeys(t, "second")
		}
	}
	must(t, o.put(t.Context(), b, "", strings.NewReader("x")))
}

func TestRefusalsThatDoNotPassAreNotWaitedOut(t *testing.T) {
	for code, want := range map[string]string{"ExpiredToken": "ExpiredToken", "InvalidObjectState": "have S3 restore it", "PermanentRedirect": "--s3-region"} {
		b := mockBucket(t, S3Options{}, func(w http.ResponseWriter, _ *http.Request) { refuse(w, http.StatusForbidden, code) })
		_, err := b.Open(t.Context(), "")
		if wantError(t, err, want); isPassing(err) {
			t.Errorf("%s would be waited out", code)
		}
	}
}

func TestAnUploadThatMeetsItsOwnFile(t *testing.T) {
	for stored, wantFailure := range map[string]bool{"own": false, "another's": true} {
		var mu sync.Mutex
		exists := false
		b := mockBucket(t, S3Options{}, func(w http.ResponseWriter, r *http.Request) {
			mu.Lock()
			defer mu.Unlock()
			switch {
			case r.Method == http.MethodGet && exists:
				fmt.Fprint(w, stored)
			case r.Method == http.MethodGet:
				refuse(w, http.StatusNotFound, "NoSuchKey")
			case exists:
				refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
			default:
				exists = true
				refuse(w, http.StatusInternalServerError, "InternalError")
			}
		})
		err := NewFile{"file", b}.write(t.Context(), &testOptions, func(draft *os.File) error {
			_, err := io.WriteString(draft, "own")
			return err
		})
		if (err != nil) != wantFailure {
			t.Errorf("with %s file there: %v", stored, err)
		}
	}
}

func TestAnUploadInPartsWhoseEndIsRepeated(t *testing.T) {
	var ends atomic.Int32
	b := mockBucket(t, S3Options{largestUpload: partsPerUpload}, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") && ends.Add(1) == 1 {
			refuse(w, http.StatusNotFound, "NoSuchUpload")
			return
		}
		fmt.Fprint(w, "<Result><UploadId>1</UploadId></Result>")
	})
	must(t, testOptions.put(t.Context(), b, "", strings.NewReader("more than one part")))
}

func TestKeysThatTheServerCallsExpiredAreFetchedAgainAtOnce(t *testing.T) {
	var valid atomic.Value
	valid.Store("first")
	b := mockBucket(t, S3Options{fileKeysTime: time.Hour}, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), "="+valid.Load().(string)+"/") {
			refuse(w, http.StatusBadRequest, "ExpiredToken")
		}
	})
	must(t, b.Put(t.Context(), "", strings.NewReader("x")))
	valid.Store("second")
	writeKeys(t, "second")
	_ = b.Put(t.Context(), "", strings.NewReader("x")) // which may be signed with the first
	must(t, b.Put(t.Context(), "", strings.NewReader("x")))
}

// archiving is a place in which some files cannot be read.
type archiving struct {
	Storage
	suffix string
}

func (a archiving) Folder(name string) Storage { return archiving{a.Storage.Folder(name), a.suffix} }

func (a archiving) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	file, err := a.Storage.Open(ctx, name)
	if whole := path.Join(a.String(), name); err == nil && strings.Contains(whole, "/000001/") && strings.HasSuffix(whole, a.suffix) {
		return nil, errors.Join(errArchived, file.Close())
	}
	return file, err
}

func TestASeriesGoesOnPastArchivedFiles(t *testing.T) {
	for _, suffix := range []string{".zst", manifestName} {
		place, s := Dir(t.TempDir()), &shop{keys: map[string]string{"order": "placed"}}
		s.begin(t, place)()
		s.begin(t, archiving{place, suffix})()
		wantKeys(t, archiving{place, suffix}, s.keys)
	}
}
