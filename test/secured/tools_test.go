package secured

import (
	"strings"
	"testing"
)

func (c *cluster) toolsUseTLS(t *testing.T) {
	for _, args := range [][]string{{"bench", "--keys", "200", "--warmup", "0s", "--connections", "4"}, {"traffic", "--shards", "24", "--data-mb", "1"}} {
		args = append(args, "--addr", c.addr(nodes), "--password-file", "password", "--duration", "1s", "--rate", "100", "--tls-server-name", "example.com")
		c.succeed(t, append(args, "--tls-ca", "cert")...)
		if args[0] != "bench" {
			continue
		}
		if out, err := c.run(append(args, "--tls")...); err == nil || !strings.Contains(out, "certificate") {
			t.Errorf("with an unknown authority: %v: %s", err, out)
		}
	}
}
