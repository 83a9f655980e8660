package audit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// honest is a correct history in which each operation follows the one before.
func honest() []op {
	const ms = time.Millisecond
	h := []op{
		0:  {object: register, wrote: "1;"},
		1:  {object: register, wrote: "2;", expect: "1;", saw: "1;"},
		2:  {object: register, wrote: "3;", outcome: notApplied},
		3:  {object: register, wrote: "4;", outcome: unknown},
		4:  {object: register, saw: "2;"},
		5:  {object: register, saw: "4;", final: true},
		6:  {object: pair, wrote: "5;"},
		7:  {object: pair, wrote: "6;", expect: "5;", saw: "5;"},
		8:  {object: pair, saw: "6;", other: "6;", final: true},
		9:  {object: token, saw: absent, other: initial, final: true},
		10: {object: list, wrote: "a;", length: 10},
		11: {object: list, wrote: "b;", after: "a;", outcome: unknown},
		12: {object: list, wrote: "c;", outcome: notApplied},
		13: {object: list, length: 12},
		14: {object: list, saw: initial + "a;b;", length: 12, final: true},
		15: {object: lease, wrote: "7;", ttl: 150 * ms},
		16: {object: lease, saw: "7;"},
		17: {object: lease, saw: absent},
		18: {object: lease, saw: absent, final: true},
	}
	for i := range h {
		h[i].key, h[i].call = string(h[i].object), time.Duration(i)*100*ms
		h[i].ret = h[i].call + ms
	}
	return h
}

func TestDoctoredHistoriesFail(t *testing.T) {
	if found := check(honest(), nil); len(found) > 0 {
		t.Fatalf("an honest history failed: %v", found)
	}
	for i, c := range []struct {
		finding string
		doctor  func(h []op)
	}{
		{"not linearizable", func(h []op) { h[4].saw = "1;" }},
		{"not linearizable", func(h []op) { h[4].saw, h[5].saw = "4;", "2;" }},
		{"not linearizable", func(h []op) { h[7].expect, h[7].saw = initial, initial }},
		{"refused write applied", func(h []op) { h[4].saw = "3;" }},
		{"nil for a key that exists", func(h []op) { h[4].saw = absent }},
		{"undocumented error", func(h []op) { h[4].outcome, h[4].problem = unknown, "UNKNOWN" }},
		{"unfinished", func(h []op) { h[5].outcome = notApplied }},
		{"torn transaction", func(h []op) { h[8].other = "5;" }},
		{"torn rename", func(h []op) { h[9].saw = initial }},
		{"saved write lost", func(h []op) { h[14].saw = initial + "b;" }},
		{"applied twice", func(h []op) { h[14].saw += "b;" }},
		{"refused write applied", func(h []op) { h[14].saw += "c;" }},
		{"never written", func(h []op) { h[14].saw += "z;" }},
		{"pipeline out of order", func(h []op) { h[14].saw, h[10].length = initial+"b;a;", 12 }},
		{"given-up write landed late", func(h []op) { h[13].after, h[13].length = "b;", 10 }},
		{"given-up write landed late", func(h []op) {
			h[12].outcome, h[12].after, h[12].length, h[14].saw = done, "b;", 12, initial+"a;c;b;"
		}},
		{"stale read", func(h []op) { h[13].length = 8 }},
		{"read rolled back", func(h []op) { h[13].length = 14 }},
		{"expired early", func(h []op) { h[16].saw = absent }},
		{"expiry undone", func(h []op) { h[18].saw = "7;" }},
	} {
		t.Run(fmt.Sprint(i, " ", c.finding), func(t *testing.T) {
			h := honest()
			c.doctor(h)
			found := check(h, nil)
			if !slices.ContainsFunc(found, func(f string) bool { return strings.HasPrefix(f, c.finding) }) {
				t.Errorf("found only %v", found)
			}
		})
	}
}

func TestDoctoredHotKeysFail(t *testing.T) {
	const ms = time.Millisecond
	listed, expiring := kind{contents: cmd("LRANGE"), ordered: true}, kind{expires: true}
	honest := func(k kind) (h []step, contents []string) {
		h = []step{
			0: {write: true, item: "a", version: 1},
			1: {version: 1},
			2: {write: true, item: "b", outcome: notApplied},
			3: {write: true, item: "c", outcome: unknown},
			4: {version: 2},
			5: {version: 2},
			6: {write: true, item: "d", version: 3},
			7: {version: 3},
		}
		for i := range h {
			h[i].call = time.Duration(i) * 100 * ms
			h[i].ret = h[i].call + ms
		}
		if found := checkVersions(k, h, cmd("a", "c", "d")); len(found) > 0 {
			t.Fatalf("an honest history failed: %v", found)
		}
		return h, cmd("a", "c", "d")
	}
	for i, c := range []struct {
		finding string
		kind    kind
		doctor  func(h []step, contents []string)
	}{
		{"stale answer", listed, func(h []step, _ []string) { h[1].version = 0 }},
		{"stale answer", listed, func(h []step, _ []string) { h[5].version = 1 }},
		{"stale answer", listed, func(h []step, _ []string) { h[5].version = 3 }},
		{"saved write lost", listed, func(h []step, _ []string) { h[6].version = 1 }},
		{"refused or repeated write", listed, func(h []step, _ []string) { h[3].outcome = notApplied }},
		{"refused or repeated write", listed, func(h []step, _ []string) { h[1].version = 2 }},
		{"refused or repeated write", listed, func(h []step, _ []string) { h[7].version = 4 }},
		{"refused write applied", listed, func(_ []step, contents []string) { contents[1] = "b" }},
		{"saved write lost or moved", listed, func(_ []step, contents []string) { contents[1], contents[2] = "d", "c" }},
		{"never written", listed, func(_ []step, contents []string) { contents[1] = "z" }},
		{"wrong contents", listed, func(_ []step, contents []string) { contents[1] = "a" }},
		{"torn value", listed, func(h []step, _ []string) { h[1].version = torn }},
		{"undocumented error", listed, func(h []step, _ []string) { h[1].outcome, h[1].problem = unknown, "UNKNOWN" }},
		{"stale answer", expiring, func(h []step, _ []string) { h[5].version = 1 }},
		{"expired early", expiring, func(h []step, _ []string) { h[1].version = 2 }},
		{"expired late", expiring, func(h []step, _ []string) { h[7].call, h[7].ret = 2*time.Second, 2*time.Second }},
	} {
		h, contents := honest(c.kind)
		c.doctor(h, contents)
		if found := checkVersions(c.kind, h, contents); !slices.ContainsFunc(found, func(f string) bool { return strings.HasPrefix(f, c.finding) }) {
			t.Errorf("%d: expected %q, and found only %v", i, c.finding, found)
		}
	}
}

func TestDoctoredBallastFails(t *testing.T) {
	const size = 64
	value := func(version int) string { return content("k", version, size) }
	for name, c := range map[string]struct {
		reads []string
		legal bool
	}{
		"saved":                 {[]string{value(2)}, true},
		"doubtful, and late":    {[]string{value(2), value(4), value(4)}, true},
		"lost":                  {[]string{absent}, false},
		"stale":                 {[]string{value(1)}, false},
		"refused":               {[]string{value(3)}, false},
		"doubtful, then undone": {[]string{value(4), value(2)}, false},
		"cut short":             {[]string{value(2)[:size-1]}, false},
		"another key's":         {[]string{content("j", 2, size)}, false},
	} {
		var s slot
		for i, r := range []reply{{kind: '+'}, {kind: '+'}, refused, {}} {
			s.wrote(i+1, r)
		}
		if legal := !slices.ContainsFunc(c.reads, func(v string) bool { return !s.saw("k", v, size) }); legal != c.legal {
			t.Errorf("%s: legal is %v", name, legal)
		}
	}
}

// Rolling every disk back loses saved writes for real, which the checks must notice.
func TestRealLossIsNoticed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.startBallast(10_000)
	nodes, images := c.ids("spot", "on-demand"), t.TempDir()
	for _, rollBack := range []bool{false, true} {
		c.do("crash", nodes...)
		for _, id := range nodes {
			if data := c.machine(id).Data; rollBack {
				revertDir(t, data, images+"/"+id)
			} else {
				copyDir(data, images+"/"+id)
			}
		}
		if gateways := c.ids("gateway"); rollBack { // or they would refuse each shard whose members have changed since
			c.do("crash", gateways...)
			c.do("restart", gateways...)
		}
		c.do("restart", nodes...)
		c.heal()
		time.Sleep(3 * time.Second)
	}
	found := strings.Join(c.readBack(nil), "\n")
	for _, want := range []string{"not linearizable", "saved write lost", "stale read", "wrong value"} {
		if !strings.Contains(found, want) {
			t.Errorf("%q was not found", want)
		}
	}
}
