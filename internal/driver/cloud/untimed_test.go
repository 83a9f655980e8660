package cloud

import (
	"net/http"
	"testing"
	"time"
)

const lifecycle = "/latest/meta-data/autoscaling/target-lifecycle-state"

type memory []byte

func (m *memory) Load() []byte   { return *m }
func (m *memory) Store(b []byte) { *m = b }

func TestAnUntimedNoticeCountsFromTheLastPollThatShowedNone(t *testing.T) {
	const unseen = 20 * time.Second
	for name, c := range map[string]struct {
		provider                 func(url string) Provider
		header, item, calm, doom string
		notice                   time.Duration
	}{
		"gcp": {func(url string) Provider { return GCP(url, 0) }, "Metadata-Flavor", "/computeMetadata/v1/instance/preempted", "FALSE", "TRUE", gcpNotice},
		"aws": {AWS, "X-Aws-Ec2-Metadata-Token", lifecycle, "InService", "Terminated", longestNotice + pollInterval},
	} {
		for _, restart := range []bool{false, true} {
			m := &mock{header: c.header, value: "Google", items: map[string]string{c.item: c.calm}}
			url, kept, now := serve(t, m), new(memory), time.Hour
			start := func() Provider { return backdated(c.provider(url), kept, func() time.Duration { return now }) }
			p := start()
			expect(t, p, Word{}, Word{})
			m.set(func() { m.items[c.item], m.status = c.doom, http.StatusServiceUnavailable })
			if now += unseen; restart {
				p = start()
			}
			if _, err := p.Poll(t.Context(), Word{}); err == nil {
				t.Fatal("the service was to fail")
			}
			m.set(func() { m.status = 0 })
			earliest := time.Now().Add(c.notice - unseen)
			word, err := p.Poll(t.Context(), Word{})
			if err != nil || word.Deadline.Before(earliest) || time.Until(word.Deadline) > c.notice-unseen {
				t.Errorf("%s, restart %t: %v left and %v, want %v", name, restart, time.Until(word.Deadline), err, c.notice-unseen)
			}
		}
	}
}

func TestASpotNoticeOnlyShortensARemovalFromAGroup(t *testing.T) {
	m := &mock{header: "X-Aws-Ec2-Metadata-Token", value: "token", items: map[string]string{lifecycle: "Terminated"}}
	p := AWS(serve(t, m))
	removal, err := p.Poll(t.Context(), Word{})
	if err != nil {
		t.Fatal(err)
	}
	interrupt := func(after time.Duration) Word {
		at := removal.Deadline.Add(after).Truncate(time.Second)
		m.set(func() {
			m.items["/latest/meta-data/spot/instance-action"] = `{"time":"` + at.Format(time.RFC3339) + `"}`
		})
		return Word{Doomed: true, Deadline: at}
	}
	interrupt(time.Minute)
	expect(t, p, removal, removal)
	expect(t, p, removal, interrupt(-time.Minute))
}
