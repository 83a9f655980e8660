package network

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

const insideEnv = "SPOTKV_TEST_INSIDE_NAMESPACE"

// isolated returns a network if this process has a namespace of its own.
// Otherwise it runs the test again in one that has, and returns nil.
func isolated(t *testing.T) Network {
	if os.Getenv(insideEnv) != "" {
		n, err := New(3, Span{})
		if err != nil {
			t.Skip(err)
		}
		return n
	}
	t.Parallel()
	ways := Isolations()
	cmd := exec.Command("/proc/self/exe", "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), insideEnv+"=1"), ways[len(ways)-1]
	out, err := cmd.CombinedOutput()
	switch {
	case cmd.Process == nil || strings.Contains(string(out), "--- SKIP"):
		t.Skipf("no namespaces here: %v %s", err, out)
	case err != nil:
		t.Fatalf("%v\n%s", err, out)
	}
	t.Logf("%s", out)
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const testPort = 9000

func addrOf(n Network, h Host) netip.AddrPort { return netip.AddrPortFrom(n.Addr(h), testPort) }

func addListener(t *testing.T, n Network, h Host) (socket *net.UDPConn) {
	t.Helper()
	must(t, n.Add(h))
	must(t, n.Enter(h, func() (err error) {
		socket, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(addrOf(n, h)))
		return err
	}))
	return socket
}

func TestBlocksOverlapAndHaveDirection(t *testing.T) {
	n := isolated(t)
	if n == nil {
		return
	}
	a, b, c := Host{Zone: 0, Index: 0}, Host{Zone: 0, Index: 1}, Host{Zone: 2, Index: 2}
	sockets := map[Host]*net.UDPConn{}
	for _, h := range []Host{a, b, c} {
		sockets[h] = addListener(t, n, h)
	}
	expect := func(from, to Host, arrives bool) {
		t.Helper()
		_, err := sockets[from].WriteToUDPAddrPort([]byte("x"), addrOf(n, to))
		must(t, err)
		wait := map[bool]time.Duration{true: 10 * time.Second, false: 100 * time.Millisecond}[arrives]
		must(t, sockets[to].SetReadDeadline(time.Now().Add(wait)))
		if _, err := sockets[to].Read(make([]byte, 1)); (err == nil) != arrives {
			t.Fatalf("from %v to %v: arrives should be %v, got %v", from, to, arrives, err)
		}
	}
	expect(a, b, true)
	expect(c, a, true)
	undoPair, err := n.Block([]Host{a}, []Host{c})
	must(t, err)
	expect(a, c, false)
	expect(c, a, true)
	expect(a, b, true)
	undoAll, err := n.Block(nil, []Host{c})
	must(t, err)
	expect(b, c, false)
	must(t, undoAll())
	expect(b, c, true)
	expect(a, c, false)
	must(t, undoPair())
	expect(a, c, true)
}

func TestANewHostsFirstPacketArrives(t *testing.T) {
	n := isolated(t)
	if n == nil {
		return
	}
	old := Host{Zone: 0, Index: 0}
	from := addListener(t, n, old)
	for i := 1; i <= 50; i++ {
		h := Host{Zone: 0, Index: i}
		to := addListener(t, n, h)
		_, err := from.WriteToUDPAddrPort([]byte("x"), addrOf(n, h))
		must(t, errors.Join(err, to.SetReadDeadline(time.Now().Add(10*time.Second))))
		if _, err := to.Read(make([]byte, 1)); err != nil {
			t.Fatalf("host %d: %v", i, err)
		}
	}
}

func TestCutAndRemovedHostsSendNoError(t *testing.T) {
	n := isolated(t)
	if n == nil {
		return
	}
	a, b := Host{Zone: 0, Index: 0}, Host{Zone: 1, Index: 1}
	must(t, errors.Join(n.Add(a), n.Add(b)))
	silent := func() bool {
		err := n.Enter(a, func() error {
			_, err := net.DialTimeout("tcp4", addrOf(n, b).String(), 500*time.Millisecond)
			return err
		})
		timeout, ok := errors.AsType[net.Error](err)
		return ok && timeout.Timeout()
	}
	if silent() {
		t.Error("a closed port on a live host should refuse")
	}
	undo, err := n.Block(nil, []Host{b})
	must(t, err)
	if !silent() {
		t.Error("a cut host answered")
	}
	must(t, errors.Join(n.Remove(b), undo()))
	if !silent() {
		t.Error("a removed host answered")
	}
}

// transfer sends size bytes from each sender to one receiver at once, and returns how long that took.
func transfer(t *testing.T, n Network, senders []Host, to Host, size int) time.Duration {
	var listener net.Listener
	must(t, n.Enter(to, func() (err error) {
		listener, err = net.Listen("tcp4", addrOf(n, to).String())
		return err
	}))
	defer listener.Close()
	start := time.Now()
	var wg sync.WaitGroup
	for _, from := range senders {
		var out net.Conn
		must(t, n.Enter(from, func() (err error) {
			out, err = net.Dial("tcp4", addrOf(n, to).String())
			return err
		}))
		in, err := listener.Accept()
		must(t, err)
		wg.Go(func() {
			defer out.Close()
			_, _ = out.Write(make([]byte, size))
		})
		wg.Go(func() {
			defer in.Close()
			if got, err := io.Copy(io.Discard, in); got != int64(size) {
				t.Errorf("received %d of %d bytes: %v", got, size, err)
			}
		})
	}
	wg.Wait()
	return time.Since(start)
}

func TestLimitsHoldAndBytesAreCounted(t *testing.T) {
	n := isolated(t)
	if n == nil {
		return
	}
	const rate, size = 4 << 20, 1 << 20
	a, b, c := Host{Zone: 0, Index: 0}, Host{Zone: 0, Index: 1}, Host{Zone: 1, Index: 2}
	must(t, errors.Join(n.Add(a), n.Add(b), n.Add(c)))
	atLeast := func(what string, senders ...Host) {
		took := transfer(t, n, senders, c, size)
		if least := time.Duration(len(senders)*size-minBurstBytes) * time.Second / rate; took < least {
			t.Errorf("%s: took %s, but the limit needs %s", what, took, least)
		}
	}
	must(t, n.Limit(a, 0, rate))
	atLeast("outbound", a)
	must(t, errors.Join(n.Limit(a, 0, 0), n.Limit(c, rate, 0)))
	atLeast("inbound", a, b)
	must(t, errors.Join(n.Limit(c, 0, 0), n.LimitZones(rate)))
	atLeast("between zones", a, b)

	usage, err := n.Usage()
	must(t, err)
	for what, count := range map[string][2]int64{
		"out of a": {usage.Hosts[a].Out, 3 * size}, "into c": {usage.Hosts[c].In, 5 * size}, "between zones": {usage.Zones[[2]int{0, 1}], 5 * size},
	} {
		if got, want := count[0], count[1]; got < want || got > 2*want {
			t.Errorf("%s: counted %d bytes for %d sent", what, got, want)
		}
	}
}

func TestImpairedPacketsAreLateOrLost(t *testing.T) {
	n := isolated(t)
	if n == nil {
		return
	}
	const delay = 200 * time.Millisecond
	a, b, c := Host{Zone: 0, Index: 0}, Host{Zone: 0, Index: 1}, Host{Zone: 1, Index: 2}
	sockets := map[Host]*net.UDPConn{}
	for _, h := range []Host{a, b, c} {
		sockets[h] = addListener(t, n, h)
	}
	send := func(from, to Host, b byte) {
		_, err := sockets[from].WriteToUDPAddrPort([]byte{b}, addrOf(n, to))
		must(t, err)
	}
	receive := func(at Host) byte {
		got := make([]byte, 1)
		must(t, sockets[at].SetReadDeadline(time.Now().Add(10*time.Second)))
		_, err := sockets[at].Read(got)
		must(t, err)
		return got[0]
	}
	late := func(from, to Host, least time.Duration) {
		t.Helper()
		start := time.Now()
		send(from, to, 0)
		if receive(to); time.Since(start) < least {
			t.Errorf("from %v to %v took %s, under %s", from, to, time.Since(start), least)
		}
	}
	if err := n.Impair(a, Impairment{Delay: delay}); errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	late(a, b, delay)
	must(t, n.DelayZones(delay))
	late(c, b, delay)
	late(a, c, 2*delay)

	// A lane keeps order, so the last packet comes after all that were not lost.
	const sent = 100
	must(t, n.Impair(a, Impairment{Loss: 0.5}))
	for range sent {
		send(a, b, 0)
	}
	for range 40 {
		send(a, b, 1)
	}
	arrived := 0
	for receive(b) == 0 {
		arrived++
	}
	if arrived < sent/5 || arrived > sent*4/5 {
		t.Errorf("%d of %d packets arrived", arrived, sent)
	}
	must(t, errors.Join(n.Impair(a, Impairment{Loss: 1}), n.Impair(a, Impairment{}), n.DelayZones(0)))
	late(a, c, 0)
	must(t, errors.Join(n.Impair(a, Impairment{Loss: 1}), n.Remove(a)))
}
