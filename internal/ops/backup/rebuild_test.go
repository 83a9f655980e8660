package backup_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/ops/feed"
	"github.com/spotkv/spotkv/internal/ops/feed/changes"
	"github.com/spotkv/spotkv/internal/redis/command"
)

// The list has over 16 MiB, of which a base has some. A later base has the rename already.
func TestAReaderThatLacksTheOldKeyGetsTheValueOfAVeryLargeRename(t *testing.T) {
	o := newOrigin(t, 1)
	push := func(from, to int) {
		for i := from; i < to; i++ {
			o.do(fmt.Sprint("rpush {big}old ", i, strings.Repeat(".", 1<<20)))
		}
	}
	push(0, 9)
	o.base()
	o.ship(feed.Header{})
	var out bytes.Buffer
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	read := func() {
		reader := &changes.Reader{
			Place: o.place, Since: changes.When{Start: true}, Until: changes.When{Time: time.UnixMilli(int64(originTime) + int64(o.serial))}, Checkpoint: checkpoint,
			Format: changes.Format{Match: []string{"{big}new", "{big}passing"}}, Deliver: changes.ToWriter(&out), Tell: func(string) {},
		}
		check(t, reader.Run(t.Context()))
	}
	read()
	push(9, 18)
	o.run(1)
	o.do("lpop {big}old")
	script := "redis.call('rename', KEYS[1], KEYS[2]) redis.call('rename', KEYS[2], KEYS[3]) redis.call('rpush', KEYS[3], 'with')"
	o.shard.Evaluate(originTime, true, command.Body([]string{"eval", script, "3", "{big}old", "{big}passing", "{big}new"}))
	o.do("rpush {big}new after")
	o.base()
	o.run(1)

	read()
	var got, positions []string
	for text := range strings.Lines(out.String()) {
		var l struct {
			Op, Key, Position string
			After             []string
			Commands          [][]string
		}
		check(t, json.Unmarshal([]byte(text), &l))
		positions = append(positions, l.Position)
		if l.Op != "add" {
			got = append(got, l.Op, l.Key)
		}
		for _, element := range slices.Concat(l.After, slices.Concat(l.Commands...)) {
			got = append(got, strings.TrimRight(element, "."))
		}
	}
	want := "del {big}passing set {big}new 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 with edit {big}new rpush {big}new after"
	if strings.Join(got, " ") != want || !slices.IsSorted(positions) || len(slices.Compact(slices.Clone(positions))) < len(positions) {
		t.Errorf("the lines are %q, at %q", got, positions)
	}
}
