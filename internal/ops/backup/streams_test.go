package backup

import (
	"fmt"
	"os"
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

func TestAnExportThatOlderServersWouldMisreadHasAVersionThatTheyRefuse(t *testing.T) {
	for _, program := range rdbtest.Programs() {
		newest := "VALKEY080"
		if program != rdbtest.Valkey {
			if newest = "REDIS0014"; rdbtest.Start(t, program, "").Version < 8.08 {
				continue
			}
		}
		for size, want := range map[int]string{16377: "REDIS0011", 16378: newest, 2097146: newest} {
			source, value := commandtest.NewCluster(1), strings.Repeat("x", size)
			_, err := ask(t.Context(), source, source.Map().Start(0), true, command.Words("xadd", "s", "1-1", "f", value))
			must(t, err)
			server := loadExport(t, source, program)
			file, err := os.ReadFile(server.File)
			if must(t, err); string(file[:len(want)]) != want || !strings.Contains(fmt.Sprint(server.Do("xrevrange", "s", "+", "-")), value) {
				t.Errorf("%s with %d bytes: got %.9s, want %s and the value", program, size, file, want)
			}
		}
	}
}
