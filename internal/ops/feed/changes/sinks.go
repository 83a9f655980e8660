package changes

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"github.com/spotkv/spotkv/internal/ops/backup"
)

// Sink is a Reader's Deliver.
type Sink = func(ctx context.Context, first string, lines [][]byte) error

func readerOf(chunks [][]byte) io.Reader {
	readers := make([]io.Reader, len(chunks))
	for i, chunk := range chunks {
		readers[i] = bytes.NewReader(chunk)
	}
	return io.MultiReader(readers...)
}

// ToWriter writes the lines. Nothing tells it whether a pipe's reader has used them.
func ToWriter(w io.Writer) Sink {
	return func(_ context.Context, _ string, lines [][]byte) error {
		_, err := io.Copy(w, readerOf(lines))
		return err
	}
}

// ToCommand runs a shell command for each batch, which is its standard input. The batch counts only if that exits with 0.
func ToCommand(shell string) Sink {
	return func(ctx context.Context, first string, lines [][]byte) error {
		cmd := exec.CommandContext(ctx, "/bin/sh", "-c", shell)
		cmd.Stdin, cmd.Stdout, cmd.Stderr = readerOf(lines), os.Stdout, os.Stderr
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("the command has failed on the batch at %s, so the checkpoint stays before that: %w. %s", first, err, describeLongest(lines))
		}
		return nil
	}
}

var keyField = regexp.MustCompile(`"key(_base64)?":"(\\.|[^"\\]){0,128}"?`)

// describeLongest names the longest line of a batch, since a broker may have refused that one.
func describeLongest(chunks [][]byte) string {
	var longest []byte
	for _, chunk := range chunks {
		for line := range bytes.Lines(chunk) {
			if len(line) > len(longest) {
				longest = line
			}
		}
	}
	return fmt.Sprintf("Its longest line has %d bytes, and %s", len(longest), cmp.Or(string(keyField.Find(longest)), "no key"))
}

// ToFiles writes each batch as a gzipped file, named by its first position and its size.
// A batch that is repeated after a crash may be longer, and a warehouse would not load the same name again.
func ToFiles(place backup.Storage, o backup.Options) Sink {
	return func(ctx context.Context, first string, lines [][]byte) error {
		// A gzip file may have any number of members, so they are compressed side by side.
		members := make([][]byte, len(lines))
		var compressing errgroup.Group
		compressing.SetLimit(runtime.GOMAXPROCS(0))
		size := 0
		for i, chunk := range lines {
			size += len(chunk)
			compressing.Go(func() error {
				var member bytes.Buffer
				zipper, _ := gzip.NewWriterLevel(&member, gzip.BestSpeed) // which is a valid level
				_, _ = zipper.Write(chunk)                                // Close reports any failure
				err := zipper.Close()
				members[i] = member.Bytes()
				return err
			})
		}
		if err := compressing.Wait(); err != nil {
			return err
		}
		name, file := fmt.Sprintf("%s.%010d.jsonl.gz", first, size), bytes.Join(members, nil)
		err := backup.Patiently(ctx, o, func() error { return place.Put(ctx, name, bytes.NewReader(file)) })
		if err != nil {
			return fmt.Errorf("write %s in %s: %w", name, place, err)
		}
		return nil
	}
}
