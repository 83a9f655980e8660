package clock

import (
	"testing"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

func TestAPastDateMovesOnlyIfTheClocksWereSetBack(t *testing.T) {
	const minute, hour, day cluster.Millis = 60_000, 3_600_000, 24 * 3_600_000
	// span is a while with one lead. The shipper is away for it unless seen. Its dates should be by the lead in right.
	type span struct {
		length, lead, right cluster.Millis
		seen                bool
	}
	for name, spans := range map[string][]span{
		"a reboot":               {{day, 0, 0, true}, {day, minute, minute, true}},
		"two reboots, unwatched": {{day, 0, 0, true}, {hour, 0, 0, false}, {hour, minute, minute, false}, {hour, hour, hour, false}, {day, hour, hour, true}},
		"ahead for a while":      {{day, 0, 0, true}, {minute, hour, 0, true}, {minute, 0, 0, true}},
		"behind for a while":     {{day, 0, 0, true}, {minute, -hour, 0, true}, {minute, 0, 0, true}},
		"behind, in two steps":   {{day, 0, 0, true}, {minute, -hour, 0, true}, {2 * minute, -minute, 0, true}, {minute, 0, 0, true}},
		"wrong, unwatched":       {{day, 0, 0, true}, {minute, -hour, 0, false}, {minute, hour, 0, false}, {minute, 0, 0, true}},
		"ahead, then behind":     {{hour, 0, 0, true}, {minute, hour, 0, true}, {minute, -hour, 0, true}, {minute, 0, 0, true}, {hour, minute, minute, true}},
		"behind in a young feed": {{minute, 0, 0, true}, {hour, -hour, 0, true}, {minute, 0, 0, true}},
		"set back for good":      {{day, hour, 0, true}, {minute, 0, 0, true}},
		"ahead, then a reboot":   {{day, 0, 0, true}, {minute, hour, 0, true}, {hour, 0, 0, true}, {hour, 2 * hour, 2 * hour, true}},
		"a reboot that is ahead": {{day, 0, 0, true}, {minute, hour + minute, minute, true}, {hour, minute, minute, true}},
		"jitter":                 {{day, 0, 0, true}, {day, 40, 40, true}, {day, -30, -30, true}},
	} {
		var epochs Epochs
		at := 100 * day
		for _, s := range spans {
			if s.seen {
				epochs = epochs.With(Reading{at + s.lead, s.lead, true}).With(Reading{at + s.length - 1 + s.lead, s.lead, true})
			}
			at += s.length
		}
		at = 100 * day
		for i, s := range spans {
			middle := at + s.length/2
			if got := epochs.Spell(Reading{middle + s.lead, s.lead, true}); got != middle+s.right {
				t.Errorf("%s: span %d is spelt with a lead of %d, want %d", name, i, got-middle, s.right)
			}
			at += s.length
		}
	}
}

func TestOnlyAFallToANewLeadLengthensLifetimes(t *testing.T) {
	for want, epochs := range map[cluster.Millis]Epochs{
		0:    {{Lead: 0}, {Lead: -9000}},
		10:   {{Lead: 10}, {Lead: 9000}, {Lead: 10}},
		5000: {{Lead: 0}, {Lead: 5000}, {Lead: 3000}, {Lead: -1000}},
		3000: {{Lead: 3000}, {Lead: -9000}, {Lead: -7000}, {Lead: -9000}, {Lead: -7000}},
		7000: {{Lead: 0}, {Lead: 7000}},
		-500: {{Lead: 0}, {To: longestDip, Lead: -500}},
	} {
		leads := &Leads{Shards: 1, Cells: []cluster.Millis{epochs[len(epochs)-1].Lead}, Epochs: []Epochs{epochs}}
		if got, _ := leads.Lenient().Of(0); got != want {
			t.Errorf("after %v the lead is %d, want %d", epochs, got, want)
		}
	}
}
