package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestARestoreBringsTokensBackOnlyWithAllKeys(t *testing.T) {
	order := command.Words("once", "order", "incr", "n")
	source := commandtest.NewCluster(1).Shard(0)
	source.Evaluate(cluster.Millis(time.Now().UnixMilli()), true, command.Body(order))
	var entries []command.Entry
	exporter := command.Exporter{Emit: func(e *command.Entry) error { entries = append(entries, *e); return nil }}
	source.Rows.All(func(c rows.Change) bool { return exporter.Add(c.Key, c.Value) == nil })
	dir := t.TempDir()
	m := writeEntries(t, Dir(dir), "b", entries)
	if text, err := os.ReadFile(filepath.Join(dir, manifestName)); err != nil || !bytes.Contains(text, []byte(`"format": 3`)) {
		t.Errorf("an earlier release would take the backup for damaged: %.40s, %v", text, err)
	}
	for _, c := range []struct {
		match []string
		want  int64
	}{{nil, 1}, {[]string{"*"}, 2}} {
		to, o := commandtest.NewCluster(7), testOptions
		o.Match = c.match
		tally, err := m.Restore(t.Context(), Dir(dir), to, Refuse, o)
		must(t, err)
		v, err := ask(t.Context(), to, cluster.Point(cluster.Hash([]byte("n"))), true, order)
		if err != nil || v.Int != c.want || tally.Written != 1 {
			t.Errorf("matching %q: %+v, and the repeat got %v, %v", c.match, tally, v, err)
		}
	}
}
