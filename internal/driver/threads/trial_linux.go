package threads

import "syscall"

func lowerPriority() {
	const whoProcess, idleClass = 1, 3 << 13
	thread := syscall.Gettid()
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread, 19)
	_, _, _ = syscall.Syscall(syscall.SYS_IOPRIO_SET, whoProcess, uintptr(thread), idleClass)
}
