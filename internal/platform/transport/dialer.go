package transport

import (
	"context"
	"fmt"
	"net"
	"os"
	"time"
)

// longDialTimeout is the longest round trip over which processes connect.
const longDialTimeout = 3 * time.Second

// dialer opens the connections of one queue. A call ends after dialTimeout, so that a peer that returns or moves is soon
// found. One attempt at a time continues beside the later calls, so that a longer round trip connects too.
type dialer struct {
	dialContext  func(ctx context.Context, network, address string) (net.Conn, error)
	widenTimeout func(time.Duration) time.Duration
	longAttempt  dialAttempt
}

type dialAttempt struct {
	address string
	// results offers one value until deadline.
	results  chan dialResult
	deadline time.Time
}

type dialResult struct {
	socket net.Conn
	err    error
}

func (d *dialer) startAttempt(ctx context.Context, address string, timeout time.Duration) dialAttempt {
	attempt := dialAttempt{address: address, results: make(chan dialResult), deadline: time.Now().Add(d.widenTimeout(timeout))}
	go func() {
		ctx, cancel := context.WithDeadline(ctx, attempt.deadline)
		defer cancel()
		socket, err := d.dialContext(ctx, "tcp", address)
		select {
		case attempt.results <- dialResult{socket, err}:
		case <-ctx.Done():
			if err == nil {
				_ = socket.Close()
			}
		}
	}()
	return attempt
}

func (d *dialer) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	var shortResults, longResults chan dialResult
	if time.Now().Before(d.longAttempt.deadline) {
		shortResults = d.startAttempt(ctx, address, dialTimeout).results
	} else {
		d.longAttempt = d.startAttempt(ctx, address, longDialTimeout)
	}
	if d.longAttempt.address == address {
		longResults = d.longAttempt.results
	}
	select {
	case result := <-shortResults:
		return result.socket, result.err
	case result := <-longResults:
		d.longAttempt = dialAttempt{}
		return result.socket, result.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(d.widenTimeout(dialTimeout)):
		return nil, fmt.Errorf("dial %s: %w", address, os.ErrDeadlineExceeded)
	}
}
