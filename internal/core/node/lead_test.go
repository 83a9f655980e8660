package node

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestADistantNoticeIsAHintUntilItIsNear(t *testing.T) {
	const notice = time.Hour
	for _, final := range []bool{false, true} {
		w := &endless{}
		env := Env{Network: w, Disk: w, Evaluator: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		env.LongestLogWrite = func() time.Duration { return 0 }
		n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, stoppedDisk(), cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		n.Notify(Notice{Doomed: true, Left: notice, Final: final})
		for _, passed := range []time.Duration{0, notice - leastLead - time.Second, notice - leastLead} {
			n.Advance(cluster.Now{Mono: time.Second + passed, Wall: epoch.Add(passed)})
			n.tickHealth()
			if self, near := n.Self(), final || passed == notice-leastLead; self.Doomed() != near || self.AtRisk == near {
				t.Errorf("after %v of a notice that is final: %t, doomed is %t and at risk %t", passed, final, self.Doomed(), self.AtRisk)
			}
		}
	}
}

func TestALargeDiskIsEmptiedEarlier(t *testing.T) {
	const bytes, link = 1e12, 125e6
	if lead, copying := leadFor(bytes, &cluster.Machine{LinkRate: link}), bytes/link*time.Second; lead < 2*copying {
		t.Errorf("it has %v for what its link sends in %v", lead, copying)
	}
}
