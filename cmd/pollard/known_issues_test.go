package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/pollard-pay/pollard/test/knownbug"
)

func TestPanicEndsAProcessWhoseStandardErrorIsNotRead(t *testing.T) {
	t.Parallel()
	const childVariable = "POLLARD_TEST_PANIC"
	if os.Getenv(childVariable) != "" {
		queueOutputs()
		go func() { panic(strings.Repeat("x", 4<<20)) }() // The message alone fills a pipe.
		time.Sleep(time.Hour)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	standardError, err := child.StderrPipe()
	if err := errors.Join(err, child.Start()); err != nil {
		t.Fatal(err)
	}
	for word := ""; word != "panic:"; {
		if _, err := fmt.Fscan(standardError, &word); err != nil {
			t.Fatal(err)
		}
	}
	defer time.AfterFunc(flushTimeout+time.Second, func() { _ = child.Process.Kill() }).Stop()
	knownbug.ExpectFailure(t, "signal: killed", child.Wait())
}
