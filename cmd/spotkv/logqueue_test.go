package main

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestAStalledLogDropsLinesAndThenSaysHowMany(t *testing.T) {
	const lineBytes, extra = 64, 7
	reader, writer := io.Pipe()
	defer reader.Close()
	q := &logQueue{out: writer}
	q.caughtUp = func(dropped uint64) { fmt.Fprintln(q, "dropped", dropped) }
	line := func(i int) string { return fmt.Sprintf("%*d", lineBytes-1, i) }
	for i := range logQueueBytes/lineBytes + extra {
		fmt.Fprintln(q, line(i))
	}
	q.flush(0)
	lines := bufio.NewScanner(reader)
	expect := func(want string) {
		if lines.Scan(); lines.Text() != want {
			t.Fatalf("got %q, want %q", lines.Text(), want)
		}
	}
	for i := range logQueueBytes / lineBytes {
		expect(line(i))
	}
	if expect(fmt.Sprint("dropped ", extra)); q.droppedLines() != extra {
		t.Errorf("it counts %v dropped lines", q.droppedLines())
	}
}
