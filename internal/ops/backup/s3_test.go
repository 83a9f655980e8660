package backup

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestS3(t *testing.T) {
	server := s3test.Start(t)
	open := func(place string) Storage {
		storage, err := OpenStorage(t.Context(), place, S3Options{Endpoint: server.Endpoint})
		must(t, err)
		return storage
	}
	storage := open("s3://" + s3test.Bucket + "/nightly/a b/")
	must(t, testOptions.checkVacant(t.Context(), storage))
	m := sample(t, storage, "b")
	wantError(t, testOptions.checkVacant(t.Context(), storage), "already holds a backup")
	target := commandtest.NewCluster(3)
	_, err := restoreFrom(t.Context(), storage, target, Refuse)
	must(t, err)
	checkSample(t, target)

	_, err = ReadManifest(t.Context(), open("s3://"+s3test.Bucket+"/typo"), testOptions)
	wantError(t, err, "there is no backup there")
	wantError(t, testOptions.checkVacant(t.Context(), open("s3://typo/nightly")), "NoSuchBucket")
	must(t, os.Remove(filepath.Join(server.Dir, s3test.Bucket, "nightly/a b", fileName(m.part(2).Run, 2))))
	wantError(t, m.Verify(t.Context(), storage, testOptions), "shard-0000002.zst is missing")

	t.Setenv("AWS_SECRET_ACCESS_KEY", "mistyped-secret")
	_, err = ReadManifest(t.Context(), open("s3://"+s3test.Bucket+"/nightly/a b"), testOptions)
	if wantError(t, err, "SignatureDoesNotMatch"); strings.Contains(err.Error(), "mistyped-secret") {
		t.Errorf("the secret is in %q", err)
	}
}

func TestMetadataServiceIsAskedOnlyWhenAllowed(t *testing.T) {
	var asked atomic.Int64
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer mock.Close()
	for name, c := range map[string]struct{ variable, value, config string }{
		"instance":  {"AWS_DEFAULTS_MODE", "auto", ""},
		"container": {"AWS_CONTAINER_CREDENTIALS_FULL_URI", mock.URL, ""},
		"role":      {"AWS_PROFILE", "p", "[profile p]\nrole_arn = arn:aws:iam::123456789012:role/r\ncredential_source = Ec2InstanceMetadata\n"},
	} {
		t.Run(name, func(t *testing.T) {
			s3test.Isolate(t, mock.URL)
			t.Setenv(c.variable, c.value)
			must(t, os.WriteFile(os.Getenv("AWS_CONFIG_FILE"), []byte(c.config), 0o600))
			asked.Store(0)
			_, err := openBucket(t.Context(), "bucket", S3Options{Endpoint: mock.URL})
			if wantError(t, err, "--s3-machine-role"); asked.Load() != 0 {
				t.Fatal("the metadata service was asked")
			}
			b, err := openBucket(t.Context(), "bucket", S3Options{Endpoint: mock.URL, MachineRole: true})
			must(t, err)
			if _, err := b.client.Options().Credentials.Retrieve(t.Context()); err == nil || asked.Load() == 0 {
				t.Fatalf("the metadata service was not asked: %v", err)
			}
		})
	}
	t.Run("keys in a file", func(t *testing.T) {
		s3test.Isolate(t, mock.URL)
		must(t, os.WriteFile(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), []byte("[default]\r\naws_access_key_id = id\r\naws_secret_access_key = secret\r\n"), 0o600))
		b, err := openBucket(t.Context(), "bucket", S3Options{Endpoint: mock.URL})
		must(t, err)
		if keys, err := b.client.Options().Credentials.Retrieve(t.Context()); err != nil || keys.SecretAccessKey != "secret" {
			t.Fatalf("the keys were not read: %v", err)
		}
	})
}

func TestBadPlaces(t *testing.T) {
	for _, c := range []struct{ place, endpoint, want string }{
		{"", "", "name a directory"},
		{"gs://bucket", "", `not a "gs" URL`},
		{"s3://", "", "s3://BUCKET/PREFIX"},
		{"s3://id:hunter2@bucket/x", "", "no host, port or credentials"},
		{"s3://bucket", "http://id:hunter2@127.0.0.1", "with no credentials"},
		{"s3://bucket", "127.0.0.1", "an S3 endpoint is"},
		{"s3:/bucket", "", "both slashes"},
		{"S3:/bucket", "", "both slashes"},
		{"gs:/bucket", "", "looks like an address"},
		{"s3//bucket", "", "looks like an address"},
		{"id:hunter2@host:backups", "", "looks like an address"},
		{"10.0.0.11:9000/bucket", "", "looks like an address"},
		{"bucket/prefix", "http://127.0.0.1", "is a directory"},
	} {
		_, err := OpenStorage(context.Background(), c.place, S3Options{Endpoint: c.endpoint})
		if wantError(t, err, c.want); strings.Contains(err.Error(), "hunter2") {
			t.Errorf("a secret is in %q", err)
		}
	}
}

func TestADownloadThatBreaksOffIsRepeated(t *testing.T) {
	dir := t.TempDir()
	sample(t, Dir(dir), "b")
	var begun sync.Map
	mock := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content, _ := os.ReadFile(filepath.Join(dir, strings.TrimPrefix(r.URL.Path, "/bucket")))
		w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		if _, again := begun.LoadOrStore(r.URL.Path, true); !again {
			content = content[:len(content)/2]
		}
		_, _ = w.Write(content)
	}))
	target := commandtest.NewCluster(3)
	_, err := restoreFrom(t.Context(), bucketAt(t, mock), target, Refuse)
	must(t, err)
	checkSample(t, target)
}

// bucketAt opens a bucket on a mock, which it closes after the test.
func bucketAt(t *testing.T, mock *httptest.Server) Storage { return namedBucketAt(t, "bucket", mock) }

func namedBucketAt(t *testing.T, name string, mock *httptest.Server) Storage {
	return bucketWith(t, name, S3Options{}, mock)
}

func bucketWith(t *testing.T, name string, options S3Options, mock *httptest.Server) Storage {
	t.Cleanup(mock.Close)
	s3test.Isolate(t, mock.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	options.Endpoint = mock.URL
	storage, err := OpenStorage(t.Context(), "s3://"+name, options)
	must(t, err)
	return storage
}

func TestUploadsAreSummedAndRepeatedWhenTheServerAsks(t *testing.T) {
	for answer, repeated := range map[string]bool{
		"429 TooManyRequests": true, "408 Timeout": true, "400 IncompleteBody": true, "400 BadDigest": true, "409 OperationAborted": true,
		"403 AccessDenied": false,
	} {
		var asked atomic.Int64
		storage := bucketAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if sum := md5.Sum(body); string(body) != "content" || r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) {
				t.Errorf("%q came with the MD5 %q", body, r.Header.Get("Content-MD5"))
			}
			if asked.Add(1) == 1 {
				status, _ := strconv.Atoi(answer[:3])
				w.WriteHeader(status)
				fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", answer[4:])
			}
		})))
		if err := testOptions.put(t.Context(), storage, "file", strings.NewReader("content")); (err == nil) != repeated {
			t.Errorf("after %s: %v", answer, err)
		}
	}
}

func TestADirectoryBucketGetsACRCAndNoMD5(t *testing.T) {
	storage := namedBucketAt(t, "shop--use1-az4--x-s3", httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("session") {
			fmt.Fprint(w, "<CreateSessionResult><Credentials><AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>"+
				"<SessionToken>token</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration></Credentials></CreateSessionResult>")
			return
		}
		const crc = "y/Q5Jg==" // 0xcbf43926
		if body, _ := io.ReadAll(r.Body); string(body) != "123456789" || r.Header.Get("Content-MD5") != "" || r.Header.Get("X-Amz-Checksum-Crc32") != crc {
			w.WriteHeader(http.StatusNotImplemented)
		}
	})))
	must(t, storage.Put(t.Context(), "file", strings.NewReader("123456789")))
}

func TestAStalledTransferIsRepeated(t *testing.T) {
	var begun sync.Map
	over := make(chan struct{})
	defer close(over)
	storage := bucketWith(t, "bucket", S3Options{quiet: 300 * time.Millisecond}, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, again := begun.LoadOrStore(r.Method, true)
		if r.Method == http.MethodGet {
			fmt.Fprint(w, "con")
			_ = http.NewResponseController(w).Flush()
		}
		if !again {
			<-over
		}
		_, _ = io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, "tent")
	})))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, testOptions.put(ctx, storage, "file", bytes.NewReader(make([]byte, 16<<20)))) // more than sockets buffer
	var got []byte
	must(t, testOptions.get(ctx, storage, "file", func(file io.Reader) (err error) {
		got, err = io.ReadAll(file)
		return err
	}))
	if string(got) != "content" {
		t.Errorf("got %q", got)
	}
}
