package autoscale

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spotkv/spotkv/internal/ops/admin"
)

// story plays with one autoscaler, and with two.
func story(t *testing.T, play func(w *world, loops ...*Loop)) {
	for _, count := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			play(w, []*Loop{w.newLoop(), w.newLoop()}[:count]...)
		})
	}
}

func TestANoticeBuysOneReplacementAtOnce(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.run(2*time.Hour, loops...)
		w.reclaim(w.in("spot1")[:2])
		w.run(20*time.Second, loops...)
		w.want(4, 6, 4, 4, 4, 4, 0, 0, 0)
		w.run(10*time.Minute, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
		if w.bought != 2 {
			t.Errorf("%d machines were bought for 2", w.bought)
		}
	})
}

func TestOnDemandMachinesStandInForDryPoolsUntilTheyReturn(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		for _, pool := range []string{"spot0", "spot1"} {
			w.dry[pool] = true
			w.reclaim(w.in(pool))
		}
		w.run(20*time.Second, loops...)
		w.want(4, 4, 4, 4, 4, 4, 4, 0, 0)
		if plan := w.run(10*time.Minute, loops...); !slices.Equal(plan.Dry, []string{"spot0", "spot1"}) {
			t.Errorf("the dry groups are %v", plan.Dry)
		}
		w.want(0, 0, 4, 4, 4, 4, 4, 0, 0)
		clear(w.dry)
		w.run(20*time.Minute, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
	})
}

func TestADryPoolsShareMovesToOtherSpotPoolsAndThenToOnDemand(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.dry["spot0"] = true
		w.reclaim(w.in("spot0")[:3])
		w.run(10*time.Minute, loops...)
		w.want(1, 5, 5, 5, 4, 4, 0, 0, 0)
		for _, g := range w.groups[:6] {
			w.dry[g.Name] = true
		}
		w.reclaim(w.in("spot5")[:3])
		w.run(40*time.Minute, loops...)
		if onDemand := len(w.in("steady0")) + len(w.in("steady1")) + len(w.in("steady2")); onDemand < 3 {
			t.Errorf("%d on-demand machines stand in for the 3 that no spot pool has", onDemand)
		}
		clear(w.dry)
		w.run(2*time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
	})
}

func TestSpareMachinesGoOnlyAfterAnHourAndWhileAllIsWell(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.run(time.Minute, loops...)
		w.load = 1000
		w.run(59*time.Minute, loops...)
		w.unhealthy = 1
		w.run(time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
		w.unhealthy = 0
		w.run(30*time.Minute, w.newLoop()) // which has not watched for an hour
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
		w.group("spot5").Min = 3
		w.run(59*time.Minute, loops...) // which saw nothing of that half hour
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
		w.run(11*time.Minute, loops...)
		w.want(2, 2, 2, 2, 2, 3, 0, 0, 0)
	})
}

func TestANewAutoscalerFinishesADrain(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.group("spot2").Size = 5
		w.run(time.Hour+20*time.Second, loops...)
		if !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.Draining && m.Replicas > 0 }) {
			t.Fatal("no drain is under way")
		}
		w.run(5*time.Minute, w.newLoop())
		w.want(4, 4, 4, 4, 4, 4, 0, 0, 0)
	})
}

func TestADeadMachineIsReplacedAndKeptUntilNoShardNeedsIt(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.group("steady1").Min = 1
		w.run(5*time.Minute, loops...)
		dead := w.in("steady1")[0]
		dead.Silent = true
		w.run(time.Hour, loops...)
		dead.Gone, w.unhealthy = true, 1
		w.run(time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 2, 0)
		dead.Replicas, w.unhealthy = 0, 0
		w.run(time.Minute, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 1, 0)
	})
}

func TestTheLimitHoldsAndServesTheSmallestPoolFirst(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		for _, loop := range loops {
			loop.Policy.MaxMachines = 27
		}
		w.group("spot4").Size = 2
		w.machines = slices.DeleteFunc(w.machines, func(m *machine) bool { return slices.Contains(w.in("spot4")[:2], m) })
		w.advance()
		w.load = 4000
		if plan := w.run(time.Hour, loops...); plan.Withheld != 6*8-27 {
			t.Errorf("%d machines are withheld", plan.Withheld)
		}
		w.want(5, 5, 5, 4, 4, 4, 0, 0, 0)
	})
}

func TestNothingChangesInADryRunOrInDoubt(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.load, loops[0].DryRun = 4000, true
		if plan := w.run(time.Minute, loops[0]); len(plan.Steps) != 6 || w.bought != 0 {
			t.Errorf("a dry run has %d steps, and bought %d machines", len(plan.Steps), w.bought)
		}
		status, _ := w.Status(w.t.Context())
		others := []Group{{Name: "gateways", Size: 1, Max: 9, Machines: []string{"i-other"}}}
		if _, err := loops[0].Policy.Decide(time.Now(), status, others); !errors.Is(err, errNoMachineKnown) {
			t.Errorf("another cluster's groups give %v", err)
		}
		groups, _ := w.Groups(w.t.Context())
		status.Machines[1].Name = status.Machines[0].Name
		if _, err := loops[0].Policy.Decide(time.Now(), status, groups); err == nil || !strings.Contains(err.Error(), "several nodes") {
			t.Errorf("two nodes of one name give %v", err)
		}
	})
}

func TestASilentCellBarsAllButOrders(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.reclaim(w.in("spot0")[:1])
		w.in("spot0")[0].Replicas = 0
		status, _ := w.Status(w.t.Context())
		status.Cells = append(status.Cells, admin.CellStatus{Cell: 1})
		groups, _ := w.Groups(w.t.Context())
		plan, err := loops[0].Policy.Decide(time.Now(), status, groups)
		if err != nil || !errors.Is(plan.Trouble, errCellSilent) || len(plan.Steps) != 1 || plan.Steps[0].Verb != Grow {
			t.Errorf("got %+v and %v", plan, err)
		}
	})
}

func TestAMachineThatComesBackIsNotFilledBeforeItIsEnded(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		dead := w.in("spot0")[0]
		dead.Silent, dead.Gone, dead.Replicas = true, true, 0
		w.dawdle = func() {
			dead.Silent, dead.Gone = false, false
			if !dead.Retired {
				dead.Replicas = 9
			}
		}
		w.run(time.Minute, loops...)
		if slices.Contains(w.machines, dead) {
			t.Error("it was not ended")
		}
	})
}

func TestARefusedOrderMakesItsGroupDryUntilItIsTaken(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		seeds := w.addSeeds("seeds", 3, loops)
		seeds[0].Silent, w.refuses = true, map[string]bool{"steady0": true}
		plan, err := w.runDespiteErrors(time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 0, 1, 0)
		if err == nil || plan.LostSeeds != 1 || !slices.Equal(plan.Dry, []string{"steady0"}) || w.bought != 1 {
			t.Errorf("%d machines were bought, and the last round gave %+v and %v", w.bought, plan, err)
		}
		w.refuses = nil
		w.run(time.Hour, loops...)
		w.want(4, 4, 4, 4, 4, 4, 1, 0, 0)
	})
}

func TestASeedIsKnownByItsName(t *testing.T) {
	if got := resolve(t.Context(), []string{"localhost:7000"}); !slices.Contains(got.Addrs, "127.0.0.1:7000") {
		t.Errorf("localhost is %v", got)
	}
}

func TestACommandGetsItsWordsWholeAndItsMistakesNamed(t *testing.T) {
	if err := Command(`f() { [ "$#:$2:$3" = '3:a b:$(x)' ]; }; f`).Remove(t.Context(), "a b", "$(x)"); err != nil {
		t.Error(err)
	}
	for script, want := range map[string]string{
		`echo no credentials >&2; false`:                     "no credentials",
		`echo '[{"name": "a", "max": 1, "machine": []}]'; :`: `unknown field "machine"`,
		`echo '[{"name": "a"}]'; :`:                          "a max of at least 1",
		`echo '[]'; :`:                                       "no group",
	} {
		groups, err := Command(script).Groups(t.Context())
		if err == nil {
			err = checkGroups(groups)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", script, err, want)
		}
	}
}

func TestAMachineThatTheClusterHasForgottenIsReplacedAndNamed(t *testing.T) {
	story(t, func(w *world, loops ...*Loop) {
		w.run(time.Minute, loops...)
		forgotten := w.in("spot0")
		for _, m := range forgotten {
			m.joins = time.Time{}
		}
		plan := w.run(30*time.Minute, loops...)
		working := slices.DeleteFunc(w.in("spot0"), func(m *machine) bool { return !passed(m.joins) })
		if len(working) < 4 || len(w.in("spot0")) != len(working)+len(forgotten) || len(plan.Late) != len(forgotten) {
			t.Errorf("%d of the pool's %d machines work, and %v are named", len(working), len(w.in("spot0")), plan.Late)
		}
	})
}
