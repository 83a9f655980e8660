package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/spotkv/spotkv/internal/redis/command"
	"github.com/spotkv/spotkv/internal/redis/ingest"
	"github.com/spotkv/spotkv/internal/redis/resp"
)

// This file reads what a source's servers say of themselves.

const (
	// allSlots are those of a source that is no cluster.
	allSlots = "0-16383"
	// maxAddrs bounds the servers that are remembered for one part.
	maxAddrs = 16
)

// ErrSlotMoved means that a cluster is being resharded, or has been. Two masters' streams have no common order.
var ErrSlotMoved = errors.New("the source is resharded")

// standing is what a server says of itself.
type standing struct {
	process        string
	master, valkey bool
	// guarded means that it counts its replicas before a write, and stopping that it waits for them before it shuts down.
	guarded, stopping bool
	// history names its stream of writes, of which it has offset bytes. The first shared of those are also former's.
	history, former string
	offset, shared  int64
	// micros is its time, and changes counts its clients' writes since the second at which it last saved.
	micros, changes, saved int64
	// upstream is a replica's master.
	upstream string
	replicas []string
	// nodes are the servers of its cluster, and own is itself. Outside a cluster it is the only one.
	clustered bool
	nodes     []node
	own       node
	// moving is an ErrSlotMoved if it has an open slot.
	moving error
}

// node is a line of CLUSTER NODES.
type node struct {
	id, addr, slots string
	// failed means that the cluster has agreed that it is down.
	failed bool
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func (c *conn) standing() (s standing, err error) {
	f, err := c.info("server", "persistence", "replication", "cluster")
	if major, _, _ := strings.Cut(f["redis_version"], "."); err != nil || number(major) < 7 {
		// An older one gives its replicas lifetimes that count from when they arrive.
		return s, cmp.Or(err, fmt.Errorf("%s is not Valkey, or Redis 7 or later", c.addr))
	}
	s = standing{
		process: f["run_id"], master: f["role"] == "master", history: f["master_replid"], former: f["master_replid2"],
		valkey: f["valkey_version"] != "", guarded: f["min_slaves_good_slaves"] != "", stopping: f["shutdown_in_milliseconds"] != "",
		offset: number(f["master_repl_offset"]), shared: number(f["second_repl_offset"]) - 1,
		micros: number(f["server_time_usec"]), changes: number(f["rdb_changes_since_last_save"]), saved: number(f["rdb_last_save_time"]),
	}
	if !s.master {
		s.upstream = net.JoinHostPort(f["master_host"], f["master_port"])
	}
	for i := 0; f["slave"+strconv.Itoa(i)] != ""; i++ {
		var ip, port string
		if n, _ := fmt.Sscanf(strings.ReplaceAll(f["slave"+strconv.Itoa(i)], ",", " "), "ip=%s port=%s", &ip, &port); n == 2 && port != "0" {
			s.replicas = append(s.replicas, net.JoinHostPort(ip, port))
		}
	}
	if s.clustered = f["cluster_enabled"] == "1"; !s.clustered {
		s.own = node{addr: c.addr, slots: allSlots}
		s.nodes = []node{s.own}
		return s, nil
	}
	nodes, err := c.do("CLUSTER", "NODES")
	s.readNodes(c.addr, string(nodes.Text))
	return s, err
}

func (s *standing) readNodes(self, text string) {
	for line := range strings.Lines(text) {
		line, open, isOpen := strings.Cut(line, " [")
		words := strings.Fields(line)
		if len(words) < 8 || strings.Contains(words[2], "handshake") {
			continue
		}
		if slot, _, _ := strings.Cut(open, "-"); isOpen {
			s.moving = fmt.Errorf("%w: slot %s is moving to or from %s", ErrSlotMoved, slot, self)
		}
		addr, _, _ := strings.Cut(words[1], "@")
		colon, flags := strings.LastIndexByte(addr, ':'), strings.Split(words[2], ",")
		n := node{words[0], net.JoinHostPort(addr[:max(colon, 0)], addr[colon+1:]), strings.Join(words[8:], " "), slices.Contains(flags, "fail") || slices.Contains(flags, "noaddr")}
		if slices.Contains(flags, "myself") {
			n.addr = self
			s.own = n
		}
		s.nodes = append(s.nodes, n)
	}
}

// masterOf returns the address of the server that this one takes for a slot's master, if there is one.
func (s *standing) masterOf(slot int) string {
	if !s.clustered && !s.master {
		return s.upstream
	}
	for _, n := range s.nodes {
		if slotSet(n.slots).Has(slot) {
			return n.addr
		}
	}
	return ""
}

// slotSet reads slots as CLUSTER NODES spells them.
func slotSet(text string) *ingest.SlotSet {
	var set ingest.SlotSet
	for run := range strings.FieldsSeq(text) {
		first, last, _ := strings.Cut(run, "-")
		for slot, end := number(first), min(number(cmp.Or(last, first)), command.RedisSlots-1); slot <= end; slot++ {
			set.Add(int(slot))
		}
	}
	return &set
}

// serves returns an error unless the server is the master of exactly some slots.
func (s *standing) serves(slots string) error {
	if !s.master || s.own.slots == "" {
		return fmt.Errorf("%w: its master has become a replica", errLink)
	} else if s.own.slots == slots {
		return s.moving
	}
	return movedBetween(slots, s.own.slots)
}

// movedBetween names a slot that only one of two lists has.
func movedBetween(before, after string) error {
	was, is := slotSet(before), slotSet(after)
	for slot := range command.RedisSlots {
		if was.Has(slot) != is.Has(slot) {
			return fmt.Errorf("%w: slot %d has moved", ErrSlotMoved, slot)
		}
	}
	return nil
}

// server is one that has answered.
type server struct {
	*conn
	standing
}

func (s *Source) visit(ctx context.Context, addr string) (*server, error) {
	c, err := s.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	standing, err := c.standing()
	if err != nil {
		c.close()
		return nil, err
	}
	return &server{c, standing}, nil
}

// checkNoMigration returns an ErrSlotMoved if whole slots are on their way, which CLUSTER NODES does not show.
func (s *server) checkNoMigration() error {
	if !s.clustered {
		return nil
	}
	for _, words := range [][]string{{"CLUSTER", "GETSLOTMIGRATIONS"}, {"CLUSTER", "MIGRATION", "STATUS", "ALL"}} { // Valkey's and Redis's
		jobs, err := s.do(words...)
		if refusal, _ := errors.AsType[resp.Error](err); err != nil && codeOf(refusal) != "ERR" {
			return err
		}
		for _, job := range jobs.Items {
			for i := 1; i < len(job.Items); i += 2 {
				name, value := string(job.Items[i-1].Text), string(job.Items[i].Text)
				if name == "state" && !slices.Contains([]string{"success", "completed", "failed"}, value) && !strings.HasPrefix(value, "cancel") {
					return fmt.Errorf("%w: slots are migrating to or from %s", ErrSlotMoved, s.addr)
				}
			}
		}
	}
	return nil
}

// parts returns those of the source as it is now.
func (s *Source) parts(ctx context.Context) (parts []Part, err error) {
	var first *server
	for i := 0; i < len(s.Addrs) && first == nil; i++ {
		first, err = s.visit(ctx, s.Addrs[i])
	}
	if err != nil {
		return nil, err
	}
	defer first.close()
	var all []string
	for _, n := range first.nodes {
		if n.slots != "" {
			parts, all = append(parts, Part{Slots: n.slots, Addrs: []string{n.addr}}), append(all, n.slots)
		}
	}
	if *slotSet(strings.Join(all, " ")) != *slotSet(allSlots) || len(parts) >= ingest.MaxParts { // a cut-over writes as one more
		return nil, fmt.Errorf("the source must have a master for every slot, and fewer than %d", ingest.MaxParts)
	}
	return parts, nil
}
