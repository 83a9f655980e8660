package detsim

import (
	"cmp"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica"
)

// noShard marks a line that is about no shard in particular.
const noShard cluster.ShardID = 1<<32 - 1

func (h *host) String() string { return h.name }

func shardName(shard cluster.ShardID) string {
	if shard == noShard {
		return "-"
	}
	return fmt.Sprint(shard)
}

// note counts and shows a fault or a phase of the run.
func (w *world) note(what, format string, args ...any) {
	if strings.HasPrefix(what, "fault:") || strings.HasPrefix(what, "state") {
		w.reached[what]++
	}
	_, _ = w.hash.WriteString(what)
	if w.trace.To != nil {
		w.writeLine("== " + what + ": " + fmt.Sprintf(format, args...))
	}
}

// tracef shows an event, if the filters let it through. A nil host is everyone.
func (w *world) tracef(h *host, shard cluster.ShardID, format string, args ...any) {
	if w.trace.To == nil || !w.showsShard(shard) || (h != nil && !w.showsHost(h)) {
		return
	}
	name := ""
	if h != nil {
		name = h.name
	}
	w.writeLine(fmt.Sprintf("%-8s s%-3s %s", name, shardName(shard), fmt.Sprintf(format, args...)))
}

func (w *world) showsHost(h *host) bool { return w.trace.Node == "" || w.trace.Node == h.name }

func (w *world) showsShard(shard cluster.ShardID) bool {
	return w.trace.Shard == "" || w.trace.Shard == shardName(shard)
}

func (w *world) writeLine(line string) {
	if w.now >= w.trace.Since {
		fmt.Fprintf(w.trace.To, "%10.6f %s\n", w.now.Seconds(), w.withNames(line))
	}
}

var nodeIDs = regexp.MustCompile(`\b[0-9a-f]{16}\b`)

// withNames replaces node ids by their machines' names. A former node of a machine gets a ~.
func (w *world) withNames(text string) string {
	return nodeIDs.ReplaceAllStringFunc(text, func(hex string) string {
		id, _ := strconv.ParseUint(hex, 16, 64)
		switch m := w.homes[cluster.NodeID(id)]; {
		case id == 0:
			return "nobody"
		case m == nil:
			return hex
		case m.id != cluster.NodeID(id):
			return m.name + "~"
		default:
			return m.name
		}
	})
}

var kindNames = strings.Fields(`? Append AppendReply Heartbeat HeartbeatReply PreVote PreVoteReply Vote VoteReply TimeoutNow
	Committed ReadIndex ReadIndexReply Superseded AskLeader Offer OfferReply Removed Missing`)

var statusNames = strings.Fields("OK Uncertain NotLeader Busy Unsafe Parked Harmful NotHeld Late Full")

func nameOf(names []string, number uint8) string {
	if int(number) < len(names) {
		return names[number]
	}
	return fmt.Sprint("#", number)
}

// traceFrame shows a frame's messages as they are received or lost.
func (w *world) traceFrame(from, to *host, f *wire.Frame, remark string) {
	if w.trace.To == nil || !w.trace.Messages {
		return
	}
	if to == nil {
		to = &host{name: "?"}
	}
	show := func(shard cluster.ShardID, format string, args ...any) {
		if w.showsShard(shard) && (w.showsHost(from) || w.showsHost(to)) {
			w.writeLine(fmt.Sprintf("%-8s s%-3s   %s %s", from.name+">"+to.name, shardName(shard), fmt.Sprintf(format, args...), remark))
		}
	}
	for _, m := range f.Shard {
		show(m.Shard, "%s %d>%d term=%d logterm=%d index=%d commit=%d hint=%d entries=%d reject=%t doubt=%t",
			nameOf(kindNames, uint8(m.Kind)), m.From, m.To, m.Term, m.LogTerm, m.Index, m.Commit, m.Hint, len(m.Entries), m.Reject, m.Doubt != 0)
	}
	for _, r := range f.Requests {
		show(r.Shard, "Request seq=%d attempt=%d write=%t floor=%d deadline=%v suspect=%v", r.Seq, r.Attempt, r.Write, r.Floor, max(r.Deadline, epoch).Sub(epoch), r.Suspect)
	}
	for _, r := range f.Replies {
		show(w.traffic.traced[requestID{cmp.Or(r.Trail.Origin(), f.To), r.Seq}], "Reply seq=%d attempt=%d %s leader=%v term=%d index=%d", r.Seq, r.Attempt, nameOf(statusNames, uint8(r.Status)), r.Leader, r.Term, r.Index)
	}
	for _, c := range f.Control {
		shard, chatter := noShard, false
		switch c := c.(type) {
		case *wire.Order:
			shard = c.Shard
		case *wire.Fetch:
			shard = c.Shard
		case *wire.Report:
			c = c.Unpacked()
			for _, s := range c.Shards {
				show(s.Shard, "Report term=%d version=%d service=%d behind=%v", s.Term, s.Config.Version, s.Service, s.Behind)
			}
			chatter = len(c.Resigned)+len(c.Strays) == 0
		case *wire.Ping, *wire.Pong, *wire.MapQuery, *wire.MapReply, *wire.StatusQuery, *wire.CellStatus, *wire.Describe, *wire.Description:
			chatter = true
		}
		if !chatter || w.trace.Chatter {
			show(shard, "%T %+v", c, c)
		}
	}
}

// logger turns a node's own log into lines of the trace.
func (w *world) logger(h *host) *slog.Logger {
	if w.trace.To == nil && !w.feeds {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{w, h}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type logWriter struct {
	w *world
	h *host
}

var shardAttr = regexp.MustCompile(` shard=(\d+)`)

func (l logWriter) Write(line []byte) (int, error) {
	l.w.reachedIf(strings.Contains(string(line), "the feed will have a gap"), backlogDropped)
	shard := noShard
	if match := shardAttr.FindSubmatch(line); match != nil {
		number, _ := strconv.ParseUint(string(match[1]), 10, 32)
		shard = cluster.ShardID(number)
	}
	l.w.tracef(l.h, shard, "%s", strings.TrimSpace(string(line)))
	return len(line), nil
}

func configText(c *cluster.Config) string {
	text := fmt.Sprintf("v%d", c.Version)
	for _, m := range c.Members {
		text += fmt.Sprintf(" %d@%v/%s%s", m.ID, m.Node, m.Pool, [...]string{":learner", ":incoming", ":outgoing", ""}[m.Role&cluster.Voter])
		if m.Replaces != 0 {
			text += fmt.Sprint(":replaces", m.Replaces)
		}
		if m.Standby {
			text += ":standby"
		}
		if m.Retired {
			text += ":retired"
		}
	}
	if c.Sealed {
		text += " sealed"
	}
	return text
}

func (w *world) traceReplica(m *machine, r *replica.Replica) {
	if w.trace.To != nil {
		w.tracef(&m.host, r.Shard(), "is now %s", replicaText(r))
	}
}

// replicaText is a replica's account of itself, with its configuration shortened.
func replicaText(r *replica.Replica) string {
	config := r.Config()
	return strings.Replace(r.String(), fmt.Sprintf("%+v", config), configText(&config), 1)
}

// dump describes every machine and replica.
func (w *world) dump() (text string) {
	var b strings.Builder
	defer func() {
		// A replica that panicked may be in no state to describe itself.
		if cause := recover(); cause != nil {
			text = fmt.Sprint(b.String(), "\ncut short: ", cause)
		}
	}()
	for _, m := range w.machines {
		fmt.Fprintf(&b, "%-4s %-6s %s\n", m.name, m.facts.Pool, m.condition())
	}
	for _, shard := range w.shards() {
		fmt.Fprintf(&b, "shard %s: %s\n", shardName(shard), configText(w.ledger(shard).newest()))
		for _, m := range w.machines {
			if s := m.replicas[shard]; s != nil {
				fmt.Fprintf(&b, "  %-4s %s\n", m.name, replicaText(s.replica))
			}
		}
	}
	return b.String()
}

func (m *machine) condition() string {
	switch {
	case m.gone:
		return "gone"
	case !m.up() || m.node == nil:
		return "down"
	}
	self := m.node.Self()
	text := fmt.Sprintf("up, joined=%t cell=%d", m.node.Spec().ID != 0, self.Cell)
	for i, flag := range []bool{
		m.process.paused, m.deadline != 0, m.jump != 0, m.health.slow, m.health.hung, m.health.full,
		self.Doomed(), self.AtRisk, self.Draining, self.Ailing, self.Slow,
	} {
		if flag {
			text += " " + strings.Fields("paused noticed clock-jumped slow-disk hung-disk full-disk says-doomed says-at-risk says-draining says-ailing says-slow")[i]
		}
	}
	return text
}
