//go:build linux

package supervise

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	syncCalls  = []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNC_FILE_RANGE, unix.SYS_SYNCFS, unix.SYS_MSYNC}
	writeCalls = []uint32{unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_FALLOCATE, unix.SYS_FTRUNCATE}
)

// Main is the helper process. It reads a Spec and then Disks from standard input, and ends
// when the program does. When the input ends, it kills the program.
func Main() error {
	input := json.NewDecoder(os.Stdin)
	var h helper
	if err := input.Decode(&h.Spec); err != nil || len(h.Argv) == 0 {
		return errors.New("this command is only for the lab's own use")
	}
	h.disk.Store(&h.Disk)
	cmd, err := h.start()
	if err != nil {
		return json.NewEncoder(os.Stdout).Encode(started{Error: err.Error()})
	}
	if err := json.NewEncoder(os.Stdout).Encode(started{PID: cmd.Process.Pid}); err != nil {
		return err
	}
	go func() {
		for d := new(Disk); input.Decode(d) == nil; d = new(Disk) {
			h.disk.Store(d)
		}
		_ = cmd.Process.Kill() // it fails only if the program has ended already
	}()
	err = cmd.Wait()
	fmt.Fprintf(os.Stderr, "lab: %s the process ended: %v\n", time.Now().Format("15:04:05.000"), err)
	return nil
}

type helper struct {
	Spec
	listener uintptr
	disk     atomic.Pointer[Disk]
}

// start runs the program from a thread of its own. The filter binds to that thread, and the
// program inherits it; the thread then stays, because the program is killed when it ends.
func (h *helper) start() (*exec.Cmd, error) {
	cmd := exec.Command(h.Argv[0], h.Argv[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// Starting a goroutine may make a write call, which must not happen on the filtered thread
	// before there is a listener. So the listener's goroutine is already waiting.
	var filtered atomic.Bool
	result := make(chan error, 1)
	if h.TrapSyncs {
		go func() {
			for !filtered.Load() {
				time.Sleep(time.Millisecond)
			}
			h.listen()
		}()
	}
	go func() {
		runtime.LockOSThread()
		if h.TrapSyncs {
			if err := h.filter(); err != nil {
				result <- fmt.Errorf("seccomp: %w", err)
				return
			}
			filtered.Store(true)
		}
		result <- cmd.Start()
		select {}
	}()
	return cmd, <-result
}

func (h *helper) filter() error {
	trapped := syncCalls
	if h.TrapWrites != "" {
		trapped = slices.Concat(syncCalls, writeCalls)
	}
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for i, number := range trapped {
		program = append(program, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(trapped) - i)})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	// KILLABLE_RECV (Linux 5.19) keeps signals from interrupting a held call, as on a real disk.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	header := unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}
	fd, _, errno := unix.RawSyscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&header)))
	if errno != 0 {
		return errno
	}
	h.listener = fd
	// Linux 6.6 can hand a call over without a trip through the scheduler. Older ones are just slower.
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	return nil
}

// A call is the kernel's struct seccomp_notif.
type call struct {
	id            uint64
	pid, _        uint32
	number, _     uint32
	_             uint64
	fd            uint64
	_, _, _, _, _ uint64
}

func (h *helper) listen() {
	for {
		var c call
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, h.listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&c))); errno != 0 {
			continue // a signal, or the caller was killed
		}
		// Each held call blocks one of the program's threads, which bounds these goroutines.
		switch {
		case slices.Contains(syncCalls, c.number):
			go h.hold(c, func(d *Disk) (time.Duration, bool) { return d.SyncDelay, d.FailSyncs })
		case h.disk.Load().WriteDelay > 0 && h.onDataFile(c):
			go h.hold(c, func(d *Disk) (time.Duration, bool) { return d.WriteDelay, false })
		default:
			h.answer(c, false)
		}
	}
}

func (h *helper) onDataFile(c call) bool {
	path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", c.pid, c.fd))
	return strings.HasPrefix(path, h.TrapWrites)
}

// hold sleeps in steps, so that the end of a fault also ends a long stall. It uses the
// kernel's sleep because Go's is only good to a millisecond.
func (h *helper) hold(c call, treatment func(*Disk) (delay time.Duration, fail bool)) {
	for start := time.Now(); ; {
		delay, fail := treatment(h.disk.Load())
		left := delay - time.Since(start)
		if left <= 0 {
			h.answer(c, fail)
			return
		}
		step := unix.NsecToTimespec(int64(min(left, 10*time.Millisecond)))
		_ = unix.Nanosleep(&step, nil) // if it is interrupted, the loop goes round
	}
}

func (h *helper) answer(c call, fail bool) {
	response := struct { // struct seccomp_notif_resp
		id, _ uint64
		errno int32
		flags uint32
	}{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	if fail {
		response.errno, response.flags = -int32(unix.EIO), 0
	}
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, h.listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
	}
}
