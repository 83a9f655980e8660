// Package secured tests the built program as an operator runs it: separate
// processes, one settings file, a secret, passwords and TLS.
package secured

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/lab/provider/metadata"
	"github.com/spotkv/spotkv/internal/lab/provider/network"
)

const (
	nodes        = 6
	password     = "password-for-clients"
	httpPassword = "password-for-monitoring"
	// Process i has firstPort+i and firstHTTPPort+i. The gateway is number nodes.
	firstPort, firstHTTPPort = 7720, 7740
	patience                 = 2 * time.Minute
)

type cluster struct {
	dir, host string
	tls       *tls.Config
	metadata  string
	processes map[int]*exec.Cmd
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{dir: t.TempDir(), host: network.PickLoopback().String(), processes: map[int]*exec.Cmd{}}
	// Go reuses a test's result until something that it read changes.
	for _, source := range []string{"../../cmd", "../../internal"} {
		_ = filepath.WalkDir(source, func(string, fs.DirEntry, error) error { return nil })
	}
	if out, err := exec.Command("go", "build", "-o", c.path("spotkv"), "../../cmd/spotkv").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	notices := httptest.NewServer(&metadata.Service{})
	t.Cleanup(notices.Close)
	c.metadata = notices.URL
	c.writeCertificate(t)
	c.write(t, "password", password+"\n")
	c.write(t, "http-password", httpPassword+"\r\n")
	c.write(t, "spotkv.yaml", fmt.Sprintf(`
seed: %s
secret-file: secret
http-password-file: http-password
log-format: json
log-level: debug
node: {zone: z, memory-mb: 64, cloud: aws, metadata-url: %q, http-tls-cert: cert, http-tls-key: key}
gateway: {password-file: password, tls-cert: cert, tls-key: key, http-tls-cert: cert, http-tls-key: key}
`, c.addr(0), c.metadata))
	c.succeed(t, "secret", "secret")
	c.succeed(t, "secret", "other-secret")
	t.Cleanup(func() {
		for _, process := range c.processes {
			_ = process.Process.Kill()
			_ = process.Wait()
		}
	})
	for i := range nodes + 1 {
		c.start(t, i)
	}
	c.awaitReadiness(t, 0, http.StatusServiceUnavailable)
	c.awaitReadiness(t, nodes, http.StatusServiceUnavailable)
	c.succeed(t, "init", "--shards", "24", "--machines", fmt.Sprint(nodes))
	c.succeed(t, "wait", "--steady", "0s")
	for i := range nodes + 1 {
		c.awaitReadiness(t, i, http.StatusOK)
	}
	return c
}

// writeCertificate borrows httptest's, which is for example.com.
func (c *cluster) writeCertificate(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key := must(x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey))
	c.write(t, "cert", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	c.write(t, "key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	c.tls = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "example.com"}
	c.tls.RootCAs.AddCert(server.Certificate())
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }
func (c *cluster) addr(i int) string       { return fmt.Sprint(c.host, ":", firstPort+i) }
func (c *cluster) httpAddr(i int) string   { return fmt.Sprint(c.host, ":", firstHTTPPort+i) }
func name(i int) string                    { return fmt.Sprint("process-", i) }

func (c *cluster) write(t *testing.T, name, content string) {
	if err := os.WriteFile(c.path(name), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func (c *cluster) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.path("spotkv"), args...)
	cmd.Dir, cmd.Env = c.dir, []string{"SPOTKV_CONFIG=spotkv.yaml"}
	return cmd
}

// start runs process i, which is a gateway if i is nodes.
func (c *cluster) start(t *testing.T, i int, extra ...string) {
	args := []string{"node", "--dir", name(i), "--name", name(i), "--pool", fmt.Sprint("pool-", i)}
	if i == nodes {
		args = []string{"gateway"}
	}
	cmd := c.command(context.Background(), append(append(args, "--listen", c.addr(i), "--http", c.httpAddr(i)), extra...)...)
	log := must(os.OpenFile(c.path(name(i)+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	c.processes[i] = cmd
}

func (c *cluster) run(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	out, err := c.command(ctx, args...).CombinedOutput()
	return string(out), err
}

func (c *cluster) succeed(t *testing.T, args ...string) string {
	t.Helper()
	out, err := c.run(args...)
	if err != nil {
		t.Fatalf("spotkv %v: %v\n%s", args, err, out)
	}
	return out
}

// get returns a status of zero if there is no answer.
func (c *cluster) get(i int, path, password string) (int, string) {
	request := must(http.NewRequest(http.MethodGet, "https://"+c.httpAddr(i)+path, nil))
	if password != "" {
		request.SetBasicAuth("", password)
	}
	client := http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func (c *cluster) awaitReadiness(t *testing.T, i, want int) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if code, body := c.get(i, "/readyz", ""); code == want {
			return
		} else if time.Since(start) > patience {
			t.Fatalf("%s: %d %s\n%s", name(i), code, body, must(os.ReadFile(c.path(name(i)+".log"))))
		}
	}
}

// logged counts a text in the log of process i.
func (c *cluster) logged(i int, text string) int {
	return strings.Count(string(must(os.ReadFile(c.path(name(i)+".log")))), text)
}

func (c *cluster) awaitLog(t *testing.T, i int, text string, times int) {
	t.Helper()
	for start := time.Now(); c.logged(i, text) < times; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("%s never logged %s", name(i), text)
		}
	}
}

func (c *cluster) redis(t *testing.T, password string, config *tls.Config) *redis.Client {
	client := redis.NewClient(&redis.Options{Addr: c.addr(nodes), Password: password, TLSConfig: config, MaxRetries: -1, ReadTimeout: patience})
	t.Cleanup(func() { client.Close() })
	return client
}
