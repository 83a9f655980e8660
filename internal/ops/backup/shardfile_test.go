package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestASpoolIsTruncatedOnlyIfItHoldsSomething(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "spool"))
	must(t, err)
	defer file.Close()
	s, longAgo := spool{file}, time.Unix(1e9, 0)
	reset := func() os.FileInfo {
		must(t, s.reset())
		info, err := s.Stat()
		must(t, err)
		return info
	}
	must(t, os.Chtimes(file.Name(), longAgo, longAgo))
	if !reset().ModTime().Equal(longAgo) {
		t.Error("an empty spool was truncated")
	}

	_, err = io.WriteString(s, "a try that failed")
	must(t, err)
	if size := reset().Size(); size != 0 {
		t.Errorf("%d bytes are left", size)
	}
}
