package node

import (
	"github.com/pollard-pay/pollard/internal/ordering/forcedrecovery"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

func (n *Node) newParticipant() *forcedrecovery.Participant {
	return forcedrecovery.NewParticipant(forcedrecovery.Options{
		Host: n.options.RecoveryHost, Loop: n.loop, Network: n.network, FS: n.options.FS, Directory: n.options.Directory, Logger: n.options.Logger,
		RunStep: func(request *wire.ForcedRecoveryRequest, done func(*wire.ForcedRecoveryReply)) {
			n.ordering.ReportPosition(request.GetRetirements().GetTerm(), func(state *wire.RecoveryReply) {
				done(&wire.ForcedRecoveryReply{State: state, ExposedPosition: state.GetPosition(), ReceiptHeight: n.getReceiptHeight()})
			})
		},
	})
}

func (n *Node) getReceiptHeight() (height uint64) {
	for _, route := range n.routes {
		height = max(height, uint64(route.router.GetReceiptHeight()))
	}
	return height
}

// RunRecoveryRound is forcedrecovery.Participant.RunRound.
func (n *Node) RunRecoveryRound(round forcedrecovery.Round, done func(forcedrecovery.Replies)) {
	n.participant.RunRound(round, done)
}
