package gateway

import (
	"strings"

	"connectrpc.com/connect/v2"

	"github.com/pollard-pay/pollard/internal/gateway/admission"
	"github.com/pollard-pay/pollard/internal/gateway/auth"
	"github.com/pollard-pay/pollard/internal/gateway/framing"
	"github.com/pollard-pay/pollard/internal/platform/callserver"
	"github.com/pollard-pay/pollard/internal/platform/rpc"
)

// refusalHeaders select a call's token and its refusalKey.
var refusalHeaders = [...]string{"authorization", "content-type", strings.ToLower(rpc.ReplayHeader)}

// refusalKey is equal for the calls that an overloaded node refuses with the same response.
type refusalKey struct {
	policy      *policy
	protocol    *framing.Protocol
	mayBeReplay bool
}

// shedCall refuses a call of an overloaded node, and reports whether it has. That must cost far less than the call, so it
// holds nothing and is not charged as waste.
func (p *pipeline) shedCall(call serverCall, caller *auth.Caller, methodPolicy *policy, request *framing.Request) bool {
	if p.loop.IsQueueStanding() {
		p.gateway.admission.ObserveStandingQueue(p.loop.Now())
	}
	if p.loop.IsPeerCanceling() {
		p.gateway.admission.ObserveCancellations(p.loop.Now(), p.loop.GetQueueDelay())
	}
	if !p.gateway.admission.ShouldShed(p.loop.Now(), admission.Token{Name: caller.Name}, methodPolicy.class, p.loop.GetQueueDelay()) {
		return false
	}
	key := refusalKey{methodPolicy, request.Protocol, rpc.IsPossibleReplay(request.Replay)}
	if p.refusals[key] == nil {
		var err error = admission.ErrOverload
		if key.mayBeReplay {
			err = methodPolicy.hideRefusalError(err)
		}
		p.refusals[key] = &callserver.Refusal{
			Response: p.errors.BuildResponse(request.Protocol, err), KeyHeaders: refusalHeaders, IsUrgent: !methodPolicy.class.IsRead(),
		}
	}
	p.hasShed = true
	call.Shed(p.refusals[key])
	return true
}

// countRefusals adds the calls that the batch has shed to the metrics.
func (p *pipeline) countRefusals() {
	if !p.hasShed {
		return
	}
	p.hasShed = false
	for key, refusal := range p.refusals {
		if refusal.Count > 0 {
			p.gateway.admission.CountShedCalls(refusal.Count)
			p.gateway.metrics.errors.WithLabelValues(key.policy.method, connect.CodeResourceExhausted.String()).Add(float64(refusal.Count))
			refusal.Count = 0
		}
	}
}
