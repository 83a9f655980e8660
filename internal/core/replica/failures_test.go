package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// faultyEvaluator fails every write, and has the sweep meet rows that cause a panic.
type faultyEvaluator struct {
	eval.Evaluator
	findsGarbage bool
}

func (f faultyEvaluator) Evaluate(c *eval.Call, body []byte) []byte {
	c.Writable = false
	return f.Evaluator.Evaluate(c, body)
}

func (f faultyEvaluator) FindGarbage(c *eval.Call, s eval.Search, limit int) eval.Findings {
	if !f.findsGarbage {
		c.Tx.Begin(rows.Overlay{Top: c.Tx.Top()})
	}
	return f.Evaluator.FindGarbage(c, s, limit)
}

func (f faultyEvaluator) RemoveGarbage(c *eval.Call, all []eval.Garbage, limit int) []eval.Garbage {
	c.Tx.Begin(rows.Overlay{Top: c.Tx.Top()})
	return f.Evaluator.RemoveGarbage(c, all, limit)
}

// narrate runs a story's commands, and requires some text in what they print.
func (w *world) narrate(want string, lines ...string) {
	w.t.Helper()
	w.narration.Reset()
	for _, line := range lines {
		words := strings.Fields(line)
		w.do(words[0], words[1:])
	}
	if got := w.narration.String(); !strings.Contains(got, want) {
		w.t.Fatalf("%.200q printed %.400q, and not %q", lines, got, want)
	}
}

// breakLeader gives the first machine a faulty evaluator, until its result is called.
func (w *world) breakLeader(findsGarbage bool) (mend func()) {
	d := w.machines[0].devices
	sound := d.Evaluator
	d.Evaluator = faultyEvaluator{sound, findsGarbage}
	return func() { d.Evaluator = sound }
}

func TestACommitThatFailsKeepsItsLocksAndIsTriedAgain(t *testing.T) {
	for _, step := range []string{"commit P1", "decide H1"} {
		w := newStory(t)
		w.narrate("done", "cluster 5 5", "send 1 SET a old", "send 1 prepare "+strings.Fields(step)[1]+" SET a new")
		mend := w.breakLeader(true)
		w.narrate("refused", "send 1 "+step)
		w.narrate("GET a: refused, locked", "send 1 GET a")
		mend()
		w.narrate("GET a: new", "send 1 "+step, "send 1 GET a")
	}
}

// firstParcel founds a shard with all events on, and returns the errand that has those of a write.
func (w *world) firstParcel(write string) wire.Errand {
	w.narrate("", "cluster 5 5")
	setting := w.newRequest([]string{"_notify", "8191", "exchange"})
	setting.Write = true
	w.post(w.machines[0], setting)
	w.narrate(": OK", "wait 50ms", "send 1 "+write)
	return w.machines[0].host.Serving.Errands()[0]
}

func TestAParcelIsTakenHoweverLongItsStepTakes(t *testing.T) {
	w, write := newStory(t), []byte("MSET")
	for i := range 3000 {
		write = fmt.Appendf(write, " k%d v", i)
	}
	parcel := w.firstParcel(string(write))
	m := w.machines[0]
	front, jobs := m.host.Serving, m.jobs
	// A light job finds that it needs a large one.
	if front.TakeErrand(&parcel); !w.runUntil(time.Second, func() bool { return m.jobs == jobs+2 }) {
		t.Fatal("it needed no large job")
	}
	w.narrate("", "stall workers 1", "wait 3s", "unstall workers 1", "wait 100ms")
	if !slices.ContainsFunc(front.Errands(), func(e wire.Errand) bool { return e.Delivery.Received != 0 }) {
		t.Error("its work was thrown away")
	}
}

func TestAParcelThatFailsGetsNoReceipt(t *testing.T) {
	w := newStory(t)
	parcel := w.firstParcel("SET a b")
	front := w.machines[0].host.Serving
	receipted := func() bool {
		front.TakeErrand(&parcel)
		w.run(50 * time.Millisecond)
		return slices.ContainsFunc(front.Errands(), func(e wire.Errand) bool { return e.Delivery.Received != 0 })
	}
	mend := w.breakLeader(true)
	if receipted() {
		t.Error("events that were not published have a receipt")
	}
	if mend(); !receipted() {
		t.Error("events that were published have no receipt")
	}
}

func TestASweepThatPanicsIsTriedAgain(t *testing.T) {
	for _, findsGarbage := range []bool{false, true} {
		w := newStory(t)
		w.narrate("OK", "cluster 5 5", "send 1 SET a b PX 500")
		mend := w.breakLeader(findsGarbage)
		w.narrate("rows on 1: 1", "wait 20s", "rows 1")
		mend()
		w.narrate("rows on 1: 0", "wait 20s", "rows 1")
	}
}

func TestLocksCountAgainstANodesMemory(t *testing.T) {
	w := newStory(t)
	w.narrate("", "cluster 5 5 64")
	lookUp := "EVAL for\ti=1,150\tdo\tredis.call('exists',KEYS[1]..string.rep('k',16000)..i)end 1 "
	prepare := func(id string) string {
		w.narration.Reset()
		w.doRequest("send", w.machines[0], strings.Split("prepare "+id+" "+lookUp+"{"+id+"}", " "))
		return w.narration.String()
	}
	if first, second := prepare("P1"), prepare("P2"); !strings.Contains(first, "done") || !strings.Contains(second, "refused, busy") {
		t.Errorf("of two transactions whose locks do not fit together, the first got %q and the second %q", first, second)
	}
}
