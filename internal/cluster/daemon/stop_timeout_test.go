package daemon

import (
	"os"
	"regexp"
	"testing"
	"time"
)

func TestSystemdStopTimeoutCoversAHandover(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/systemd/pollard@.service")
	match := regexp.MustCompile(`(?m)^TimeoutStopSec=(\d+)$`).FindSubmatch(unit)
	if match == nil {
		t.Fatalf("the unit has no TimeoutStopSec (error: %v)", err)
	}
	timeout, err := time.ParseDuration(string(match[1]) + "s")
	if longestStop := handOverTimeout + leaveDelay + openCallTimeout; err != nil || timeout <= longestStop {
		t.Errorf("TimeoutStopSec is %s (error: %v), expected more than %s", timeout, err, longestStop)
	}
}
