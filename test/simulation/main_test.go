package simulation

import (
	"os"
	"runtime/debug"
	"testing"
)

// gcPercent trades memory for CPU: a simulation allocates every message twice, and keeps few of them.
const gcPercent = 250

func TestMain(m *testing.M) {
	debug.SetGCPercent(gcPercent)
	os.Exit(m.Run())
}
