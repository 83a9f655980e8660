package backup

import (
	"io"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/rdb"
)

func TestAnExportGoesToItsBucketAndReplacesNothing(t *testing.T) {
	server := s3test.Start(t)
	for name, largestUpload := range map[string]int64{"moves/back.rdb": 0, "parts.rdb": 50} {
		to, err := OpenNewFile(t.Context(), "s3://"+s3test.Bucket+"/"+name, S3Options{Endpoint: server.Endpoint, largestUpload: largestUpload})
		must(t, err)
		source := copyOf([]command.Entry{{Kind: command.StringEntry, Name: []byte("cart"), Values: command.Words("tea")}})
		_, err = testOptions.export(t.Context(), sampleSpec, source, to, rdb.Valkey)
		must(t, err)
		_, err = testOptions.export(t.Context(), sampleSpec, source, to, rdb.Valkey)
		wantError(t, err, "exists already")

		whole, err := OpenStorage(t.Context(), "s3://"+s3test.Bucket, S3Options{Endpoint: server.Endpoint})
		must(t, err)
		s, err := newSpool()
		must(t, err)
		defer s.Close()
		size, _, err := testOptions.download(t.Context(), whole, name, 1<<20, s)
		must(t, err)
		r, err := rdb.NewReader(io.NewSectionReader(s, 0, size), size, 100)
		must(t, err)
		key, err := r.Next()
		must(t, err)
		if _, err = r.Next(); string(key.Name) != "cart" || err != io.EOF { //nolint:errorlint // it is never wrapped
			t.Errorf("%s has %q, and ends with %v", name, key.Name, err)
		}
	}
}

func TestOnlyALocalPathIsTakenForOne(t *testing.T) {
	for place, local := range map[string]bool{
		"out.rdb": true, "/mnt/a:b/x": true, "./gs:/x": true, "backups//x": true, "at-2027-01-08T12:30:00Z/x": true, "day/a:b": true,
		"gs://b/x": false, "gs:/b/x": false, "S3:b": false, "s3//b/x": false, "host:x": false, "folder/": false, "": false,
	} {
		if _, err := OpenNewFile(t.Context(), place, S3Options{}); (err == nil) != local {
			t.Errorf("%q: %v", place, err)
		}
	}
}

// Otherwise a series would seem to have only its first backup.
func TestAPlaceIsListedWhereItsFilesAreRead(t *testing.T) {
	dir := Dir(t.TempDir() + "/gone/..")
	must(t, dir.Put(t.Context(), "file", strings.NewReader("")))
	if names, err := dir.List(t.Context()); err != nil || len(names) != 1 {
		t.Errorf("it lists %q: %v", names, err)
	}
}
