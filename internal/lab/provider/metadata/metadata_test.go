package metadata

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

const actionPath = "/latest/meta-data/spot/instance-action"

func request(s *Service, method, path, header, value string) (int, string) {
	r := httptest.NewRequest(method, path, nil)
	r.Header.Set(header, value)
	w := httptest.NewRecorder()
	s.ServeHTTP(w, r)
	return w.Code, w.Body.String()
}

func TestNoticeNeedsATokenAndCanBeWithdrawn(t *testing.T) {
	s := &Service{}
	if status, _ := request(s, http.MethodPut, "/latest/api/token", ttlHeader, "0"); status != http.StatusBadRequest {
		t.Errorf("a bad token request got %d", status)
	}
	_, token := request(s, http.MethodPut, "/latest/api/token", ttlHeader, "60")
	expect := func(token string, status int, body string) {
		t.Helper()
		if gotStatus, gotBody := request(s, http.MethodGet, actionPath, tokenHeader, token); gotStatus != status || gotBody != body {
			t.Errorf("got %d %q, want %d %q", gotStatus, gotBody, status, body)
		}
	}
	expect(token, http.StatusNotFound, "")
	s.SetDeadline(time.Date(2030, 1, 2, 3, 4, 5, 6e8, time.UTC))
	expect("", http.StatusUnauthorized, "")
	expect(token, http.StatusOK, `{"action": "terminate", "time": "2030-01-02T03:04:05Z"}`)
	s.SetFault(ClockBehind)
	expect(token, http.StatusOK, `{"action": "terminate", "time": "2030-01-02T03:03:05Z"}`)
	s.SetDeadline(time.Time{})
	s.SetFault(ExpiredTokens)
	expect(token, http.StatusNotFound, "")
	expect(token, http.StatusUnauthorized, "")
}
