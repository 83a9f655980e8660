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
	for name, c := range map[string]Notice{"a cloud's": {}, "a signal": {Final: true}, "one that only the clocks make distant": {At: epoch.Add(notice)}} {
		w := &endless{}
		env := Env{Network: w, Disk: w, Evaluator: w, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}
		env.LongestLogWrite = func() time.Duration { return 0 }
		n, err := New(Options{Machine: cluster.Machine{Pool: "1"}, Memory: budget.ForNode(32 << 20)}, env, stoppedDisk(), cluster.Now{Mono: time.Second, Wall: epoch})
		if err != nil {
			t.Fatal(err)
		}
		c.Doomed, c.Left = true, notice
		n.Notify(c)
		for _, passed := range []time.Duration{0, notice - leastLead - time.Second, notice - leastLead} {
			n.Advance(cluster.Now{Mono: time.Second + passed, Wall: epoch.Add(passed)})
			n.tickHealth()
			if self, near := n.Self(), c.Final || c.At != 0 || passed == notice-leastLead; self.Doomed() != near || self.AtRisk == near {
				t.Errorf("%s: after %v, doomed is %t and at risk %t", name, passed, self.Doomed(), self.AtRisk)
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

func TestADistantNoticeIsAHintAgainOnceANearOneIsWithdrawn(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0)}
	n := w.start(table[0], table, atlasOf(cluster.Format8, table))
	for _, left := range []time.Duration{168 * time.Hour, time.Minute, 168 * time.Hour} {
		n.Notify(Notice{Doomed: true, Left: left})
		if w.pass(2 * time.Second); n.roster.Self().Doomed() != (left == time.Minute) {
			t.Errorf("with %v left, its deadline is %v", left, n.Self().Deadline)
		}
	}
}

func TestADistantDateIsAHintWhereATimeDaemonRuns(t *testing.T) {
	const week = 168 * time.Hour
	w, table := newTown(t), []cluster.Machine{citizen(1, 0)}
	n := w.start(table[0], table, atlasOf(cluster.Format8, table))
	n.env.Kernel.Synchronized = true
	n.Notify(Notice{Doomed: true, Left: week, At: w.now.Wall.Add(week)})
	if w.pass(2 * time.Second); n.roster.Self().Doomed() || !n.Self().AtRisk {
		t.Errorf("it says %+v", n.Self())
	}
}

func TestANoticeThatIsPastWhenItComesStands(t *testing.T) {
	w, table := newTown(t), []cluster.Machine{citizen(1, 0)}
	n := w.start(table[0], table, atlasOf(cluster.Format8, table))
	n.Notify(Notice{Doomed: true})
	if w.pass(3 * time.Minute); !n.roster.Self().Doomed() {
		t.Error("the machine takes copies again")
	}
}
