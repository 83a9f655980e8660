package resp

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// readAll returns copies of a stream's commands.
func readAll(t *testing.T, r *Reader, src io.Reader) (commands [][]string) {
	for {
		switch args, err := r.Next(); {
		case err != nil:
			t.Fatal(err)
		case args != nil:
			commands = append(commands, strings.Split(string(bytes.Join(args, []byte{0})), "\x00"))
		case r.Fill(src) != nil:
			return commands
		}
	}
}

func TestCommandsOfManyWordsAreReadWhole(t *testing.T) {
	var stream []byte
	var want [][]string
	for _, n := range []int{3, 63, 64, 65, 5000, 1, 66} {
		words := make([]string, n)
		for i := range words {
			words[i] = strings.Repeat("$1\r\n", i%5)
		}
		stream, want = AppendCommand(stream, words...), append(want, words)
	}
	for _, src := range []io.Reader{bytes.NewReader(stream), iotest.OneByteReader(bytes.NewReader(stream))} {
		if got := readAll(t, &Reader{Limits: Limits{Args: 1 << 16, Bytes: 1 << 20}}, src); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("%d commands came, which differ", len(got))
		}
	}
}

func TestShortWordsTakeNoMoreMemoryThanAReaderSays(t *testing.T) {
	live := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	for name, stream := range map[string][]byte{
		"unfinished": AppendCommand(nil, make([]string, 60_000)...)[:300_000],
		"finished":   AppendCommand(nil, make([]string, 2500)...),
	} {
		readers, said, before := make([]Reader, 100), 0, live()
		for i := range readers {
			readers[i].Limits = Limits{Args: 1 << 16, Bytes: 1 << 20}
			readAll(t, &readers[i], bytes.NewReader(stream))
			said += readers[i].Size()
		}
		if held := live() - before; held > said*5/4 {
			t.Errorf("%s: they hold %d bytes, and say %d", name, held, said)
		}
		runtime.KeepAlive(readers)
	}
}
