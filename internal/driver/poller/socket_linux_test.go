package poller

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pair(t *testing.T) (near *Conn, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer listener.Close()
	far, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	must(t, err)
	accepted, err := listener.AcceptTCP()
	must(t, err)
	near, err = Take(accepted)
	must(t, err)
	t.Cleanup(func() { near.Close(); far.Close() })
	must(t, near.SetDeadline(time.Now().Add(time.Minute)))
	return near, far
}

func tickAlways(t *testing.T) {
	SetPolicy(Always)
	AllowLongTicks()
	t.Cleanup(func() { SetPolicy(WhenShort) })
}

func TestAStreamArrivesWholeBothWays(t *testing.T) {
	tickAlways(t)
	near, far := pair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	go func() { _, _ = io.Copy(far, far); _ = far.CloseWrite() }()
	go func() { _, _ = near.Write(sent); _ = near.CloseWrite() }()
	if got, err := io.ReadAll(near); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes of %d came back: %v", len(got), len(sent), err)
	}
}

// sendUrgently sends "one", an urgent byte and "two", and closes.
func sendUrgently(t *testing.T, far *net.TCPConn) {
	raw, _ := far.SyscallConn()
	must(t, raw.Control(func(fd uintptr) { must(t, unix.Sendto(int(fd), []byte("one!"), unix.MSG_OOB, nil)) }))
	_, err := far.Write([]byte("two"))
	must(t, errors.Join(err, far.Close()))
}

// The kernel stops a read at urgent data and before the end, and reports all three with one event.
func TestAShortReadHidesNothing(t *testing.T) {
	near, far := pair(t)
	sendUrgently(t, far)
	time.Sleep(20 * time.Millisecond)
	<-near.Readable
	if got, err := io.ReadAll(near); err != nil || string(got) != "onetwo" {
		t.Errorf("got %q, %v", got, err)
	}
}

// At urgent data, Linux answers EAGAIN to a thread that has a signal pending, such as the one by which Go preempts it.
func TestASignalAtUrgentDataHidesNothing(t *testing.T) {
	var conns []*Conn
	for range 400 {
		near, far := pair(t)
		sendUrgently(t, far)
		conns = append(conns, near)
	}
	time.Sleep(20 * time.Millisecond)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	process, thread := unix.Getpid(), unix.Gettid()
	signalled := make(chan struct{}, 1)
	go func() {
		defer close(signalled)
		const most = 1 << 20 // so that the reader goes on, even if the signals leave it no time
		for sent := 0; sent < most && t.Context().Err() == nil; sent++ {
			_ = unix.Tgkill(process, thread, unix.SIGURG)
			signal(signalled)
		}
	}()
	for _, near := range conns {
		<-near.Readable
		<-signalled
		got, err := io.ReadAll(near)
		if err != nil || string(got) != "onetwo" {
			t.Fatalf("got %q, %v", got, err)
		}
	}
}

func TestADeadlineOrACloseEndsAWait(t *testing.T) {
	for want, end := range map[error]func(*Conn) error{
		os.ErrDeadlineExceeded: func(c *Conn) error { return c.SetDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          (*Conn).Close,
	} {
		near, _ := pair(t)
		ended := make(chan error)
		for _, wait := range []func([]byte) (int, error){near.Read, near.Write} {
			go func() { _, err := wait(make([]byte, 32<<20)); ended <- err }()
		}
		time.Sleep(20 * time.Millisecond)
		must(t, end(near))
		if first, second := <-ended, <-ended; !errors.Is(first, want) || !errors.Is(second, want) {
			t.Errorf("got %v and %v, want %v", first, second, want)
		}
	}
}

func TestNothingIsReadWithinATick(t *testing.T) {
	near, far := pair(t)
	// A weighing would end the ticks whenever a busy machine holds up the writer.
	weighAt := func(at time.Duration) {
		process.mu.Lock()
		defer process.mu.Unlock()
		pace.weighed = at - weighInterval
	}
	weighAt(never)
	defer weighAt(Now())
	pace.tick.Store(int64(usualTick))
	go func() {
		for err := error(nil); err == nil; time.Sleep(100 * us) {
			_, err = far.Write([]byte{0})
		}
	}()
	const reads = 10
	space, began := make([]byte, 1<<10), time.Now()
	for range reads {
		_, err := near.Read(space)
		must(t, err)
	}
	if took := time.Since(began); took < reads/2*usualTick {
		t.Errorf("%d reads took %v", reads, took)
	}
}
