package gateway

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestConfigGetRefusesPatternsThatWouldStallTheGateway(t *testing.T) {
	withClients(t, commandtest.NewCluster(1), Options{}, func(_ *testing.T, dial func() *peer, _ func()) {
		longest := " *[" + strings.Repeat("q", command.MaxPatternBytes-2)
		dial().block("config get"+longest+"q", "config get"+strings.Repeat(" a", 257), "config get"+strings.Repeat(longest, 256)).
			expect("-ERR CONFIG GET exceeds", "-ERR CONFIG GET exceeds", "*[]")
	})
}
