package provider

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	defaultMemoryMB = 256
	defaultCPUs     = 2
	// superviseDelay is how long a supervisor waits before it restarts a process.
	superviseDelay = time.Second
)

// process is one run of a machine's program.
type process struct {
	*os.Process
	ended chan struct{}
	http  string
}

func (m *machine) command() *exec.Cmd {
	f := m.fleet
	program := cmp.Or(f.opts.Servers, f.opts.Binary)
	args := []string{"--secret-file", f.secretPath()}
	if seeds := f.seedsFor(m); len(seeds) > 0 {
		args = append(args, "--seed", strings.Join(seeds, ","))
	}
	if m.spec.Role == Gateway {
		args = append(args, "--listen-fd", strconv.Itoa(firstExtraFD))
		if f.opts.AllowFlush {
			args = append(args, "--allow-flush")
		}
		cmd := exec.Command(program, append([]string{"gateway"}, args...)...)
		cmd.Env, cmd.ExtraFiles = cleanEnviron(), []*os.File{m.door.file}
		if f.opts.Servers != "" { // the first version's gateway has no zone, and would refuse the flag
			cmd.Env = append(cmd.Env, "SPOTKV_ZONE="+m.spec.Zone)
		} else {
			cmd.Args = append(cmd.Args, "--zone", m.spec.Zone)
		}
		if m.clusterDoor != nil {
			cmd.Args, cmd.ExtraFiles = append(cmd.Args, "--cluster-listen-fd", strconv.Itoa(firstExtraFD+1)), append(cmd.ExtraFiles, m.clusterDoor.file)
		}
		return cmd
	}
	args = append(args, "--dir", m.dataDir(), "--listen", m.addr(), "--name", m.spec.ID, "--pool", m.spec.Pool, "--zone", m.spec.Zone,
		"--memory-mb", strconv.Itoa(cmp.Or(f.opts.MemoryMB, defaultMemoryMB)),
		"--cloud", m.metadata.Cloud, "--metadata-url", "http://"+m.metadataHTTP.Addr)
	if m.spec.Family != "" {
		args = append(args, "--family="+m.spec.Family)
	}
	if m.spec.Role == OnDemand {
		args = append(args, "--on-demand")
	}
	if mbit := m.spec.LinkMbit(); mbit > 0 {
		args = append(args, "--link-mbit", strconv.FormatFloat(mbit, 'f', -1, 64))
	}
	if m.spec.CapacityMB > 0 {
		args = append(args, "--capacity-mb", strconv.Itoa(m.spec.CapacityMB))
	}
	if f.opts.DiskReadDelay > 0 {
		args = append(args, "--disk-read-delay", f.opts.DiskReadDelay.String())
	}
	cmd := exec.Command(program, append([]string{"node"}, args...)...)
	cmd.Env = append(cleanEnviron(), fmt.Sprint("GOMAXPROCS=", cmp.Or(f.opts.CPUs, defaultCPUs)))
	if f.resumed { // its folder may be a copy, which is a cluster of its own
		cmd.Env = append(cmd.Env, "SPOTKV_TRUST_COPY=true")
	}
	if f.opts.Boxes.Several() {
		// The overlay pays for each packet, and carries the largest. A release without this setting has no limit, and ignores the variable.
		cmd.Env = append(cmd.Env, "SPOTKV_MTU=65535")
	}
	return cmd
}

// cleanEnviron leaves out the user's settings, which are for a real cluster. SPOTKV_TICK suits any.
func cleanEnviron() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SPOTKV_") && !strings.HasPrefix(v, "SPOTKV_TICK=") })
}

// start runs the machine's program on whatever its disk holds.
func (m *machine) start() error {
	if err := os.MkdirAll(m.dataDir(), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	for _, d := range m.doors() {
		if err := d.open(); err != nil {
			return err
		}
	}
	port, http, err := m.fleet.porter.listen()
	if err != nil {
		return fmt.Errorf("get a port on the host: %w", err)
	}
	defer port.Close()
	cmd := m.command()
	cmd.Args = append(cmd.Args, "--http-fd", strconv.Itoa(firstExtraFD+len(cmd.ExtraFiles)))
	cmd.ExtraFiles = append(cmd.ExtraFiles, port)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dieWithParent()
	p, started := &process{ended: make(chan struct{}), http: http}, make(chan error)
	go func() {
		// The process inherits from this thread and dies with it. The thread is never
		// unlocked, so that it ends with the goroutine and runs no other.
		runtime.LockOSThread()
		err := m.confine(p.ended)
		if err == nil {
			err = m.fleet.net.Enter(m.host, cmd.Start)
		}
		if started <- err; err == nil {
			_ = cmd.Wait()
		}
		close(p.ended)
		go m.change(func() error { //nolint:errcheck // it fails only if the machine is gone
			if m.process == p {
				m.endedByItself(cmd.ProcessState)
			}
			return nil
		})
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start its process: %w", err)
	}
	p.Process, m.process = cmd.Process, p
	return nil
}

// confine gives the calling thread the machine's processors and disk, for a process that runs until ended.
func (m *machine) confine(ended <-chan struct{}) (err error) {
	if cores := m.fleet.opts.Cores; cores > 0 && m.spec.Role != Gateway {
		err = keepToCores(cores, slices.Backward)
	} else if cores := m.fleet.opts.GatewayCores; cores > 0 && m.spec.Role == Gateway {
		err = keepToCores(cores, slices.All)
	}
	if err == nil && m.hasSlowDisk() {
		err = m.disk.intercept(ended)
	}
	return err
}

func (m *machine) endedByItself(how *os.ProcessState) {
	m.kill()
	if m.doomed && how.Success() {
		return
	}
	m.fleet.ended(Exit{Machine: m.spec.ID, How: how.String(), Log: m.logFile(), Tampered: m.tampered})
	if m.fleet.opts.Supervise {
		m.fleet.later(superviseDelay, m, func() error {
			if m.process != nil {
				return nil
			}
			return m.start()
		})
	}
}

// Exit is a process that ended without being told to.
type Exit struct {
	Machine, How, Log string
	// Tampered means that its disk had been damaged on purpose.
	Tampered bool
}

func (e Exit) String() string {
	return fmt.Sprintf("%s ended by itself (%s); see %s", e.Machine, e.How, e.Log)
}

// kill ends the process, if there is one, and waits for that.
func (m *machine) kill() {
	if m.process == nil {
		return
	}
	_ = m.process.Kill() // it may have just ended
	<-m.process.ended
	m.process, m.paused = nil, false
	for _, d := range m.doors() {
		d.shut()
	}
}

func (m *machine) signal(signal syscall.Signal) error {
	if m.process == nil || errors.Is(m.process.Signal(signal), os.ErrProcessDone) {
		return errDown
	}
	return nil
}

// pause returns once every thread has stopped.
func (m *machine) pause() error {
	if err := m.signal(syscall.SIGSTOP); err != nil {
		return err
	}
	awaitStop(m.process.Pid)
	m.paused = true
	return nil
}
