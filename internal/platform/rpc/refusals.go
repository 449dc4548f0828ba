package rpc

import (
	"errors"

	"connectrpc.com/connect/v2"
)

// refusalRule describes a code with which a node states that a unary call has had no effect.
type refusalRule struct {
	// isTemporary means that another attempt may succeed, so an earlier copy may have too.
	isTemporary bool
	// endsAnsweredStream means that a submit stream with this error has sent the last receipt of every transfer that it admitted.
	endsAnsweredStream bool
}

// refusalRules decides for the gateway and the Go SDK what "this call had no effect" means. After any other code the call
// may have had one. test/resendrules/errors.json states the same for their tests, and for those of the TypeScript SDK.
var refusalRules = map[connect.Code]refusalRule{
	connect.CodeInvalidArgument:    {},
	connect.CodeOutOfRange:         {},
	connect.CodeNotFound:           {},
	connect.CodeUnauthenticated:    {},
	connect.CodePermissionDenied:   {endsAnsweredStream: true},
	connect.CodeFailedPrecondition: {endsAnsweredStream: true},
	connect.CodeResourceExhausted:  {isTemporary: true},
}

// FindRefusal returns err if it is a node's statement that the unanswered operations of a call have had no effect, and otherwise nil.
func FindRefusal(err error, isStream bool) (refusal *connect.Error, isTemporary bool) {
	refusal, isRPCError := errors.AsType[*connect.Error](err)
	if !isRPCError || !refusal.IsRemote() {
		return nil, false
	}
	rule, isRefusal := refusalRules[refusal.Code()]
	if !isRefusal || isStream && !rule.endsAnsweredStream {
		return nil, false
	}
	return refusal, rule.isTemporary
}

// IsFalseForReplay reports whether a node's err states that a call has had no effect, although an earlier copy may have had one.
func IsFalseForReplay(err error) bool {
	rule, isRefusal := refusalRules[connect.CodeOf(err)]
	return isRefusal && (rule.isTemporary || errors.Is(err, errEarlierCopyAdmitted))
}
