package check

import (
	"slices"
	"strings"
)

// Many unknown calls that append to a few keys can be ordered in millions of ways, which only a late read tells
// apart. But text that no remaining call can take from a key must show in that read, so most orders end early.

// effect is what a call can do to one key.
type effect struct {
	// pops counts the elements that it may take from the left, and replaces says that it may take all.
	pops     int
	replaces bool
	// shown is a reply that has all the key's text, or else empty.
	shown string
}

func (t *Transaction) effects() (effects [MaxKeys]effect) {
	reads := t.Outcome == Done && t.Watch == nil
	var whole []string
	for _, words := range t.Commands {
		names := keysOf(words)
		switch words[0] {
		case "GET", "MGET", "LRANGE":
			whole = append(whole, names...)
		case "EXISTS", "WATCH":
		case "APPEND", "RPUSH", "PERSIST", "LSET":
			reads = false
		case "LMOVE":
			effects[keyNumber(names[0])].pops++
			reads = false
		default:
			for _, name := range names {
				effects[keyNumber(name)].replaces, reads = true, false
			}
		}
	}
	if reads {
		for _, name := range whole {
			effects[keyNumber(name)].shown = " " + strings.Join(t.Reply, "")
		}
	}
	return effects
}

// contradicted reports whether a key has text that must stay, and that a read which is still to come does not show.
func (s *serialSearch) contradicted(p serialPoint, allowed int) bool {
	if allowed == 0 {
		p.passed |= s.unseen
	}
	for k, c := range p.keys {
		pops, stays, shown := 0, c.mortal == 0 && c.text != "", []string(nil)
		for i := 0; i < len(s.history) && stays; i++ {
			if e := &s.effects[i][k]; p.passed&(1<<i) == 0 {
				if pops, stays = pops+e.pops, !e.replaces; e.shown != "" {
					shown = append(shown, e.shown)
				}
			}
		}
		lasting := c.text
		for range pops {
			_, lasting, _ = strings.Cut(lasting, Separator)
		}
		if stays && slices.ContainsFunc(shown, func(reply string) bool { return !strings.Contains(reply, lasting) }) {
			return true
		}
	}
	return false
}
