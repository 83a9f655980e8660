package command

import (
	"strings"
	"testing"
)

// The comparison with Valkey cannot show these: it checks no key of a PFMERGE without sources, and a pattern only when it runs.
func TestCountsAndPatternsNeedRightsToTheirKeys(t *testing.T) {
	var rules Rules
	for _, word := range strings.Fields("+@all ~own:*") {
		if err := rules.Add(word); err != nil {
			t.Fatal(err)
		}
	}
	rights, err := rules.Of("team")
	if err != nil {
		t.Fatal(err)
	}
	for line, allowed := range map[string]bool{
		"pfmerge own:a": true, "pfmerge other": false, "pfmerge own:a other": false,
		"sort own:a by nosort get #": true, "sort own:a store other": false, "sort own:a by other*": false, "sort_ro own:a get other*": false,
	} {
		args := Words(strings.Fields(line)...)
		if denial := rights.Check(Lookup(args[0]), args); (denial == nil) != allowed {
			t.Errorf("%s: got the denial %v", line, denial)
		}
	}
}
