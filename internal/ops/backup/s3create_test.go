package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAnUploadInPartsReplacesNoFile(t *testing.T) {
	place := bucketAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && r.Header.Get("If-None-Match") == "*" {
			w.WriteHeader(http.StatusPreconditionFailed)
		} else if r.Method == http.MethodPost {
			fmt.Fprint(w, "<Result><UploadId>1</UploadId></Result>")
		}
	}))).(*bucket)
	place.largestUpload = partsPerUpload
	if err := place.Create(t.Context(), "file", strings.NewReader("more than one part")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("got %v", err)
	}
}
