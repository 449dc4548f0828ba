package harness

import (
	"os/exec"
	"runtime"
)

// startChild starts command, and sends the result of its Wait to exited. If prepareThread is not nil, it runs first on the
// thread from which the child inherits attributes such as a seccomp filter.
//
// Linux sends the parent-death signal when the thread that started a child exits, and Go ends a thread together with any
// goroutine that is locked to it. Each child therefore has a thread to itself for its whole life.
func startChild(command *exec.Cmd, prepareThread func() error) (exited <-chan error, err error) {
	command.SysProcAttr = newProcessAttributes()
	startErrors, waitErrors := make(chan error), make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		var err error
		if prepareThread != nil {
			err = prepareThread()
		}
		if err == nil {
			err = command.Start()
		}
		startErrors <- err
		if err == nil {
			waitErrors <- command.Wait()
		}
	}()
	return waitErrors, <-startErrors
}

// StartChild starts command in such a way that it cannot outlive the test's process, and sends the result of its Wait to exited.
func StartChild(command *exec.Cmd) (exited <-chan error, err error) { return startChild(command, nil) }
