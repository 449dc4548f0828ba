//go:build !linux

package daemon

// RestartWithTimerSlack does nothing, since only Linux has a timer slack.
func RestartWithTimerSlack() {}
