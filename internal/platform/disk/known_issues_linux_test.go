package disk

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pollard-pay/pollard/test/knownbug"
)

// These are from linux/userfaultfd.h.
const (
	userfaultUserModeOnly  = 1
	userfaultAPIVersion    = 0xaa
	userfaultModeMissing   = 1
	userfaultMessageBytes  = 32
	userfaultIoctlAPI      = 0xc018aa3f
	userfaultIoctlRegister = 0xc020aa00
)

// createBlockingMapping returns a mapping whose page fault blocks, as on a hung disk, until faultEvents is closed.
// faultEvents becomes readable once a thread waits in that fault. It needs no privilege.
func createBlockingMapping() (_ *Mapping, faultEvents *os.File, _ error) {
	data, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, nil, err
	}
	handshake := [3]uint64{userfaultAPIVersion}
	registration := [4]uint64{uint64(uintptr(unsafe.Pointer(&data[0]))), uint64(len(data)), userfaultModeMissing}
	result, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, userfaultUserModeOnly, 0, 0)
	if errno == 0 {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, result, userfaultIoctlAPI, uintptr(unsafe.Pointer(&handshake)))
	}
	if errno == 0 {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, result, userfaultIoctlRegister, uintptr(unsafe.Pointer(&registration)))
	}
	if errno != 0 {
		return nil, nil, errno
	}
	return &Mapping{Data: data, isMapped: true}, os.NewFile(result, "userfaultfd"), nil
}

func TestHungMappedReadDoesNotBlockGarbageCollection(t *testing.T) {
	t.Parallel()
	const childVariable, blockedLine, skipPrefix = "POLLARD_TEST_PAGE_FAULT", "the read is blocked\n", "userfaultfd is unavailable:"
	if os.Getenv(childVariable) != "" {
		mapping, faultEvents, err := createBlockingMapping()
		if err != nil {
			fmt.Println(skipPrefix, err)
			return
		}
		defer faultEvents.Close()
		go func() {
			_ = GuardReads(mapping, func() error { return fmt.Errorf("the checksum is %d", ComputeChecksum(0, mapping.Slice(0, 64))) })
		}()
		if _, err := faultEvents.Read(make([]byte, userfaultMessageBytes)); err != nil {
			t.Fatal(err)
		}
		fmt.Print(blockedLine)
		runtime.GC()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	// A preemption signal interrupts the wait for a userfaultfd, but not the wait for a disk.
	child.Env = append(os.Environ(), childVariable+"=1", "GODEBUG=asyncpreemptoff=1", "GOGC=off", "GOMEMLIMIT=off", "GOMAXPROCS=4")
	child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := child.StdoutPipe()
	if err := errors.Join(err, child.Start()); err != nil {
		t.Fatal(err)
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	defer time.AfterFunc(2*time.Second, func() { _ = child.Process.Kill() }).Stop()
	switch exitErr := child.Wait(); {
	case strings.HasPrefix(line, skipPrefix):
		t.Skip(line)
	case line != blockedLine:
		t.Fatalf("the child printed %q with error %v, expected %q", line, err, blockedLine)
	default:
		knownbug.ExpectFailure(t, "signal: killed", exitErr)
	}
}
