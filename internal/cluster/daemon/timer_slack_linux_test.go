package daemon

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
)

const restartVariable = "POLLARD_TEST_RESTART"

// The child process of the test prints its timer slack at each start.
func init() {
	if os.Getenv(restartVariable) != "" {
		fmt.Println(getTimerSlack())
		RestartWithTimerSlack()
		os.Exit(0)
	}
}

func TestProcessRestartsOnceWithTimerSlack(t *testing.T) {
	if slack := getTimerSlack(); slack != defaultTimerSlack {
		t.Skipf("the timer slack is %v, not the kernel's default", slack)
	}
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), restartVariable+"=1")
	output, err := child.Output()
	if expected := "50µs\n1ms\n"; err != nil || string(output) != expected {
		t.Errorf("the child printed %q with the error %v, expected %q", output, err, expected)
	}
}
