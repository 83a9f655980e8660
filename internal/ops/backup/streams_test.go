package backup

import (
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
	"github.com/spotkv/spotkv/internal/redis/rdb/rdbtest"
)

func TestAnEntryThatWasHandedBackInRedisCanBeClaimedAfterAnImport(t *testing.T) {
	for _, program := range rdbtest.Programs() {
		server, target := rdbtest.Start(t, program, ""), commandtest.NewCluster(1)
		if server.Version < 8.08 {
			continue
		}
		server.Do("xadd", "jobs", "1-1", "n", 1)
		server.Do("xadd", "jobs", "idmp", "producer", "once", "*", "n", 2)
		server.Do("xgroup", "create", "jobs", "g", 0)
		server.Do("xreadgroup", "group", "g", "ann", "streams", "jobs", ">")
		server.Do("xnack", "jobs", "g", "fail", "ids", 1, "1-1")
		_, _, err := importFile(t, server.Save(), target, nil, Refuse, testOptions)
		must(t, err)
		v, _ := ask(t.Context(), target, target.Map().Start(0), true, command.Words(strings.Fields("xautoclaim jobs g bob 3600000 0 justid")...))
		if got := strings.ReplaceAll(v.String(), `"`, ""); got != "*[$0-0 *[$1-1] *[]]" {
			t.Errorf("got %s", got)
		}
		return
	}
	t.Skip("this needs Redis 8.8 among SPOTKV_REDIS_SERVERS")
}
