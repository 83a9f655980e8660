package secured

import (
	"os"
	"strings"
	"testing"
	"time"
)

func (c *cluster) statusNamesHotspots(t *testing.T) {
	ctx, client := t.Context(), c.redis(t, password, c.tls)
	await := func(what string, holds func() bool) {
		for start := time.Now(); !holds(); {
			if time.Since(start) > patience {
				t.Fatalf("%s:\n%s", what, c.succeed(t, "status"))
			}
		}
	}
	must(client.Set(ctx, "catalogue", strings.Repeat("x", 300_000), 0).Result())
	await("no hot or large key", func() bool {
		for range 300 {
			must(client.Exists(ctx, "offer\n").Result())
		}
		s := c.status(t)
		return len(s.HottestKeys) > 0 && s.HottestKeys[0].Key == `"offer\n"` && len(s.HottestShards) > 0 && s.HottestShards[0].Shard == s.HottestKeys[0].Shard &&
			len(s.LargestKeys) == 1 && s.LargestKeys[0].Key == "catalogue" && s.LargestKeys[0].Bytes/1000 == 300
	})
	if text, err := client.Do(ctx, "HOTSPOTS").Text(); !strings.Contains(text, "\ncatalogue ") {
		t.Errorf("a client is not told the largest key's name: %q, %v", text, err)
	}
	for i := range nodes + 1 {
		var page string
		await("the HTTP port lists no large key", func() bool {
			_, page = c.get(i, "/status.json", httpPassword)
			return strings.Contains(page, `"largest_keys":[{`)
		})
		if page += string(must(os.ReadFile(c.path(name(i) + ".log")))); strings.Contains(page, "catalogue") || strings.Contains(page, "offer") {
			t.Errorf("the status or the log of %s names a key:\n%s", name(i), page)
		}
	}
	must(client.Del(ctx, "catalogue").Result())
	await("a deleted key is still listed", func() bool { return len(c.status(t).LargestKeys) == 0 })
}
