package metadata

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/driver/cloud"
)

func TestNodesUnderstandEveryCloud(t *testing.T) {
	gcp := func(url string) cloud.Provider { return cloud.GCP(url, 0) }
	for name, open := range map[string]func(string) cloud.Provider{AWS: cloud.AWS, GCP: gcp, Azure: cloud.Azure} {
		t.Run(name, func(t *testing.T) {
			service := &Service{Cloud: name, InstanceID: "spot-1", InstanceType: "big", Zone: "zone-a"}
			server := httptest.NewServer(service)
			defer server.Close()
			provider := open(server.URL)
			if place, err := provider.Describe(t.Context()); err != nil || place.Type != "big" || place.Zone == "" {
				t.Fatal(place, err)
			}
			if id, err := provider.Instance(t.Context()); err != nil || id != "spot-1" {
				t.Fatal(id, err)
			}
			var word cloud.Word
			for _, doomed := range []bool{false, true, false} {
				var deadline time.Time
				if doomed {
					deadline = time.Now().Add(30 * time.Second)
				}
				service.SetDeadline(deadline)
				var err error
				if word, err = provider.Poll(t.Context(), word); err != nil || word.Doomed != doomed || word.Dated || word.Ahead.Abs() > time.Second || word.Deadline.Sub(deadline).Abs() > 10*time.Second {
					t.Fatalf("with deadline %v: %+v, %v", deadline, word, err)
				}
			}
			service.SetHint(time.Now())
			if word, err := provider.Poll(t.Context(), word); err != nil || word.Doomed || (word.Hint == "") != (name == Azure) {
				t.Errorf("with a hint: %+v, %v", word, err)
			}
		})
	}
}
