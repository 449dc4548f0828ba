package gateway

import (
	"errors"

	"connectrpc.com/connect/v2"

	pollardv1 "github.com/pollard-pay/pollard/api/pollard/v1"
	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// A possible replay must not be told that it had no effect unless that also holds for each earlier copy, which another node may
// have executed, or still may. rpc.IsFalseForReplay decides that for an error. A temporary refusal does not look for the ID.

const replayAdvice = "; an earlier copy of this request may have had an effect"

// errOverloadedReplay is the result of hideRefusalError for admission.ErrOverload. As a constant, it is encoded once.
var errOverloadedReplay = connect.NewError(connect.CodeUnavailable, admission.ErrOverload.Error())

// hideRefusalError returns the error of a possible replay.
func (p *policy) hideRefusalError(err error) error {
	switch {
	case p.isReadOnly || !rpc.IsFalseForReplay(err):
		return err
	case errors.Is(err, admission.ErrOverload):
		return errOverloadedReplay
	default:
		return connect.NewError(connect.CodeUnavailable, err.Error()+replayAdvice)
	}
}

// hideRefusals changes each temporary refusal in the response to a possible replay to STATUS_UNKNOWN. It keeps its reason and retry hint.
func (p *policy) hideRefusals(message any) {
	if p.isReadOnly {
		return
	}
	switch response := message.(type) {
	case interface{ GetReceipts() []*pollardv1.Receipt }:
		markRefusalsUnknown(response.GetReceipts())
	case *pollardv1.SubmitTransfersResponse:
		for _, batch := range response.GetBatches() {
			markRefusalsUnknown(batch.GetReceipts())
		}
	}
}

func markRefusalsUnknown(receipts []*pollardv1.Receipt) {
	for _, answer := range receipts {
		if answer.GetRetryAfterMs() > 0 {
			answer.Status = pollardv1.Status_STATUS_UNKNOWN
		}
	}
}
