package client

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/platform/simulator"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// recipientRecorder is a network that delivers nothing.
type recipientRecorder struct {
	wire.Network
	recipients map[string]bool
}

func (r recipientRecorder) Send(to string, _ proto.Message) { r.recipients[to] = true }

func TestQueryAsksEveryOrdererAfterTheStepDelayHasFallen(t *testing.T) {
	scheduler, network := simulator.NewScheduler(1), recipientRecorder{recipients: map[string]bool{}}
	c := &Client{loop: scheduler.NewProcess().NewLoop(""), network: network, routes: &routes{}, queries: map[uint64]*query{}}
	for _, name := range []string{"orderer-1", "orderer-2", "orderer-3", "orderer-4", "orderer-5"} {
		c.routes.orderers = append(c.routes.orderers, &orderer{name: name})
	}
	setDelay := func(delay time.Duration) {
		c.routes.widenedTimeout = delay
		c.stepDelay.Store(int64(delay))
	}
	setDelay(2 * time.Second)
	var queryError error
	c.listRecords(&chain.View{Height: 1}, &wire.ChainQuery{From: 1}, 1, func(_ []ChainRecord, err error) { queryError = err })
	scheduler.RunFor(3 * time.Second)
	setDelay(0)
	scheduler.RunFor(time.Minute)
	if len(network.recipients) != len(c.routes.orderers) || !errors.Is(queryError, ErrUnavailable) {
		t.Errorf("the query asked %v and ended with %v, expected every orderer and ErrUnavailable", network.recipients, queryError)
	}
}
