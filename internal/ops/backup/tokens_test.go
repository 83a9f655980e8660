package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

// backUpOrder returns a backup of a cluster in which one order has run.
func backUpOrder(t *testing.T, dir Dir) *Manifest {
	source := commandtest.NewCluster(1).Shard(0)
	source.Evaluate(cluster.Millis(time.Now().UnixMilli()), true, command.Body(command.Words("once", "order", "incr", "n")))
	var entries []command.Entry
	exporter := command.Exporter{Emit: func(e *command.Entry) error { entries = append(entries, *e); return nil }}
	source.Rows.All(func(c rows.Change) bool { return exporter.Add(c.Key, c.Value) == nil })
	return writeEntries(t, dir, "b", entries)
}

func TestABackupWithTokensIsOfFormat3(t *testing.T) {
	dir := t.TempDir()
	backUpOrder(t, Dir(dir))
	if text, err := os.ReadFile(filepath.Join(dir, manifestName)); err != nil || !bytes.Contains(text, []byte(`"format": 3`)) {
		t.Errorf("an earlier release would take the backup for damaged: %.40s, %v", text, err)
	}
}

func TestAfterARestoreNoTokenVouchesForAChangeThatMayBeMissing(t *testing.T) {
	const inDoubt = string(command.ErrTokenInDoubt)
	dir := Dir(t.TempDir())
	m := backUpOrder(t, dir)
	for name, c := range map[string]struct {
		before        []string
		existing      Existing
		match         []string
		token, answer string
	}{
		"all into an empty cluster":    {nil, Refuse, nil, "order", "1"},
		"keep in an empty cluster":     {nil, Keep, nil, "order", "1"},
		"some keys":                    {nil, Refuse, []string{"*"}, "order", inDoubt},
		"an older value is kept":       {[]string{"set n 0"}, Keep, nil, "order", inDoubt},
		"a later order is kept":        {[]string{"once later incr n"}, Keep, nil, "later", "1"},
		"a later order is overwritten": {[]string{"set n 5", "once later incr n"}, Overwrite, nil, "later", inDoubt},
		"a later order was deleted":    {[]string{"set n 5", "once later incr n", "del n"}, Refuse, nil, "later", inDoubt},
	} {
		to, o := commandtest.NewCluster(7), testOptions
		send := func(line string) string {
			v, err := ask(t.Context(), to, cluster.Point(cluster.Hash([]byte("n"))), true, command.Words(strings.Fields(line)...))
			if err != nil {
				return err.Error()
			}
			return v.String()
		}
		for _, line := range c.before {
			send(line)
		}
		o.Match = c.match
		_, err := m.Restore(t.Context(), dir, to, c.existing, o)
		must(t, err)
		held := send("get n")
		if answer := send("once " + c.token + " incr n"); answer != c.answer || send("get n") != held {
			t.Errorf("%s: the repeat got %s, and the key went from %s to %s", name, answer, held, send("get n"))
		}
	}
}

func TestOverwritingReachesEveryTokenOfALargeShard(t *testing.T) {
	dir, to := Dir(t.TempDir()), commandtest.NewCluster(1)
	m := backUpOrder(t, dir)
	sendAll := func(want error) {
		for i := range 2500 {
			key := fmt.Sprint("k", i)
			if _, err := ask(t.Context(), to, cluster.AllHashes, true, command.Words("once", key, "incr", key)); !errors.Is(err, want) {
				t.Fatalf("%s got %v, want %v", key, err, want)
			}
		}
	}
	sendAll(nil)
	_, err := m.Restore(t.Context(), dir, to, Overwrite, testOptions)
	must(t, err)
	sendAll(command.ErrTokenInDoubt)
}
