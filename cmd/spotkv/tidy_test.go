package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestValuesAsPeoplePasteThem(t *testing.T) {
	t.Setenv("SPOTKV_POOL", "\u200bm7/a\r")
	t.Setenv("SPOTKV_ON_DEMAND", "True ")
	t.Setenv("SPOTKV_LOG_FORMAT", "JSON\n")
	t.Setenv("SPOTKV_LOG_LEVEL", " warn")
	c, err := parseWith(t, "node: {zone: 'a ', gcp-notice: 120 s}", "node", "--dir", " /data\u00a0", "--listen=a:1 ", "--memory-mb", "0512 ", "--seed", "a:1, b:2")
	if n := c.Node; err != nil || n.Pool != "m7/a" || n.Zone != "a" || !n.OnDemand || n.LogFormat != "json" || n.Dir != "/data" || n.Listen != "a:1" ||
		n.MemoryMB != 512 || n.GCPNotice != 2*time.Minute || !slices.Equal(n.Seed, []string{"a:1", "b:2"}) {
		t.Errorf("%+v, %v", n, err)
	}
	if c, err := parseWith(t, sample, "locate", "--key", ` "k" `); err != nil || c.Locate.Key != ` "k" ` {
		t.Errorf("a key became %q: %v", c.Locate.Key, err)
	}
	odd := filepath.Join(t.TempDir(), "data\r")
	if err := os.Mkdir(odd, 0o700); err != nil {
		t.Fatal(err)
	}
	if c, err := parseWith(t, sample, "node", "--dir", odd); err != nil || c.Node.Dir != odd {
		t.Errorf("a directory that exists became %q: %v", c.Node.Dir, err)
	}
	for _, quoted := range []string{`"a"`, "“a”"} {
		t.Setenv("SPOTKV_ZONE", quoted)
		if _, err := parseWith(t, sample, "node"); err == nil || !strings.Contains(err.Error(), "SPOTKV_ZONE") || !strings.Contains(err.Error(), "quotes") {
			t.Errorf("%s: %v", quoted, err)
		}
	}
}

func TestValuesNeedNotBeUTF8(t *testing.T) {
	const word = "\xac\xed*"
	if c, err := parseWith(t, sample, "locate", "--key", word); err != nil || c.Locate.Key != word {
		t.Errorf("a key became %q: %v", c.Locate.Key, err)
	}
	c, err := parseWith(t, sample, "import", "--match="+word, "--from", word, word)
	if got := slices.Concat(c.Import.Match, c.Import.From, c.Import.More); err != nil || !slices.Equal(got, []string{word, word, word}) {
		t.Errorf("a pattern and two files became %q: %v", got, err)
	}
}

func TestAFileNameIsNotCutAtCommas(t *testing.T) {
	const name = "dump Jan 5, 2027.rdb"
	if c, err := parseWith(t, sample, "import", "--from", name); err != nil || !slices.Equal(c.Import.From, []string{name}) {
		t.Errorf("the name became %q: %v", c.Import.From, err)
	}
}
