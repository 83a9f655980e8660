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
)

// This file finds a source's masters.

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
	process string
	master  bool
	// history names its stream of writes, of which it has offset bytes. The first shared of those are also former's.
	history, former string
	offset, shared  int64
	// micros is its time, and changes counts its clients' writes since it last saved.
	micros, changes int64
	// peers are its replicas, or its master.
	peers []string
	// owners are the masters with slots that it knows of, and own is itself, if it is one.
	owners []owner
	own    owner
}

// owner is a line of CLUSTER NODES.
type owner struct {
	addr, slots string
	epoch       int64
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
		offset: number(f["master_repl_offset"]), shared: number(f["second_repl_offset"]) - 1,
		micros: number(f["server_time_usec"]), changes: number(f["rdb_changes_since_last_save"]),
	}
	if !s.master {
		s.peers = []string{net.JoinHostPort(f["master_host"], f["master_port"])}
	}
	for i := 0; s.master && f["slave"+strconv.Itoa(i)] != ""; i++ {
		var ip, port string
		if n, _ := fmt.Sscanf(strings.ReplaceAll(f["slave"+strconv.Itoa(i)], ",", " "), "ip=%s port=%s", &ip, &port); n == 2 && port != "0" {
			s.peers = append(s.peers, net.JoinHostPort(ip, port))
		}
	}
	if f["cluster_enabled"] != "1" {
		s.own = owner{addr: c.addr, slots: allSlots}
		s.owners = []owner{s.own}
		return s, nil
	}
	nodes, err := c.do("CLUSTER", "NODES")
	if err == nil {
		err = s.readNodes(c.addr, string(nodes.Text))
	}
	return s, err
}

func (s *standing) readNodes(self, text string) error {
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) <= 8 {
			continue
		}
		addr, _, _ := strings.Cut(words[1], "@")
		colon := strings.LastIndexByte(addr, ':')
		o := owner{net.JoinHostPort(addr[:max(colon, 0)], addr[colon+1:]), strings.Join(words[8:], " "), number(words[6])}
		if _, moving, is := strings.Cut(o.slots, "["); is {
			slot, _, _ := strings.Cut(moving, "-")
			return fmt.Errorf("%w: slot %s is moving to or from %s", ErrSlotMoved, slot, self)
		}
		if strings.Contains(words[2], "myself") {
			o.addr = self
			s.own = o
		}
		s.owners = append(s.owners, o)
	}
	return nil
}

// slotSet reads slots as CLUSTER NODES spells them.
func slotSet(text string) *command.SlotSet {
	var set command.SlotSet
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
		return nil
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
	for _, o := range first.owners {
		parts, all = append(parts, Part{Slots: o.slots, Addrs: []string{o.addr}}), append(all, o.slots)
	}
	if *slotSet(strings.Join(all, " ")) != *slotSet(allSlots) || len(parts) > command.MaxParts {
		return nil, fmt.Errorf("the source must have a master for every slot, and at most %d", command.MaxParts)
	}
	return parts, nil
}

// checkIs returns an error if the operator has named another source than that of a plan, which has addresses of its own.
func (s *Source) checkIs(ctx context.Context, parts []Part) error {
	var failure error
	for _, addr := range s.Addrs {
		if slices.ContainsFunc(parts, func(p Part) bool { return p.had(addr) }) {
			return nil
		}
		named, err := s.visit(ctx, addr)
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		if named.close(); slices.ContainsFunc(parts, named.belongsTo) {
			return nil
		}
		failure = fmt.Errorf("the cluster follows %s, and %s is no part of that source: name the first, or start the follower with --afresh to replace its keys", parts[0].Addrs[0], addr)
	}
	return failure
}

func (p *Part) had(addr string) bool { return slices.Contains(p.Addrs, addr) }

// belongsTo reports whether a server shares a part's stream, or points to one of its servers.
func (s *standing) belongsTo(p Part) bool {
	return s.history == p.History || s.former == p.History || slices.ContainsFunc(s.peers, p.had) ||
		slices.ContainsFunc(s.owners, func(o owner) bool { return p.had(o.addr) })
}

// family is the servers of one part that answer.
type family struct {
	master *server
	others []*server
}

func (f *family) close() {
	for _, s := range f.others {
		s.close()
	}
	if f.master != nil {
		f.master.close()
	}
}

// find asks every server that the part has had, and those that they point to.
func (s *Source) find(ctx context.Context, p *Part) (*family, error) {
	var failure error
	f, best := &family{}, int64(0)
	firstSlot, _, _ := strings.Cut(strings.Fields(p.Slots)[0], "-")
	named := slices.Concat(p.Addrs[:1], s.Addrs)
	for i, addrs := 0, slices.Concat(p.Addrs, s.Addrs); i < len(addrs); i++ {
		if slices.Contains(addrs[:i], addrs[i]) {
			continue
		}
		next, err := s.visit(ctx, addrs[i])
		if err != nil {
			if failure == nil || errors.Is(err, ErrSlotMoved) {
				failure = err
			}
			continue
		}
		for _, o := range next.owners {
			if slotSet(o.slots).Has(int(number(firstSlot))) {
				addrs = append(addrs, o.addr)
			}
		}
		if addrs = append(addrs, next.peers...); !next.master {
			named = append(named, next.peers...)
		}
		rank := next.rank(p.History, slices.Contains(named, next.addr))
		if rank > best && slotSet(next.own.slots).Has(int(number(firstSlot))) {
			best, f.master, next = rank, next, f.master
		}
		if next != nil {
			f.others = append(f.others, next)
		}
	}
	if f.master != nil {
		failure = f.master.serves(p.Slots)
	} else if failure == nil {
		failure = fmt.Errorf("%w: none of %s is a master", errLink, p.Addrs)
	}
	if failure != nil {
		f.close()
		return nil, failure
	}
	return f, nil
}

// rank orders the servers that claim to be a part's master, and is zero for one that cannot be. A cluster's epochs
// settle that. Otherwise a master stays one while it says so, since a replica may have been detached for another purpose.
// One with a strange history, as after a restart, counts only if the operator, the plan or a replica names it.
func (s *standing) rank(history string, named bool) int64 {
	switch {
	case !s.master:
		return 0
	case s.own.epoch > 0:
		return 3 + s.own.epoch
	case s.history == history:
		return 3
	case s.former == history:
		return 2
	case named:
		return 1
	}
	return 0
}

// continues reports whether the server's stream begins with so many bytes of some history.
func (s *standing) continues(history string, offset int64) bool {
	return (s.history == history && offset <= s.offset) || (s.former == history && offset <= s.shared)
}
