package threads

import (
	"os"
	"runtime"
	"sync"
	"syscall"
)

func narrow() bool { return Processors() == 1 }

// Gather is for a goroutine that was woken with work. On one processor it lets those run first
// that the same wake-up has readied, so that it takes their work too.
func Gather() {
	if narrow() {
		runtime.Gosched()
	}
}

// Yield is for long work to call every fraction of a millisecond, to let requests go first.
func Yield() {
	if narrow() {
		awaitPoller()
	} else {
		yieldCore()
	}
	runtime.Gosched()
}

// echo is a pipe that the process writes to itself.
type echo struct {
	mu      sync.Mutex
	in, out *os.File
	poller  syscall.RawConn
}

var openEcho = sync.OnceValue(func() *echo {
	in, out, err := os.Pipe()
	if err != nil {
		return nil // the process has no descriptor to spare
	}
	poller, _ := in.SyscallConn() // fails only on a nil file
	return &echo{in: in, out: out, poller: poller}
})

// awaitPoller returns once Go has looked for packets. Gosched alone would not have it do so: while any
// goroutine can run, it looks only every 10 ms. A sleep would, but for a whole millisecond.
func awaitPoller() {
	e, asked := openEcho(), false
	if e == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	var b [1]byte
	_ = e.poller.Read(func(uintptr) (done bool) {
		if asked {
			return true
		}
		_, err := e.out.Write(b[:])
		asked = err == nil
		return !asked
	})
	if asked {
		_, _ = e.in.Read(b[:]) // the byte is there
	}
}
