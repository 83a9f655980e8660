// Package s3test runs a real S3 server on loopback for tests.
package s3test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Bucket exists on every Server.
const Bucket = "backups"

// Server is a run of `rclone serve s3`, which keeps each object as a file under Dir.
type Server struct{ Endpoint, Dir string }

// Isolate hides the user's own AWS settings from a test and its children, and
// points every AWS service, the metadata service too, at the test's own server.
func Isolate(t *testing.T, url string) {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	dir := t.TempDir()
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(dir, "config"))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(dir, "credentials"))
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", url)
	t.Setenv("AWS_ENDPOINT_URL", url)
	t.Setenv("AWS_REGION", "us-east-1")
}

// Start runs a server and puts its keys in the environment. It skips the test without rclone.
func Start(t *testing.T) Server {
	if help, _ := exec.Command("rclone", "serve", "s3", "--help").Output(); !strings.Contains(string(help), "--auth-key") {
		t.Skip("this needs an S3 server: put rclone 1.65 or later on PATH")
	}
	const id, secret = "test-id", "test-secret"
	dir := t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, Bucket), 0o700); err != nil {
		t.Fatal(err)
	}
	// Tests change files behind the server's back, so it may hardly cache them. With a time of zero, rclone spins on its own locks.
	cmd := exec.Command("rclone", "serve", "s3", dir, "--addr", "127.0.0.1:0", "--auth-key", id+","+secret, "--config", "", "--dir-cache-time", "1ms")
	log, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	defer time.AfterFunc(time.Minute, func() { _ = cmd.Process.Kill() }).Stop()
	address := regexp.MustCompile(`http://127\.0\.0\.1:[1-9]\d*`)
	for lines := bufio.NewScanner(log); lines.Scan(); {
		if t.Log(lines.Text()); address.Match(lines.Bytes()) {
			server := Server{address.FindString(lines.Text()), dir}
			go func() { _, _ = io.Copy(io.Discard, log) }()
			Isolate(t, server.Endpoint)
			t.Setenv("AWS_ACCESS_KEY_ID", id)
			t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
			return server
		}
	}
	t.Fatal("rclone did not start")
	return Server{}
}
