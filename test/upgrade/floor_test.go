package upgrade

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A fleet of 0.8 is refused at each step until it has gone through 0.9, and so are its gateway and its commands.
func TestOnlyTheLastReleaseRunsBesideThisOne(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.buildReleased(tooOld, release08)
	f.buildReleased(older, release09)
	f.build(newer, thisTree)
	old := f.foundTooOld()

	t.Log("beside nodes of 0.8")
	out, err := f.command(t.Context(), newer, "recover", "--all-silent").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "recover with the release that the nodes run") {
		t.Errorf("recover ended with %v:\n%s", err, out)
	}
	f.start(newGateway, newer)
	f.awaitLog(newGateway, "first upgrade its nodes to release 0.9")
	if f.wait(newGateway) == nil {
		t.Error("the gateway exited as if all were well")
	}
	f.refuseOutOfTurn(2, "reads only up to format 6")
	f.start(2, older)

	t.Log("beside nodes of 0.9 that are still at format 6")
	f.operate(older, "wait", "--machine", name(2), "--steady", "1s")
	for _, i := range []int{0, 1, 3, 4} {
		f.restart(i, older)
	}
	f.refuseOutOfTurn(2, "still works in format 6|reads only up to format 6")

	t.Log("a disk from before the rise to format 7 is no obstacle")
	f.stop(5)
	f.start(5, older)
	f.awaitLog(5, "(?s)serving node.*serving node")
	f.awaitFormat(cluster.Format7)
	f.join(2, newer)
	for _, i := range []int{0, 1, 3, 4, 5} {
		f.restart(i, newer)
	}
	f.awaitFormat(cluster.BuildFormats.Newest)

	t.Log("the gateway and the commands of 0.8")
	const told = "older than release 0.9"
	for _, command := range [][]any{{"get", "n"}, {"incr", "n"}, {"mset", "n", 5, "a", 5, "b", 5, "c", 5}} {
		if err := old.Do(t.Context(), command...).Err(); err == nil || !strings.Contains(err.Error(), told) {
			t.Errorf("%v got %v", command, err)
		}
	}
	for _, args := range [][]string{{"drain", name(5)}, {"standbys", "off"}} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		out, err := f.command(ctx, tooOld, args...).CombinedOutput()
		cancel()
		if err == nil || !strings.Contains(string(out), told) {
			t.Errorf("spotkv %v ended with %v:\n%s", args, err, out)
		}
	}
	f.refuseBackup(tooOld, told)
	f.wantKeysUnchanged()

	t.Log("a node of 0.8")
	f.start(6, tooOld)
	f.awaitLog(6, "run a newer release")
}

// refuseOutOfTurn restarts a node with this release, which must stop and name the way through 0.9.
func (f *fleet) refuseOutOfTurn(i int, why string) {
	f.Helper()
	f.stop(i)
	f.check(os.Remove(f.logPath(i)))
	f.start(i, newer)
	f.awaitLog(i, "spotkv.*("+why+").*upgrade every node to release 0.9")
	if f.wait(i) == nil {
		f.Error("it exited as if all were well")
	}
}

func (f *fleet) client(gateway int) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: f.addr(gateway), MaxRetries: -1, ReadTimeout: patience})
	f.Cleanup(func() { c.Close() })
	return c
}

func TestAStoppedFleetFromBelowTheFloorStartsOnThisRelease(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	f.buildReleased(tooOld, release08)
	f.build(newer, thisTree)
	f.foundTooOld()
	for _, i := range f.nodes() {
		f.stop(i)
	}
	for i := range 6 {
		f.start(i, newer)
	}
	f.operate(newer, "wait", "--steady", "1s")
	f.awaitFormat(cluster.BuildFormats.Newest)
	f.wantKeysUnchanged()
}

// foundTooOld starts a cluster of 0.8 with one key, and returns a client of its gateway.
func (f *fleet) foundTooOld() *redis.Client {
	for i := range 6 {
		f.start(i, tooOld)
	}
	f.start(oldGateway, tooOld)
	f.operate(tooOld, "init", "--shards", "4", "--machines", "6")
	f.operate(tooOld, "wait", "--steady", "1s")
	f.awaitLog(oldGateway, "gateway ready")
	old := f.client(oldGateway)
	f.check(old.Set(f.Context(), "n", 1, 0).Err())
	return old
}

func (f *fleet) wantKeysUnchanged() {
	f.Helper()
	f.start(newGateway, newer)
	f.awaitLog(newGateway, "gateway ready")
	if got := fmt.Sprint(f.client(newGateway).MGet(f.Context(), "n", "a", "b", "c").Result()); got != "[1 <nil> <nil> <nil>] <nil>" {
		f.Errorf("the keys are %s", got)
	}
}
