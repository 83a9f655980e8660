package mutants

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spotkv/spotkv/test/overlay"
)

var plant = flag.Bool("plant", false, "build and run each mutant")

var timing = flag.String("timing", "0", "give the simulation another deal of its delays, to see whether a mutant is caught by luck")

const (
	// maxSeeds is how many seeds a mutant may survive. The rarest is caught by about one in 250, and a sweep ends at its catch.
	maxSeeds = "3000"
	// processors is how many each mutant runs on. More would play seeds that are not needed.
	processors = "3"
)

// edit replaces the one occurrence of a text in a file under internal/.
type edit struct{ file, old, new string }

// bug is a mutant, as one of those in a build.
type bug struct {
	name string
	*build
}

// build is a changed tree, and the programs that have been made of it.
type build struct {
	dir, overlay string
	programs     sync.Map
}

// bugs has every bug that the tests have named. Nearly all share one build.
var bugs struct {
	sync.Mutex
	byName   map[string]bug
	switched overlay.Switch
	shared   build
}

// TestMain with -plant runs the tests twice: to collect the bugs for the shared build, and then to catch them.
func TestMain(m *testing.M) {
	flag.Parse()
	dir, err := os.MkdirTemp("", "mutants")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	bugs.byName, bugs.shared.dir = map[string]bug{}, dir
	planting := *plant
	if *plant = false; m.Run() != 0 || !planting {
		return
	}
	files, err := bugs.switched.Files()
	if err == nil {
		bugs.shared.overlay, err = files.Save(dir)
	}
	if err != nil {
		panic(err)
	}
	*plant = true
	m.Run()
}

// writeOverlay checks that some edits fit the code, and returns them as a bug.
func writeOverlay(t *testing.T, edits []edit) bug {
	var all []overlay.Edit
	for _, e := range edits {
		all = append(all, overlay.Edit{File: e.file, Old: e.old, New: e.new})
	}
	files, b := overlay.Apply(t, all), bug{fmt.Sprint(edits), &bugs.shared}
	bugs.Lock()
	defer bugs.Unlock()
	if known, ok := bugs.byName[b.name]; ok {
		return known
	}
	added, err := bugs.switched.Add(b.name, files)
	if err == nil && !added {
		b.build = &build{dir: filepath.Join(bugs.shared.dir, fmt.Sprint(len(bugs.byName)))}
		if err = os.Mkdir(b.dir, 0o700); err == nil {
			b.overlay, err = files.Save(b.dir)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	bugs.byName[b.name] = b
	return b
}

// program builds a package's command or its tests, once.
func (b *build) program(t *testing.T, dir string, verb ...string) string {
	path := filepath.Join(b.dir, strings.ReplaceAll(strings.TrimLeft(dir, "./"), "/", "-"))
	once, _ := b.programs.LoadOrStore(dir, sync.OnceValue(func() error {
		cmd := exec.Command("go", slices.Concat(verb, []string{"-overlay", b.overlay, "-ldflags=-w", "-o", path, dir})...)
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("build: %w\n%s", err, out)
		}
		return nil
	}))
	if err := once.(func() error)(); err != nil {
		t.Fatal(err)
	}
	return path
}

func (b bug) run(t *testing.T, program, dir string, flags ...string) ([]byte, error) {
	cmd := exec.Command(program, flags...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), overlay.Variable+"="+b.name, "GOMAXPROCS="+processors)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState != nil {
		t.Logf("CPU-seconds: %.1f", (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds())
	}
	return out, err
}

// simulate runs cmd/detsim.
func (b bug) simulate(t *testing.T, flags ...string) ([]byte, error) {
	return b.run(t, b.program(t, "../../cmd/detsim", "build"), ".", append(flags, "-timing", *timing)...)
}

// test runs the tests of a package under internal/ that match a pattern.
func (b bug) test(t *testing.T, pkg, pattern string, flags ...string) ([]byte, error) {
	dir := "../../internal/" + pkg
	if pkg == "lab/detsim" {
		flags = append(flags, "-timing", *timing)
	}
	return b.run(t, b.program(t, dir, "test", "-c", "-vet=off"), dir, append([]string{"-test.timeout=10m", "-test.run", pattern}, flags...)...)
}

// catchInSeeds requires a check to fail in a sweep of the simulation. Unless flags say otherwise
// it takes odd seeds, since sieges cost more and have few kinds of fault.
func catchInSeeds(t *testing.T, b bug, check string, flags ...string) {
	out, err := b.simulate(t, append([]string{"-promises", "-seeds", maxSeeds, "-step", "2", "-until", check}, flags...)...)
	caught := regexp.MustCompile(`FAILED in \d+ seeds: ` + regexp.QuoteMeta(check) + `\n.*`).Find(out)
	if caught == nil {
		t.Fatalf("the seeds never showed %q (%v):\n%s", check, err, out)
	}
	t.Logf("%s\nof %s", caught, regexp.MustCompile(`\d+ seeds, \d+ failed;.*`).Find(out))
}

// catchInTest requires a check, or one of several that | divides, to fail in the simulation's directed tests.
// The flags are -run, its pattern and perhaps -all-seeds.
func catchInTest(t *testing.T, b bug, check string, flags ...string) {
	wanted := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(check), `\|`, "|"))
	out, err := b.test(t, "lab/detsim", flags[1])
	if !wanted.Match(out) && len(flags) > 2 {
		out, err = b.test(t, "lab/detsim", flags[1], flags[2:]...)
	}
	if !wanted.Match(out) {
		t.Fatalf("the test never showed %q (%v):\n%.3000s", check, err, out)
	}
	t.Logf("caught in %d runs", len(wanted.FindAll(out, -1)))
}

// catcher is a test of a package under internal, and what it must print as it fails.
type catcher struct{ pkg, test, prints string }

func (c catcher) catch(t *testing.T, edits ...edit) {
	b := writeOverlay(t, edits)
	if !*plant {
		return
	}
	out, err := b.test(t, c.pkg, c.test, map[string][]string{"core/planner": {"-large"}}[c.pkg]...)
	// A story's failure shows what was expected too, which must not count.
	expected, found, isStory := strings.Cut(string(out), "found:")
	if !isStory {
		expected, found = "", expected
	}
	if err == nil || strings.Count(found, c.prints) <= strings.Count(expected, c.prints) {
		t.Fatalf("%s never printed %q (%v):\n%.3000s", c.test, c.prints, err, out)
	}
}
