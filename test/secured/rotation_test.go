package secured

import (
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"
)

// rotatePassword goes to a new password and back, with a client of each that stays. Those work just while their passwords do.
func (c *cluster) rotatePassword(t *testing.T) {
	const next = "the-next-password"
	hangUp := func(i int, logged string) {
		before := c.logged(i, logged)
		if err := c.processes[i].Process.Signal(syscall.SIGHUP); err != nil {
			t.Fatal(err)
		}
		c.awaitLog(t, i, logged, before+1)
	}
	hangUp(0, `"reloaded credentials","port":"http"`)
	connected := map[string]*redis.Client{password: c.redis(t, password, c.tls), next: c.redis(t, next, c.tls)}
	const reloaded = `"reloaded credentials","port":"clients"`
	for _, step := range []struct {
		file, logged  string
		oldOK, nextOK bool
	}{
		{"spotkv-password: " + password + "\nspotkv-password: " + next, reloaded, true, true},
		{"", "the file is empty", true, true},
		{next, reloaded, false, true},
		{password, reloaded, true, false},
	} {
		c.write(t, "password", step.file)
		hangUp(nodes, step.logged)
		for given, want := range map[string]bool{password: step.oldOK, next: step.nextOK} {
			if err := c.redis(t, given, c.tls).Ping(t.Context()).Err(); (err == nil) != want {
				t.Errorf("with %q in the file, %s got %v", step.file, given, err)
			}
			if err := connected[given].Incr(t.Context(), "rotations").Err(); (err == nil) != want {
				t.Errorf("with %q in the file, a client that connected with %s got %v", step.file, given, err)
			}
			if !want { // its connection is closed
				connected[given] = c.redis(t, given, c.tls)
			}
		}
	}
}
