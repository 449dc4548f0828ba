package client

import (
	"fmt"

	"github.com/pollard-pay/pollard/internal/ordering/chain"
	"github.com/pollard-pay/pollard/internal/ordering/chainsnapshot"
)

// FetchState downloads an orderer's state with every inbox. Its height may differ from that of View. It needs cluster version 5.
func (c *Client) FetchState(done func(*chain.State, error)) {
	c.loop.Post(func() {
		// An orderer keeps one snapshot for each node.
		if c.stream.source == nil || c.stream.download != nil || c.stateDownload != nil {
			done(nil, fmt.Errorf("%w: %s follows no orderer, or is downloading another snapshot", ErrUnavailable, c.options.Name))
			return
		}
		c.stateDownload = chainsnapshot.StartWithEveryInbox(c.loop, c.network, c.stream.source.name, c.positions.record.encodeExposed(), func(result chainsnapshot.Result, err error) {
			c.stateDownload = nil
			if err != nil {
				done(nil, fmt.Errorf("%w: %w", ErrUnavailable, err))
				return
			}
			var state *chain.State
			c.loop.Go(func() { state, err = chain.RestoreState(result.State) }, func() { done(state, err) })
		})
	})
}
