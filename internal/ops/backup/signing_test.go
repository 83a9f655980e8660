package backup

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/spotkv/spotkv/internal/ops/backup/s3test"
)

func TestOnlyATasksOwnRequestsAreSigned(t *testing.T) {
	const server = "http://127.0.0.1:1" // which is never dialed
	s3test.Isolate(t, server)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "the-secret")
	b, err := openBucket(t.Context(), "shop/all/000002", S3Options{Endpoint: server})
	must(t, err)
	job := &task{Copy: &copyOrder{Run: "new", filing: filing{Shard: 3, Bases: []Base{{Stored: Stored{Run: "../000001/old"}}}}}}
	const own, base = "/shop/all/000002/new/shard-0000003.zst", "/shop/all/000001/old/shard-0000003.zst"
	for request, want := range map[string]bool{
		"PUT " + own: true, "GET " + base: true, "POST " + own + "?uploads": true, "DELETE " + own + "?uploadId=7": true,
		"PUT " + base: false, "DELETE " + base: false, "DELETE " + own: false, "PUT " + own + "?acl": false, "GET /shop": false,
		"PUT " + own + " X-Amz-Copy-Source": false, "PUT /other/all/000002/new/shard-0000003.zst": false, "PUT /shop/all/000002/manifest.json": false,
	} {
		words := append(strings.Fields(request), "Accept")
		s := &signing{Method: words[0], URL: server + words[1], Header: http.Header{words[2]: {"x"}}, Service: "s3", Region: "us-east-1"}
		err := b.sign(t.Context(), job, s)
		if signed := s.Header.Get("Authorization") != ""; signed != want || (err == nil) != want || strings.Contains(fmt.Sprint(s), "the-secret") {
			t.Errorf("%s: %v, with %v", request, err, s.Header)
		}
	}
}
