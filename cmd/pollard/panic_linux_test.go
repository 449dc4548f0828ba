package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// panicMessageBytes is more than a pipe or a socket holds.
const panicMessageBytes = 4 << 20

// startPanickingProcess repeats the test in a child, where this function panics. It closes standardError, and returns a
// function that requires the exit code of a panic.
func startPanickingProcess(t *testing.T, standardError *os.File) (requireExit func()) {
	const childVariable = "POLLARD_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		queueOutputs()
		go func() { panic(strings.Repeat("x", panicMessageBytes)) }()
		time.Sleep(time.Hour)
	}
	defer standardError.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1", "GOTRACEBACK=single"), standardError
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := child.Wait(); child.ProcessState.ExitCode() != 2 {
			t.Errorf("the process ended with %v, expected the exit code 2", err)
		}
	}
}

// requireExitWithoutAReader reads only the first word of the trace, and that after the exit.
func requireExitWithoutAReader(t *testing.T, reader, writer *os.File) {
	startPanickingProcess(t, writer)()
	var word string
	if _, err := fmt.Fscan(reader, &word); word != "panic:" {
		t.Errorf("the output starts with %.20q (error %v), expected a panic", word, err)
	}
}

func TestPanicEndsAProcessWhoseStandardErrorIsNotRead(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	requireExitWithoutAReader(t, reader, writer)
}

// Under systemd, standard error is a socket.
func TestPanicEndsAProcessWhoseLogSocketIsNotRead(t *testing.T) {
	t.Parallel()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	reader := os.NewFile(uintptr(pair[0]), "reader")
	defer reader.Close()
	requireExitWithoutAReader(t, reader, os.NewFile(uintptr(pair[1]), "writer"))
}

func TestPanicWritesItsWholeTraceToAFile(t *testing.T) {
	t.Parallel()
	// A child's own temporary directory would never be deleted.
	descriptor, err := unix.MemfdCreate("trace", unix.MFD_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	writer := os.NewFile(uintptr(descriptor), "trace")
	reader, err := os.Open(fmt.Sprintf("/proc/self/fd/%d", descriptor))
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	startPanickingProcess(t, writer)()
	output, err := io.ReadAll(reader)
	if expected := "panic: " + strings.Repeat("x", panicMessageBytes) + "\n\ngoroutine "; !strings.HasPrefix(string(output), expected) {
		t.Errorf("the output of %d bytes (error %v) does not start with the panic's message and trace", len(output), err)
	}
}
