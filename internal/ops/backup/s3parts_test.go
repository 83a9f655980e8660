package backup

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
)

func TestAFileBeyondOneUploadGoesInParts(t *testing.T) {
	const limit = 1 << 20
	var troubles atomic.Int32
	endpoint := s3test.Start(t).Throttled(t, func(r *http.Request) bool {
		return r.ContentLength > limit || (r.URL.Query().Get("partNumber") == "3" && troubles.Add(1) <= s3Attempts)
	})
	place, err := openBucket(t.Context(), s3test.Bucket, S3Options{Endpoint: endpoint, largestUpload: limit})
	must(t, err)
	content, o := make([]byte, limit+12345), Options{Patience: 20 * time.Second}
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	must(t, o.put(t.Context(), place, "large", bytes.NewReader(content)))
	must(t, o.get(t.Context(), place, "large", func(file io.Reader) error {
		found, err := io.ReadAll(file)
		if !bytes.Equal(found, content) {
			t.Errorf("%d bytes came back as %d others", len(content), len(found))
		}
		return err
	}))
}
