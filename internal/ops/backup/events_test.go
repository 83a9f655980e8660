package backup

import (
	"testing"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/command/commandtest"
)

func TestOnlyANewClusterGetsTheBackupsEventSetting(t *testing.T) {
	dir := Dir(t.TempDir())
	m := sample(t, dir, "b")
	m.Shards[0].Events = 6
	for existing, want := range map[Existing]command.EventKinds{Refuse: 6, Keep: 0} {
		target := commandtest.NewCluster(3)
		_, err := m.Restore(t.Context(), dir, target, existing, testOptions)
		must(t, err)
		if got, err := keyspaceOf(t, target).EventKinds(); err != nil || got != want {
			t.Errorf("with %s it is %d: %v", existing, got, err)
		}
	}
}
