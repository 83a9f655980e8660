package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/spotkv/spotkv/internal/lab/provider"
	"github.com/spotkv/spotkv/internal/lab/report"
	"github.com/spotkv/spotkv/internal/lab/traffic"
)

const (
	maxFileBytes = 1 << 20
	maxDepth     = 8
	// Unless a scenario says otherwise, its clients send what applications do through a multiplexing library.
	usualPipeline, usualTransactions = 4, 0.05
)

// Overrides replace parts of a scenario. Zero fields replace nothing.
type Overrides struct {
	Duration, Aftermath time.Duration
	// Trace is the file for every replay event.
	Trace       string
	Rate, Boxes int
}

// Load reads and checks a scenario file. Errors name the file and line.
func Load(path string, overrides Overrides) (*Scenario, error) {
	s := blank(path)
	if err := s.layFile(path, 0); err != nil {
		return nil, err
	}
	return s, s.finish(overrides)
}

// Parse is Load for a scenario that is already in memory.
func Parse(name string, text []byte) (*Scenario, error) {
	s := blank(name)
	if err := s.lay(name, text, 0); err != nil {
		return nil, err
	}
	return s, s.finish(Overrides{})
}

func blank(path string) *Scenario {
	return &Scenario{
		Name:       strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)),
		Fleet:      Fleet{OnDemand: provider.OnDemandMachines, Gateways: 1, Cells: 1},
		Data:       Data{ReplicasPerNode: fullReplicasPerNode},
		Traffic:    traffic.Workload{Pipeline: usualPipeline, Transactions: usualTransactions},
		HealWithin: time.Minute,
		Speed:      1,
		where:      map[string]string{"": path},
	}
}

func (s *Scenario) finish(overrides Overrides) error {
	s.Duration = cmp.Or(overrides.Duration, s.Duration)
	s.Aftermath = cmp.Or(overrides.Aftermath, s.Aftermath)
	s.Traffic.Rate = cmp.Or(overrides.Rate, s.Traffic.Rate)
	s.boxes = max(overrides.Boxes, 1)
	if err := s.validate(); err != nil {
		return err
	}
	for i := range s.Events {
		e, path := &s.Events[i], fmt.Sprint("events.", i)
		if e.Do != "replay" {
			continue
		}
		if e.Trace = cmp.Or(overrides.Trace, e.Trace); e.Trace == "" {
			return s.mistake(path, "name the trace to replay, here or with --trace")
		}
		var err error
		if e.changes, err = readTrace(e.Trace); err != nil {
			return s.mistake(path, "%v", err)
		}
	}
	return nil
}

func readFile(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, limit+1))
	if int64(len(text)) > limit {
		return nil, fmt.Errorf("%s is over the limit of %d MiB", path, limit>>20)
	}
	return text, err
}

func (s *Scenario) layFile(path string, depth int) error {
	if depth > maxDepth {
		return fmt.Errorf("%s: files extend each other in a circle, or over %d deep", path, maxDepth)
	}
	text, err := readFile(path, maxFileBytes)
	if err != nil {
		return err
	}
	return s.lay(path, text, depth)
}

// lay puts a file over the scenario. Sections merge field by field, except
// that lists and limits are replaced whole.
func (s *Scenario) lay(path string, text []byte, depth int) error {
	var alone Scenario
	var tree yaml.Node
	if err := cmp.Or(decode(text, &alone), yaml.Unmarshal(text, &tree)); err != nil {
		return explain(path, err)
	}
	for _, base := range alone.Extends {
		if err := s.layFile(beside(path, base), depth+1); err != nil {
			return err
		}
	}
	lines := map[string]string{}
	index(lines, path, "", tree.Content[0])
	if lines["limits"] != "" {
		s.Limits = report.Limits{}
	}
	for field := range s.where {
		if lines["events"] != "" && strings.HasPrefix(field, "events.") {
			delete(s.where, field)
		}
	}
	for field, line := range lines {
		s.where[field] = line
	}
	if err := decode(text, s); err != nil {
		return explain(path, err)
	}
	for i, e := range alone.Events {
		if e.Trace != "" {
			s.Events[i].Trace = beside(path, e.Trace)
		}
	}
	return nil
}

func beside(file, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(file), path)
}

func decode(text []byte, into *Scenario) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(into); errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	} else if err != nil {
		return err
	}
	var more any
	if err := decoder.Decode(&more); more != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return errors.New("the file holds more than one YAML document")
	}
	return nil
}

// index notes where each field under a node is.
func index(lines map[string]string, file, prefix string, node *yaml.Node) {
	note := func(name string, line int, value *yaml.Node) {
		lines[prefix+name] = fmt.Sprintf("%s:%d", file, line)
		index(lines, file, prefix+name+".", value)
	}
	for i, child := range node.Content {
		if node.Kind == yaml.SequenceNode {
			note(strconv.Itoa(i), child.Line, child)
		} else if i%2 == 0 {
			note(child.Value, child.Line, node.Content[i+1])
		}
	}
}

// rewordings put the YAML library's messages in the file's terms, not Go's.
var rewordings = []struct {
	old *regexp.Regexp
	new string
}{
	{regexp.MustCompile(`^yaml: (unmarshal errors:\n)?`), ""},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into time.Duration`), "${1}is not a duration, such as 30s or 2m"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into (int|float64)`), "${1}is not a plain number, such as 5000"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into \[\]\S+`), "${1}should be a list, such as [a, b]"},
	{regexp.MustCompile(`cannot unmarshal !!\w+ (.*)into \w+\.[A-Z]\w+`), "${1}should be fields with values, such as {name: value}"},
	{regexp.MustCompile(`(?m)^ *line (\d+):`), "$1:"},
}

func explain(path string, err error) error {
	text := hint(err.Error())
	for _, r := range rewordings {
		text = r.old.ReplaceAllString(text, r.new)
	}
	var errs []error
	for line := range strings.SplitSeq(text, "\n") {
		if strings.IndexAny(line, "0123456789") != 0 {
			line = " " + line
		}
		errs = append(errs, fmt.Errorf("%s:%s", path, line))
	}
	return errors.Join(errs...)
}

// mistake returns an error at a field's line, or at its section's if it is missing.
func (s *Scenario) mistake(field, format string, args ...any) error {
	for s.where[field] == "" {
		field = field[:max(strings.LastIndex(field, "."), 0)]
	}
	return fmt.Errorf("%s: %s", s.where[field], fmt.Sprintf(format, args...))
}
