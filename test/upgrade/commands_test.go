package upgrade

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// A release's docs/commands.md is generated from its table, so it has every command and option that its nodes know.
func TestEachCommandHasItsLeastFormat(t *testing.T) {
	for commit, format := range map[string]cluster.Format{release09: cluster.Format7, release10: cluster.Format8} {
		manual, err := exec.Command("git", "-C", thisTree, "show", commit+":docs/commands.md").Output()
		if err != nil {
			t.Skipf("git does not find that release here (%v): use a clone with the whole history", err)
		}
		for _, spec := range command.All() {
			usage := strings.TrimSpace(strings.ToUpper(spec.Name) + " " + strings.ReplaceAll(spec.Syntax, "|", `\|`))
			known := strings.Contains(string(manual), "| `"+usage+"` |")
			if spec.OnShard() && known != (spec.LeastFormat <= format) {
				t.Errorf("%s has the least format %d, and whether the release of format %d has it is %t", usage, spec.LeastFormat, format, known)
			}
		}
	}
}
