package transport

import (
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pollard-pay/pollard/internal/platform/detector"
)

func TestAcknowledgementWidensTheSendersTimeout(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{
		0: silenceTimeout, acknowledgedDelayUnit: silenceTimeout, 1600 * time.Millisecond: 12800 * time.Millisecond, time.Hour: 64 * time.Second,
	} {
		var receiver schedulingDelay
		receiver.stepDelay.Store(int64(detector.NewStepDelay(delay)))
		sender, value := newOutboundQueue(new(Transport), "node-2"), receiver.encodeAcknowledgement()
		sender.peerScheduling.decodeAcknowledgement(value)
		if actual := sender.scaleTimeout(silenceTimeout); actual != expected || value == duplicateNotice {
			t.Errorf("a delay of %v gives the byte %#x and a timeout of %v, expected %v", delay, value, actual, expected)
		}
	}
}

// lateConnection loses the core for a minute after it has set a deadline for the first time.
type lateConnection struct {
	net.Conn
	wasLate bool
}

func (c *lateConnection) Read(buffer []byte) (int, error) {
	if !c.wasLate {
		c.wasLate = true
		time.Sleep(time.Minute)
	}
	return c.Conn.Read(buffer)
}

func TestReadTimeoutExcludesTheReadersOwnDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer local.Close()
		go func() { _, _ = remote.Write([]byte{0}) }()
		timed := &timedConn{Conn: &lateConnection{Conn: local}, timeout: silenceTimeout, scaleTimeout: new(timeoutBackoff).scaleTimeout}
		if _, err := timed.Read(make([]byte, 1)); err != nil {
			t.Errorf("reading a byte that has arrived returns %v", err)
		}
		startTime := time.Now()
		if _, err := timed.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startTime) != silenceTimeout {
			t.Errorf("reading a silent connection returns %v after %v, expected a timeout after %v", err, time.Since(startTime), silenceTimeout)
		}
	})
}

func TestOnlyLastingDelaysWidenTimeoutsFar(t *testing.T) {
	var delay schedulingDelay
	delay.observeDelay(time.Millisecond)
	delay.observeDelay(time.Minute)
	if delay.widenTimeout(dialTimeout) > 4*time.Second {
		t.Errorf("after one pause, a dial may take %s, expected at most 4s", delay.widenTimeout(dialTimeout))
	}
	for range 4 {
		delay.observeDelay(2 * time.Second)
	}
	if timeout := delay.widenTimeout(dialTimeout); timeout < schedulingSteps*2*time.Second {
		t.Errorf("after repeated delays of 2s, a dial may take %s, expected %d such delays", timeout, schedulingSteps)
	}
}
